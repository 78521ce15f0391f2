package simulation

import (
	"context"
	"time"

	"github.com/corvane/certkv/internal/clustermap"
	"github.com/corvane/certkv/internal/routing"
	"github.com/corvane/certkv/internal/wire"
)

const (
	mapPollWait      = time.Second
	mapPollTimeout   = 1750 * time.Millisecond
	mapRetryDelay    = 100 * time.Millisecond
	rootCallTimeout  = 2 * time.Second
	storageNodeBytes = 1 << 30
)

// followMap stays with a control node while that node hears from the root leader.
func (p *process) followMap() {
	for index := p.random.IntN(len(p.controlNodeIDs)); ; {
		request := &wire.WatchMapRequest{KnownEpoch: p.maps.Get().Epoch, WaitMs: uint32(mapPollWait.Milliseconds())}
		response, err := watchMapMethod.call(p, p.controlNodeIDs[index%len(p.controlNodeIDs)], request, mapPollTimeout)
		if err == nil {
			p.applyMapDelta(response.Delta)
		}
		if !response.GetHasRootContact() {
			index++
			p.sleepFor(mapRetryDelay)
		}
	}
}

func (p *process) applyMapDelta(encoded []byte) {
	delta := &wire.MapDelta{}
	requireNoError(delta.UnmarshalVT(encoded))
	next, err := p.maps.Get().Apply(delta)
	requireNoError(err)
	p.publishMap(next)
}

func (p *process) waitForEpoch(epoch uint64, timeout time.Duration) bool {
	return p.waitUntil(&p.mapChanged, timeout, func() bool { return p.maps.Get().Epoch >= epoch })
}

// registerIncarnation returns once the process has a map that contains its incarnation.
func (p *process) registerIncarnation() {
	request := &wire.RegisterRequest{Incarnation: p.incarnation, Address: p.node.name, CapacityBytes: storageNodeBytes}
	response, err := registerMethod.callLeader(context.Background(), p, clustermap.RootGroupID, request, rootCallTimeout)
	requireNoError(err)
	p.waitForEpoch(response.RegisteredEpoch, time.Hour)
}

func (p *process) sendHeartbeat(request *wire.HeartbeatRequest) (*wire.HeartbeatResponse, error) {
	request.Incarnation = p.incarnation
	return heartbeatMethod.callLeaderWithin(p, clustermap.RootGroupID, request, routing.HeartbeatInterval)
}

// keepRegistered sends the heartbeats of a control node or gateway. onDelivered follows each accepted one.
func (p *process) keepRegistered(buildRequest func() *wire.HeartbeatRequest, onDelivered func()) {
	p.registerIncarnation()
	for {
		next := p.Now().Add(routing.HeartbeatInterval)
		if response, err := p.sendHeartbeat(buildRequest()); response.GetMustRegister() {
			p.registerIncarnation()
		} else if err == nil {
			onDelivered()
		}
		p.sleepFor(max(next.Sub(p.Now()), 0))
	}
}
