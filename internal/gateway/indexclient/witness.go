package indexclient

import (
	"context"
	"slices"
	"time"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
)

const (
	commitReportWait = 10 * time.Second
	// CommitReportInterval separates the calls of ReportCommits.
	CommitReportInterval = 200 * time.Millisecond
)

// ReportCommits keeps one report pending at each control node. A node that restarts on an old disk thus learns of this
// gateway's writes before it serves another gateway. The response announces a declared loss. It does not block.
func (c *Client) ReportCommits() {
	current := c.Maps.Get()
	request := &wire.ReportCommitsRequest{Positions: c.positions.CopyPositions(), WaitMs: uint32(commitReportWait.Milliseconds()), MapEpoch: current.Epoch}
	for _, nodeID := range listControlNodes(current) {
		if _, isPending := c.pendingReports.LoadOrStore(nodeID, true); isPending {
			continue
		}
		wire.ReportCommits.Start(c.Router.Client, current.GetTarget(nodeID), request, nil, commitReportWait+time.Second,
			func(response *wire.MapEpoch, _ error) { c.finishReport(nodeID, response.GetEpoch()) })
	}
}

func (c *Client) finishReport(nodeID uint32, epoch uint64) {
	if wire.GetRecoveryGeneration(epoch) <= wire.GetRecoveryGeneration(c.Maps.Get().Epoch) {
		c.pendingReports.Delete(nodeID)
		return
	}
	go func() { // The fetch has a timeout, and ends with the client's connections.
		defer c.pendingReports.Delete(nodeID)
		_ = c.Router.FetchLaterGeneration(context.Background(), nodeID, epoch) // The next report repeats it.
	}()
}

func listControlNodes(current *clustermap.Map) (nodeIDs []uint32) {
	for nodeID, node := range current.Nodes {
		if node.Role == wire.Role_ROLE_CONTROL && node.State != wire.NodeState_NODE_STATE_REMOVED {
			nodeIDs = append(nodeIDs, nodeID)
		}
	}
	slices.Sort(nodeIDs)
	return nodeIDs
}
