package root

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/corvane/certkv/internal/cluster/wire"
)

// restoreExclusionPeriod is how long the restore of a storage node at a new address excludes one in another domain.
const restoreExclusionPeriod = 24 * time.Hour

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
	if !t.isRestoredAtNewAddress(current, request, command.DirectoryEpoch) {
		return t.registerNode(request)
	}
	if other := t.findRestoredNodeOutside(current.Domain); other != nil {
		return Refuse(ReasonConflict, "node %s has an old data directory and a new address, and so had %s in another domain within %s, "+
			"so they may belong to a copy of the cluster; start it at %s or on an empty directory, or, if it is no copy, delete the file HISTORY in its directory",
			current.Name, other.Name, restoreExclusionPeriod, current.Address)
	}
	if err := t.registerNode(request); err != nil {
		return err
	}
	t.editNode(request.Id).MovedMs = max(t.Header.ClockMs, 1)
	return nil
}

// isRestoredAtNewAddress cannot tell a restored backup from a started copy, which disappears with the bodies that it
// has acknowledged. A node saves its history point before it reports a floor, so its own directory is never behind one.
func (t *transaction) isRestoredAtNewAddress(current, request *wire.Node, directoryEpoch uint64) bool {
	if directoryEpoch == 0 || current == nil || current.State == wire.NodeState_NODE_STATE_REMOVED || current.Address == request.Address {
		return false
	}
	reachedEpoch := current.DirectoryEpoch
	for index, group := range t.Map.PlacementGroups {
		if slot := slices.Index(group.Members, current.Id); slot >= 0 {
			reachedEpoch = max(reachedEpoch, t.Progress[index].ReconciledFloors[slot])
		}
	}
	return directoryEpoch < cmp.Or(reachedEpoch, current.RegisteredEpoch)
}

func (t *transaction) findRestoredNodeOutside(domain string) *wire.Node {
	for _, nodeID := range slices.Sorted(maps.Keys(t.Map.Nodes)) {
		node := t.Map.Nodes[nodeID]
		isRecent := node.MovedMs != 0 && t.Header.ClockMs-node.MovedMs < restoreExclusionPeriod.Milliseconds()
		if isRecent && node.Domain != domain && node.State != wire.NodeState_NODE_STATE_REMOVED {
			return node
		}
	}
	return nil
}
