package simulation

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/routing"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/root"
)

const maxStragglerDelay = 6 * time.Second

// drawMessageDelays returns the delay of each copy of a message that arrives.
func (w *world) drawMessageDelays(from, to uint32) (delays []time.Duration) {
	var record [16]byte
	binary.BigEndian.PutUint64(record[:], uint64(w.getElapsed()))
	binary.BigEndian.PutUint64(record[8:], uint64(from)<<32|uint64(to))
	_, _ = w.trace.Write(record[:])
	if w.faults.blockedLinks[link{from, to}] {
		return nil
	}
	if !w.drawChance(w.faults.lossRate) {
		delays = append(delays, 50*time.Microsecond+w.drawDuration(w.faults.maxDelay))
	}
	if w.drawChance(w.faults.lossRate / 4) {
		delays = append(delays, w.drawDuration(maxStragglerDelay))
	}
	return delays
}

type message[M any] interface {
	CloneVT() M
	MarshalVT() ([]byte, error)
}

// method is a call between processes.
type method[Q message[Q], R message[R]] struct {
	serve func(server *process, caller *node, request Q, reply func(R, error))
	// isSentOnce disables duplication, for a caller that concludes from a refusal that the request had no effect.
	isSentOnce bool
}

// newBlockingMethod returns a method that is served by a coroutine.
func newBlockingMethod[Q message[Q], R message[R]](serve func(server *process, caller *node, request Q) (R, error)) method[Q, R] {
	return method[Q, R]{serve: func(server *process, caller *node, request Q, reply func(R, error)) {
		server.startCoroutine(func() { reply(serve(server, caller, request)) })
	}}
}

// marshalInOrder sorts the maps of a message, which MarshalVT encodes in a random order.
func marshalInOrder[M message[M]](traced M) ([]byte, error) {
	switch withMaps := any(traced).(type) {
	case *wire.WitnessedCommits, *wire.ReportCommitsRequest:
		return proto.MarshalOptions{Deterministic: true}.Marshal(withMaps.(proto.Message))
	}
	return traced.MarshalVT()
}

func traceMessage[M message[M]](w *world, traced M) M {
	encoded, err := marshalInOrder(traced)
	requireNoError(err)
	_, _ = w.trace.Write(encoded)
	return traced.CloneVT()
}

// start calls done exactly once, unless the caller crashes.
func (m method[Q, R]) start(caller *process, nodeID uint32, request Q, timeout time.Duration, done func(R, error)) {
	var none R
	w, target, isFinished := caller.world, caller.resolveNode(nodeID), false
	from, to := caller.node.machineID, target.machineID
	finish := func(response R, err error) {
		if !isFinished {
			isFinished = true
			done(response, err)
		}
	}
	caller.schedule(timeout, func() { finish(none, rpc.Errorf(rpc.CodeUnknown, "node %d did not answer within %s", nodeID, timeout)) })
	sendReply := func(response R, err error) {
		if err == nil {
			response = traceMessage(w, response)
		}
		for _, delay := range w.drawMessageDelays(to, from) {
			caller.schedule(delay, func() { finish(response, err) })
		}
	}
	request, server, delays := traceMessage(w, request), target.process, w.drawMessageDelays(from, to)
	admit := caller.prepareMessage(server)
	if m.isSentOnce {
		delays = delays[:min(len(delays), 1)]
	}
	for _, delay := range delays {
		w.After(to, delay, func() {
			switch {
			case server == nil:
				sendReply(none, rpc.Errorf(rpc.CodeUnavailable, "node %d refused the connection", nodeID))
			case server.isDead || !admit():
				sendReply(none, rpc.Errorf(rpc.CodeUnknown, "node %d reset the connection", nodeID))
			default:
				m.serve(server, caller.node, request.CloneVT(), func(response R, err error) {
					if !server.isDead {
						sendReply(response, err)
					}
				})
			}
		})
	}
}

func (m method[Q, R]) call(caller *process, nodeID uint32, request Q, timeout time.Duration) (response R, err error) {
	caller.waitForCallback(noTimeout, func(wake func()) {
		m.start(caller, nodeID, request, timeout, func(received R, failure error) {
			response, err = received, failure
			wake()
		})
	})
	return response, err
}

// encodeResponse returns what an rpc.Transport delivers, which is nil after callErr.
func encodeResponse(response rpc.Encodable, callErr error) []byte {
	if callErr != nil {
		return nil
	}
	encoded := make([]byte, response.SizeVT())
	_, err := response.MarshalToSizedBufferVT(encoded)
	requireNoError(err)
	return encoded
}

// tryLeader makes one attempt at the presumed leader of a group.
func (m method[Q, R]) tryLeader(caller *process, groupID uint32, request Q, timeout time.Duration) (R, error) {
	nodeID := caller.getLeader(groupID)
	response, err := m.call(caller, nodeID, request, timeout)
	caller.updateLeader(groupID, nodeID, err)
	return response, err
}

// callLeader repeats the call until it succeeds, is refused as invalid, or ctx ends.
func (m method[Q, R]) callLeader(ctx context.Context, caller *process, groupID uint32, request Q, attemptTimeout time.Duration) (R, error) {
	for attempt := 0; ; attempt++ {
		response, err := m.tryLeader(caller, groupID, request, limitTimeout(ctx, caller.Now(), attemptTimeout))
		if err == nil || rpc.Classify(err).Code == rpc.CodeInvalid || !caller.Sleep(ctx, getRetryDelay(attempt)) {
			return response, err
		}
	}
}

// callLeaderWithin is callLeader with a timeout for all attempts.
func (m method[Q, R]) callLeaderWithin(caller *process, groupID uint32, request Q, timeout time.Duration) (R, error) {
	ctx, cancel := caller.WithTimeout(context.Background(), timeout)
	defer cancel()
	return m.callLeader(ctx, caller, groupID, request, timeout/3)
}

func getRetryDelay(attempt int) time.Duration {
	return routing.RetryDelay * time.Duration(min(attempt, 10))
}

// listReplicaNodes returns the nodes of a group by the process's map, or else all control nodes.
func (p *process) listReplicaNodes(groupID uint32) []uint32 {
	if group := p.maps.Get().Groups[groupID]; group != nil {
		return root.ListReplicaNodes(group.ReplicaIds)
	}
	return p.controlNodeIDs
}

func (p *process) getLeader(groupID uint32) uint32 {
	if p.leaders[groupID] == 0 {
		p.leaders[groupID] = pickElement(p.world, p.listReplicaNodes(groupID))
	}
	return p.leaders[groupID]
}

func (p *process) updateLeader(groupID, calledID uint32, err error) {
	if err == nil || p.leaders[groupID] != calledID {
		return
	}
	p.leaders[groupID] = rpc.Classify(err).LeaderNodeID
	if p.leaders[groupID] == 0 {
		nodeIDs := p.listReplicaNodes(groupID)
		p.leaders[groupID] = nodeIDs[(slices.Index(nodeIDs, calledID)+1)%len(nodeIDs)]
	}
}

func (p *process) publishMap(next *clustermap.Map) {
	if next.Epoch > p.maps.Get().Epoch {
		p.maps.Publish(next)
		p.mapChanged.notify()
	}
}
