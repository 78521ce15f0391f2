package control

import (
	"context"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/pace"
)

const (
	announcementInterval = 500 * time.Millisecond
	announcementTimeout  = 2 * time.Second
)

// announceGenerations tells each storage node of a declared loss as soon as this node can reach it. One that follows
// the lost voters would otherwise sign receipts for them, until those meet a survivor.
func (n *controlNode) announceGenerations(ctx context.Context) {
	var announced sync.Map // the last generation, by node id
	for pace.Sleep(ctx, announcementInterval) {
		current := n.Maps.Get()
		generation := wire.GetRecoveryGeneration(current.Epoch)
		if generation == 0 {
			continue
		}
		var nodeIDs []uint32
		for nodeID, member := range current.Nodes {
			// The heartbeats of a node that is up already fetch the map.
			isSilent := member.Role == wire.Role_ROLE_STORAGE && member.State != wire.NodeState_NODE_STATE_REMOVED && !current.IsUp(nodeID)
			if last, _ := announced.Load(nodeID); isSilent && last != generation {
				nodeIDs = append(nodeIDs, nodeID)
			}
		}
		// The next round repeats a failed call.
		_ = pace.CallAll(ctx, pace.SystemRuntime{}, announcementTimeout, nodeIDs, func(ctx context.Context, nodeID uint32) error {
			_, err := wire.AnnounceEpoch.Call(ctx, n.Client, current.GetTarget(nodeID), &wire.MapEpoch{Epoch: current.Epoch})
			if err == nil {
				announced.Store(nodeID, generation)
			}
			return err
		})
	}
}
