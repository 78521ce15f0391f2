package control

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/pace"
)

const gatewayProbeInterval = 50 * time.Millisecond

// gatewayReports tracks the calls of wire.ReportCommits. A gateway listens for no calls, but keeps one report pending at
// each control node, and repeats it after each response.
type gatewayReports struct {
	mutex    sync.Mutex
	counts   map[uint32]int                // by node id
	releases map[uint32]context.CancelFunc // each ends the wait of a node's last report
}

func newGatewayReports() *gatewayReports {
	return &gatewayReports{counts: map[uint32]int{}, releases: map[uint32]context.CancelFunc{}}
}

func (r *gatewayReports) recordReport(nodeID uint32, release context.CancelFunc) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.counts[nodeID]++
	r.releases[nodeID] = release
}

func (r *gatewayReports) countReports(nodeID uint32) int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.counts[nodeID]
}

// releaseReports answers the pending reports, and returns the counts of that time.
func (r *gatewayReports) releaseReports() map[uint32]int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, release := range r.releases {
		release()
	}
	return maps.Clone(r.counts)
}

// probeGateways is an admin.GatewayProber. A pending report proves nothing, because it may predate a partition.
func (r *gatewayReports) probeGateways(ctx context.Context, nodeIDs []uint32) (silentIDs []uint32) {
	earlierCounts := r.releaseReports()
	hasReported := func(nodeID uint32) bool { return r.countReports(nodeID) > earlierCounts[nodeID] }
	silentIDs = slices.Clone(nodeIDs)
	for len(silentIDs) > 0 && pace.Sleep(ctx, gatewayProbeInterval) {
		silentIDs = slices.DeleteFunc(silentIDs, hasReported)
	}
	return silentIDs
}

func (n *controlNode) receiveCommits(ctx context.Context, call *rpc.Incoming, request *wire.ReportCommitsRequest) (*wire.MapEpoch, error) {
	n.Verifier.RecordReport(call.Peer.NodeID, request.Positions)
	ctx, cancel := context.WithTimeout(ctx, time.Duration(request.WaitMs)*time.Millisecond)
	defer cancel()
	n.gateways.recordReport(call.Peer.NodeID, cancel)
	current, _ := n.Maps.WaitForEpoch(ctx, wire.GetRecoveryGenerationStart(request.MapEpoch)+1<<wire.RecoveryGenerationEpochShift)
	return &wire.MapEpoch{Epoch: current.Epoch}, nil
}
