package simulation

import (
	"context"
	"fmt"
	"time"

	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/cluster/witness"
)

var (
	recordCommitsMethod = newBlockingMethod(serveRecordCommits)
	listCommitsMethod   = newBlockingMethod(serveListCommits)
	reportCommitsMethod = newBlockingMethod(serveReportCommits)
)

// StartCall implements rpc.Transport.
func (c *controlProcess) StartCall(target rpc.Target, request rpc.Encodable, _ []byte, timeout time.Duration,
	done func(response, attachment []byte, err error),
) {
	deliver := func(response *wire.WitnessedCommits, err error) { done(encodeResponse(response, err), nil, err) }
	switch request := request.(type) {
	case *wire.WitnessedCommits:
		recordCommitsMethod.start(c.process, target.NodeID, request, timeout, deliver)
	case *wire.Empty:
		listCommitsMethod.start(c.process, target.NodeID, request, timeout, deliver)
	default:
		panic(fmt.Sprintf("the simulation has no method for the control node's request %T", request))
	}
}

func serveRecordCommits(server *process, caller *node, request *wire.WitnessedCommits) (*wire.WitnessedCommits, error) {
	if err := witness.CheckSender(server.maps.Get(), caller.id, request); err != nil {
		return nil, err
	}
	server.result.EventCounts["position witnessed"]++
	return witness.SavePositions(context.Background(), server.storage.commits, request)
}

func serveListCommits(server *process, _ *node, _ *wire.Empty) (*wire.WitnessedCommits, error) {
	if server.control != nil {
		return server.control.core.Verifier.ListCommits(), nil
	}
	return witness.BuildAnswer(server.maps.Get(), server.storage.commits.GetPositions(), server.incarnation, server.getElapsed().Milliseconds()), nil
}

// serveReportCommits delays its response only briefly, because a simulated crash resets no pending call. It announces
// no loss, because the gateway would fetch the map in real time.
func serveReportCommits(server *process, caller *node, request *wire.ReportCommitsRequest) (*wire.MapEpoch, error) {
	server.control.core.Verifier.RecordReport(caller.id, request.Positions)
	server.sleepFor(mapRetryDelay)
	return &wire.MapEpoch{}, nil
}
