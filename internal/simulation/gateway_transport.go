package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
)

const (
	attemptTimeout = time.Second
	// maxCommitStall lets fences and collections run between a put's receipts and its commit.
	maxCommitStall = 7 * time.Second
	badInputRate   = 0.02
	// This fraction of the calls fail after attemptTimeout, like those on a connection that is reset.
	earlyFailureRate = 0.8
)

var errCallerCrashed = rpc.Errorf(rpc.CodeUnknown, "the calling gateway has crashed")

// gatewayCall is a call of the production gateway on the simulated network.
type gatewayCall struct {
	*gatewayProcess
	nodeID  uint32
	timeout time.Duration
	done    func(response, attachment []byte, err error) // nil once the call has ended
}

// StartCall implements rpc.Transport.
func (g *gatewayProcess) StartCall(target rpc.Target, request rpc.Encodable, attachment []byte, timeout time.Duration,
	done func(response, attachment []byte, err error),
) {
	if g.isDead {
		done(nil, nil, errCallerCrashed)
		return
	}
	c := &gatewayCall{g, target.NodeID, timeout, done}
	g.callFailers = append(g.callFailers, func(err error) { c.finishCall(nil, nil, err) })
	if g.drawChance(earlyFailureRate) {
		c.timeout = min(timeout, attemptTimeout)
	}
	switch request := request.(type) {
	case *wire.Empty:
		forwardCall(c, getTermsMethod, request)
	case *wire.LookupRequest:
		g.observeLookup(request)
		forwardCall(c, lookupMethod, request)
	case *wire.ListKeysRequest:
		g.observeList(request)
		forwardCall(c, listKeysMethod, request)
	case *wire.ListChangesRequest:
		forwardCall(c, listChangesMethod, request)
	case *wire.ReadHistoryRequest:
		forwardCall(c, readHistoryMethod, request)
	case *wire.CommitRequest:
		sendCommit(c, commitMethod, request.CloneVT(), request.GroupId, flattenCommitRequest(request))
	case *wire.ExecuteRequest:
		sendCommit(c, executeMethod, request.CloneVT(), request.GroupId, flattenExecuteRequest(request))
	case *wire.TakeTurnRequest:
		forwardCall(c, takeTurnMethod, request)
	case *wire.GetGroupTimeRequest:
		forwardCall(c, getGroupTimeMethod, request)
	case *wire.GatewayClock:
		g.result.EventCounts["gateway clock sent"]++
		forwardCall(c, reportClockMethod, request)
	case *wire.ReportCommitsRequest:
		forwardCall(c, reportCommitsMethod, request)
	case *wire.GetUptimeRequest:
		forwardCall(c, newBlockingMethod(serveUptime), request)
	case *wire.AdminRequest: // The simulated gateway sends no admin request but that for the time.
		forwardCall(c, newBlockingMethod(serveAdminTime), request)
	case *wire.StoreBodiesRequest:
		c.sendStore(request, attachment)
	case *wire.FetchBodiesRequest:
		fetchMethod.start(g.process, c.nodeID, request, c.timeout, func(response attached[*wire.FetchBodiesResponse], err error) {
			c.deliverResponse(response.message, g.corruptInTransit(response.data), err)
		})
	case *wire.VerifyBodyRequest: // It follows corruptInTransit, and its response is ignored.
		c.deliverResponse(nil, nil, rpc.Errorf(rpc.CodeUnavailable, "VerifyBody is not simulated"))
	default:
		panic(fmt.Sprintf("the simulation has no method for the gateway's request %T", request))
	}
}

// serveUptime counts from the start of the simulation, because only the differences within one process matter.
func serveUptime(server *process, _ *node, _ *wire.GetUptimeRequest) (*wire.ProcessTime, error) {
	uptimeMs, unixMs := server.getElapsed().Milliseconds(), server.readWallClock(server.node).UnixMilli()
	return &wire.ProcessTime{ProcessId: server.incarnation, UptimeMs: uptimeMs, UnixMs: unixMs}, nil
}

