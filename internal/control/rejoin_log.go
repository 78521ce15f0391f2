package control

import (
	"context"
	"time"

	"github.com/corvane/certkv/internal/platform/pace"
)

const (
	firstRejoinWarningDelay = 10 * time.Second
	rejoinWarningInterval   = time.Minute
)

// logBlockedRejoins names the cause if the node's replicas stay without a leader after its start.
func (n *controlNode) logBlockedRejoins(ctx context.Context) {
	for delay := firstRejoinWarningDelay; pace.Sleep(ctx, delay); delay = rejoinWarningInterval {
		var emptyGroupIDs, storedGroupIDs []uint32
		for _, info := range n.host.ListReplicas() {
			replica := n.host.Replica(info.GroupID)
			if replica == nil {
				continue
			}
			switch status := replica.Status(); {
			case status.IsCaughtUp || status.IsRemoved || status.LeaderNode != 0:
			case status.Membership.Index == 0:
				emptyGroupIDs = append(emptyGroupIDs, info.GroupID)
			default:
				storedGroupIDs = append(storedGroupIDs, info.GroupID)
			}
		}
		if len(emptyGroupIDs) > 0 {
			n.Logger.Warn("this node cannot rejoin: its replicas are empty, and their groups have no leader to copy from; start the other voters, "+
				"or restart this node on its data; if too many voters have lost theirs, run `certkv group declare-lost` for them",
				"group_ids", emptyGroupIDs, "data_directory", n.options.DataDirectory)
		}
		if len(storedGroupIDs) > 0 {
			n.Logger.Warn("this node has its data, but after a restart it waits for more voters that have theirs; start them, "+
				"or run `certkv group declare-lost` for those whose data is lost", "group_ids", storedGroupIDs)
		}
	}
}
