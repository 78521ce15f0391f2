package root

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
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
	// A contradicted history may lack earlier moves. It acknowledges no put, and CheckMoves precedes its acceptance.
	isLimited := !isAllowed && !t.AwaitsMoveApprovals()
	if other := t.findMovedNodeOutside(current.Domain); other != nil && isLimited {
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
		return current.Role == wire.Role_ROLE_STORAGE && len(t.Map.PlacementGroups) > 0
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
	for _, node := range t.listMovedNodes(t.Header.ClockMs) {
		if node.Domain != domain {
			return node
		}
	}
	return nil
}

// listMovedNodes returns the nodes that have taken a new address without permission. In a contradicted history
// that does not expire, because it may await its acceptance for longer than movePeriod.
func (s *State) listMovedNodes(clockMs int64) (moved []*wire.Node) {
	for _, nodeID := range slices.Sorted(maps.Keys(s.Map.Nodes)) {
		node := s.Map.Nodes[nodeID]
		isCounted := clockMs-node.MovedMs < movePeriod.Milliseconds() || s.AwaitsMoveApprovals()
		if node.MovedMs != 0 && isCounted && node.State != wire.NodeState_NODE_STATE_REMOVED {
			moved = append(moved, node)
		}
	}
	return moved
}

// AwaitsMoveApprovals reports whether storage nodes move without a limit, and an operator approves that afterwards.
func (s *State) AwaitsMoveApprovals() bool {
	return s.HasFeatureLevel(release.FeatureLevel3) && s.Map.CheckHistory() != nil
}

// CheckMoves refuses to accept a contradicted history while it has unapproved new addresses in several domains.
func (s *State) CheckMoves() error {
	moved := s.listMovedNodes(s.Header.ClockMs)
	if !s.AwaitsMoveApprovals() || !slices.ContainsFunc(moved, func(node *wire.Node) bool { return node.Domain != moved[0].Domain }) {
		return nil
	}
	var names, addresses []string
	for _, node := range moved {
		names, addresses = append(names, node.Name), append(addresses, node.Name+" at "+node.Address)
	}
	return Refuse(ReasonConflict, "storage nodes of several domains have new addresses (%s), so they may belong to a copy of the cluster; "+
		"stop any copy and start the originals, and once these addresses are right, run `certkv node allow-move %s`",
		strings.Join(addresses, ", "), strings.Join(names, " "))
}

// allowMove approves a node's last move if that awaits approval, and otherwise permits its next one.
func (t *transaction) allowMove(node *wire.Node) {
	if t.AwaitsMoveApprovals() && node.MovedMs != 0 {
		node.MovedMs = 0
	} else {
		node.MoveAllowedUntilMs = t.Header.ClockMs + movePeriod.Milliseconds()
	}
}