func serveAdminTime(server *process, caller *node, _ *wire.AdminRequest) (*wire.AdminResponse, error) {
	uptime, err := serveUptime(server, caller, nil)
	return &wire.AdminResponse{Time: uptime}, err
}

func forwardCall[Q message[Q], R interface {
	message[R]
	rpc.Encodable
}](c *gatewayCall, m method[Q, R], request Q) {
	m.start(c.process, c.nodeID, request, c.timeout, func(response R, err error) { c.deliverResponse(response, nil, err) })
}

func (c *gatewayCall) deliverResponse(response rpc.Encodable, attachment []byte, callErr error) {
	encoded := encodeResponse(response, callErr)
	c.deliverInput(func() { c.finishCall(encoded, attachment, callErr) })
}

func (c *gatewayCall) finishCall(response, attachment []byte, err error) {
	if done := c.done; done != nil {
		c.done = nil
		done(response, attachment, err)
	}
}

// corruptInTransit returns data, or sometimes a copy with one wrong byte.
func (w *world) corruptInTransit(data []byte) []byte {
	if len(data) > 0 && w.history.isLoadEnabled && w.drawChance(badInputRate) {
		data = slices.Clone(data)
		data[w.random.IntN(len(data))]++
	}
	return data
}

func (c *gatewayCall) sendStore(request *wire.StoreBodiesRequest, data []byte) {
	c.rememberSmallValues(request, data)
	sent := attached[*wire.StoreBodiesRequest]{request, c.corruptInTransit(data)}
	storeMethod.start(c.process, c.nodeID, sent, c.timeout, func(response *wire.StoreBodiesResponse, err error) {
		for _, result := range response.GetResults() {
			c.receiptTimes[string(result.Signature)] = c.getElapsed()
		}
		c.deliverResponse(response, nil, err)
	})
}

// sendCommit sends sent, whose flat form is writes.
func sendCommit[Q message[Q]](c *gatewayCall, m method[Q, *wire.CommitResponse], sent Q, groupID uint32, writes []flatWrite) {
	for _, write := range writes {
		c.observeAttempt(write.Write, write.placement)
	}
	var stall time.Duration
	if len(writes) > 0 && c.drawChance(c.faults.commitStallRate) {
		stall = c.drawDuration(maxCommitStall)
	}
	c.sendForgedCommit(groupID, writes)
	c.schedule(stall, func() {
		m.start(c.process, c.nodeID, sent, c.timeout, func(response *wire.CommitResponse, err error) {
			c.observeRefusals(writes, response, err)
			c.deliverResponse(response, nil, err)
		})
	})
}

// sendForgedCommit sometimes sends a put that the index must refuse, because its second receipt repeats the first or
// has the signature of the first.
func (c *gatewayCall) sendForgedCommit(groupID uint32, writes []flatWrite) {
	if len(writes) != 1 || len(writes[0].Receipts) < 2 || !c.drawChance(badInputRate) {
		return
	}
	write := writes[0].CloneVT()
	request := &wire.CommitRequest{GroupId: groupID, Writes: []*wire.Write{write}}
	write.RequestId[0]++
	write.Receipts[1] = &wire.Receipt{NodeId: pickElement(c.world, write.Receipts).NodeId, Signature: write.Receipts[0].Signature}
	check := func(response *wire.CommitResponse, err error) {
		if err == nil && response.Results[0].Status == wire.WriteStatus_WRITE_STATUS_COMMITTED {
			c.reportViolation(CertifiedHeads, "%s committed with one valid receipt", c.findWriter(write))
		}
	}
	if writes[0].placement == body.PlacedByHash {
		commitMethod.start(c.process, c.nodeID, request, c.timeout, check)
		return
	}
	var command wire.CommandBuffer
	command.SetWrite(write)
	command.GetFirstPut().Body.Placement = uint32(writes[0].placement)
	typed := request.ConvertToExecuteRequest()
	typed.Submissions[0].Seal(&command.Command)
	executeMethod.start(c.process, c.nodeID, typed, c.timeout, check)
}
