package indexclient

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/pace"
)

const (
	commitReportWait       = 10 * time.Second
	commitReportRetryDelay = 200 * time.Millisecond
)

// commitPositions holds, by group id, the newest entry with a write of this gateway.
type commitPositions struct {
	mutex   sync.Mutex
	byGroup map[uint32]*wire.CommitPosition
}

func (p *commitPositions) getPosition(groupID uint32) *wire.CommitPosition {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.byGroup[groupID]
}

func (p *commitPositions) copyPositions() map[uint32]*wire.CommitPosition {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return maps.Clone(p.byGroup)
}

// recordPosition accepts nil.
func (p *commitPositions) recordPosition(groupID uint32, next *wire.CommitPosition) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if next.IsAfter(p.byGroup[groupID]) {
		p.byGroup[groupID] = next
	}
}

// ReportCommitsContinually keeps one report pending at each control node. A node that restarts on an old disk thus
// learns of this gateway's writes before it serves another gateway. The response announces a declared loss.
func (c *Client) ReportCommitsContinually(ctx context.Context) {
	var pendingNodeIDs sync.Map
	for pace.Sleep(ctx, commitReportRetryDelay) {
		current := c.Maps.Get()
		if !current.HasFeatureLevel(release.FeatureLevel2) {
			continue
		}
		request := &wire.ReportCommitsRequest{Positions: c.positions.copyPositions(), WaitMs: uint32(commitReportWait.Milliseconds()), MapEpoch: current.Epoch}
		for nodeID, member := range current.Nodes {
			if member.Role != wire.Role_ROLE_CONTROL || member.State == wire.NodeState_NODE_STATE_REMOVED {
				continue
			}
			if _, isPending := pendingNodeIDs.LoadOrStore(nodeID, true); !isPending {
				wire.ReportCommits.Start(c.Router.Client, current.GetTarget(nodeID), request, nil, commitReportWait+time.Second,
					func(response *wire.MapEpoch, _ error) {
						go func() {
							defer pendingNodeIDs.Delete(nodeID)
							_ = c.Router.FetchLaterGeneration(ctx, nodeID, response.GetEpoch()) // The next report repeats it.
						}()
					})
			}
		}
	}
}
