package control

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/pace"
)

const (
	integrityCheckInterval = 500 * time.Millisecond
	problemReplicaDamaged  = "replica_damaged"
	problemReplicasDiffer  = "replicas_differ"
)

var errRootDiverged = rpc.Errorf(rpc.CodeUnavailable, "the replicas of the root group differ or await their first scrub, and no second voter confirms this one")

// monitorIntegrity stops a node that has lost its directory, and reports the damage that its groups have not repaired.
func (n *controlNode) monitorIntegrity(ctx context.Context) {
	for pace.Sleep(ctx, integrityCheckInterval) {
		n.host.CheckDirectory()
		n.measureDiskUsage()
		for code, messages := range n.describeDamage() {
			if len(messages) == 0 {
				n.Router.Problems.Clear(code)
			} else {
				n.Router.Problems.Report(code, strings.Join(messages, "; "))
			}
		}
	}
}

// describeDamage returns the messages of each problem code.
func (n *controlNode) describeDamage() map[string][]string {
	var damaged, differing []string
	for _, info := range n.host.ListReplicas() {
		replica := n.host.Replica(info.GroupID)
		if replica == nil {
			continue
		}
		damage := replica.GetDamage()
		if damage.IsReplacing || damage.IsUnreadable {
			damaged = append(damaged, fmt.Sprintf("the replica of group %d is damaged, "+
				"and is replaced once the other voters run and one is intact (otherwise salvage the group)", info.GroupID))
		}
		for _, nodeID := range damage.ConflictingNodes {
			differing = append(differing, fmt.Sprintf("the replica of group %d differs from that on node %s, "+
				"and no majority decides (start all voters, or restart the wrong one with an empty data directory)",
				info.GroupID, n.Maps.Get().Nodes[nodeID].GetName()))
		}
	}
	return map[string][]string{problemReplicaDamaged: damaged, problemReplicasDiffer: differing}
}

func (n *controlNode) requestScrub(context.Context, *rpc.Incoming, *wire.Empty) (*wire.Empty, error) {
	n.host.RequestScrub()
	return &wire.Empty{}, nil
}

// scrubAllGroups does not wait. A group whose leader misses the request is scrubbed at its usual time.
func (n *controlNode) scrubAllGroups() {
	current := n.Maps.Get()
	for nodeID, member := range current.Nodes {
		if member.Role == wire.Role_ROLE_CONTROL && current.IsUp(nodeID) {
			_ = wire.RequestScrub.Send(n.Client, current.GetTarget(nodeID), &wire.Empty{})
		}
	}
}
