package simulation

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/routing"
	"github.com/corvane/certkv/internal/cluster/wire"
)

const (
	mapPollWait      = time.Second
	mapReplyTimeout  = 750 * time.Millisecond
	mapRetryDelay    = 100 * time.Millisecond
	rootCallTimeout  = 2 * time.Second
	storageNodeBytes = 1 << 30
)

// followMap stays with a control node while that node hears from the root leader.
func (p *process) followMap() {
	for index := p.random.IntN(len(p.controlNodeIDs)); ; {
		if response, _ := p.fetchMap(p.controlNodeIDs[index%len(p.controlNodeIDs)], mapPollWait); !response.GetHasRootContact() {
			index++
			p.sleepFor(mapRetryDelay)
		}
	}
}

func (p *process) fetchMap(nodeID uint32, wait time.Duration) (*wire.WatchMapResponse, error) {
	current := p.maps.Get()
	response, err := p.fetchDelta(nodeID, current.Epoch, wait)
	if errors.Is(err, clustermap.ErrDiverged) && !current.IsTrusted() {
		return p.fetchDelta(nodeID, 0, 0)
	}
	return response, err
}

func (p *process) fetchDelta(nodeID uint32, knownEpoch uint64, wait time.Duration) (*wire.WatchMapResponse, error) {
	request := &wire.WatchMapRequest{KnownEpoch: knownEpoch, WaitMs: uint32(wait.Milliseconds())}
	response, err := watchMapMethod.call(p, nodeID, request, wait+mapReplyTimeout)
	if err == nil {
		err = p.applyMapDelta(response.Delta)
	}
	if err != nil {
		return nil, err
	}
	return response, nil
}

// applyMapDelta fails only with clustermap.ErrDiverged, and only after a rollback.
func (p *process) applyMapDelta(encoded []byte) error {
	delta := &wire.MapDelta{}
	requireNoError(delta.UnmarshalVT(encoded))
	next, err := p.maps.Get().Apply(delta)
	if p.faults.mayHaveDivergedMaps && errors.Is(err, clustermap.ErrDiverged) {
		return err
	}
	requireNoError(err)
	p.publishMap(next)
	return nil
}

func (p *process) waitForEpoch(epoch uint64, timeout time.Duration) bool {
	return p.waitUntil(&p.mapChanged, timeout, func() bool { return p.maps.Get().Epoch >= epoch })
}

// registerIncarnation returns once the process has a map that contains its incarnation.
func (p *process) registerIncarnation() {
	request := &wire.RegisterRequest{Incarnation: p.incarnation, Address: p.node.getAddress(), CapacityBytes: storageNodeBytes}
	if s := p.storage; s != nil {
		request.HistoryPoint, request.HasBodies = s.service.Reconciler.GetHistoryPoint(), s.store.Stats().BodyCount > 0
	}
	request.HistoryPoint = cmp.Or(request.HistoryPoint, p.maps.Get().GetTrustedPoint())
	response, err := registerMethod.callLeader(context.Background(), p, clustermap.RootGroupID, request, rootCallTimeout)
	requireNoError(err)
	p.waitForEpoch(response.RegisteredEpoch, time.Hour)
}

func (p *process) sendHeartbeat(request *wire.HeartbeatRequest) (*wire.HeartbeatResponse, error) {
	request.Incarnation, request.HistoryPoint = p.incarnation, cmp.Or(request.HistoryPoint, p.maps.Get().GetTrustedPoint())
	request.UntrustedMapEpoch = p.maps.Get().GetUntrustedEpoch()
	return heartbeatMethod.callLeaderWithin(p, clustermap.RootGroupID, request, routing.HeartbeatInterval)
}

// keepRegistered sends the heartbeats of a control node or gateway. onDelivered follows each accepted one.
func (p *process) keepRegistered(buildRequest func() *wire.HeartbeatRequest, onDelivered func()) {
	p.registerIncarnation()
	for nonce := uint64(0); ; {
		next, request := p.Now().Add(routing.HeartbeatInterval), buildRequest()
		request.Nonce = nonce
		if response, err := p.sendHeartbeat(request); response.GetMustRegister() {
			p.registerIncarnation()
		} else if err == nil {
			nonce = response.Nonce
			onDelivered()
		}
		p.sleepFor(max(next.Sub(p.Now()), 0))
	}
}
