package simulation

import (
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/root"
	"github.com/corvane/certkv/internal/control/scheduler"
)

const (
	maxGroupCount          = 5
	maxPlacementGroupCount = 16
)

// submitCommand proposes an operator's command if the root group has a leader. It may fail.
func (w *world) submitCommand(command *root.Command) {
	if n := w.findLeader(clustermap.RootGroupID); n != nil {
		n.process.startCoroutine(func() {
			if l := n.process.control.getRootLeader(); l != nil {
				_ = l.proposeCommands(command)
			}
		})
	}
}

// toggleDraining makes the scheduler replace voters, or members of placement groups.
func (w *world) toggleDraining() {
	if n := w.pickNode(); n.role != wire.Role_ROLE_GATEWAY {
		update := &root.UpdateNodes{NodeIds: []uint32{n.id}, IsDraining: new(!w.oracle.root.Map.Nodes[n.id].GetIsDraining())}
		w.submitCommand(&root.Command{Kind: &root.Command_UpdateNodes{UpdateNodes: update}})
	}
}

func (w *world) growCluster() {
	current := w.oracle.root.Map
	if w.drawChance(0.5) && len(current.PlacementGroups) < maxPlacementGroupCount {
		w.submitCommand(&root.Command{Kind: &root.Command_DoublePlacementGroups{DoublePlacementGroups: &wire.Empty{}}})
	} else if voters := scheduler.SelectVoters(current); voters != nil && len(current.Groups) < maxGroupCount {
		w.submitCommand(&root.Command{Kind: &root.Command_AddGroup{AddGroup: &root.SetVoters{NodeIds: voters}}})
	}
}

func (w *world) transferLeadership() {
	groupID := w.pickGroup()
	if n := w.findLeader(groupID); n != nil && n.process.control.host.Replica(groupID).TransferLeadership(pickElement(w, w.controlNodeIDs)) == nil {
		w.recordEvent("fault: leadership transfer", "group_id", groupID)
	}
}
