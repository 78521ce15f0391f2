package root

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// movePeriod is how long a storage node's new address excludes one in another domain, and how long a permission lasts.
const movePeriod = 24 * time.Hour

// IsRegistrationOutdated reports whether another incarnation has registered since the sender read replacedEpoch, which
// may be nil. The sender may then have ended. If it has not, it repeats the request.
func IsRegistrationOutdated(registered *wire.Node, incarnation uint64, replacedEpoch *uint64) bool {
	return replacedEpoch != nil && registered.GetIncarnation() != incarnation && registered.GetRegisteredEpoch() > *replacedEpoch
}

func (t *transaction) applyRegistration(command *Command) error {
	request := command.GetRegisterNode()
	current := t.Map.Nodes[request.Id]
	if IsRegistrationOutdated(current, request.Incarnation, command.ReplacedEpoch) {
		return Refuse(ReasonConflict, "node %s has registered in epoch %d, after replaced_epoch %d", current.Name, current.RegisteredEpoch, command.GetReplacedEpoch())
	}
	if !t.mayBeCopy(current, request, command.DirectoryEpoch) {
		return t.registerNode(request)
	}
	isAllowed := t.Header.ClockMs < current.MoveAllowedUntilMs
	if other := t.findMovedNodeOutside(current.Domain); other != nil && !isAllowed {
		return t.refuseMove(current, other)
	}
	if err := t.registerNode(request); err != nil {
		return err
	}
	node := t.editNode(request.Id)
	node.MoveAllowedUntilMs = 0
	if !isAllowed {
		node.MovedMs = max(t.Header.ClockMs, 1)
	}
	return nil
}

// mayBeCopy reports whether a storage node's registration counts against the limit of one domain per movePeriod.
// Nothing tells a moved node from one of a started copy of the cluster, which disappears with the bodies that it has
// acknowledged. A put needs two domains, so the limit makes that the loss of one domain's disks.
func (t *transaction) mayBeCopy(current, request *wire.Node, directoryEpoch uint64) bool {
	if current == nil || current.State == wire.NodeState_NODE_STATE_REMOVED || current.Address == request.Address {
		return false
	}
	if t.HasFeatureLevel(release.FeatureLevel3) {
		// A contradicted history acknowledges no put, and may lack earlier moves.
		return current.Role == wire.Role_ROLE_STORAGE && len(t.Map.PlacementGroups) > 0 && t.Map.CheckHistory() == nil
	}
	return directoryEpoch != 0 && t.isOldDirectory(current, directoryEpoch)
}

func (t *transaction) refuseMove(current, other *wire.Node) error {
	remedy := "on an empty directory, or, if it is no copy, delete the file HISTORY in its directory"
	if t.HasFeatureLevel(release.FeatureLevel3) {
		remedy = fmt.Sprintf("if it is no copy, run `certkv node allow-move %s` (or --all) and start it again", current.Name)
	}
	return Refuse(ReasonConflict, "node %s has a new address, and so had %s in another domain within %s, "+
		"so they may belong to a copy of the cluster; start it at %s, or %s", current.Name, other.Name, movePeriod, current.Address, remedy)
}

// isOldDirectory relies on a node saving its history point before it reports a floor, so its own directory is never behind one.
func (t *transaction) isOldDirectory(current *wire.Node, directoryEpoch uint64) bool {
	reachedEpoch := current.DirectoryEpoch
	for index, group := range t.Map.PlacementGroups {
		if slot := slices.Index(group.Members, current.Id); slot >= 0 {
			reachedEpoch = max(reachedEpoch, t.Progress[index].ReconciledFloors[slot])
		}
	}
	return directoryEpoch < cmp.Or(reachedEpoch, current.RegisteredEpoch)
}

func (t *transaction) findMovedNodeOutside(domain string) *wire.Node {
	for _, nodeID := range slices.Sorted(maps.Keys(t.Map.Nodes)) {
		node := t.Map.Nodes[nodeID]
		isRecent := node.MovedMs != 0 && t.Header.ClockMs-node.MovedMs < movePeriod.Milliseconds()
		if isRecent && node.Domain != domain && node.State != wire.NodeState_NODE_STATE_REMOVED {
			return node
		}
	}
	return nil
}
