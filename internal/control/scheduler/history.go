package scheduler

import (
	"maps"
	"slices"

	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/root"
)

// historyReports holds what the heartbeats of this term have said about the history, by node id.
type historyReports struct {
	// isContained has whether the history contained the node's last point.
	isContained map[uint32]bool
	// commands has the node's next command.
	commands map[uint32]*root.Command
}

// observeHistory also accepts an unregistered incarnation, because a restored root group knows none of the running ones.
// A node that the map lacks presents its point when it registers.
func (s *Scheduler) observeHistory(node *observedNode, request *wire.HeartbeatRequest) {
	if node == nil || node.isRemoved() {
		return
	}
	current, point := s.state.Map, request.HistoryPoint
	isContained := current.Extends(point)
	s.history.isContained[node.Id] = isContained
	switch {
	case !isContained && point.Epoch > current.History.GetMismatch().GetEpoch():
		check := &root.CheckHistory{NodeId: node.Id, NodeName: node.Name, Point: point}
		s.history.commands[node.Id] = &root.Command{Kind: &root.Command_CheckHistory{CheckHistory: check}}
	case current.HasFeatureLevel(release.FeatureLevel3) && s.state.CanSupersedeEpoch(request.UntrustedMapEpoch):
		s.history.commands[node.Id] = &root.Command{Kind: &root.Command_SupersedeEpoch{SupersedeEpoch: request.UntrustedMapEpoch}}
	case node.isStorage() && len(request.UnassignedPrefixes) > 0:
		holder := &root.AddHolder{NodeId: node.Id, Prefixes: request.UnassignedPrefixes}
		s.history.commands[node.Id] = &root.Command{Kind: &root.Command_AddHolder{AddHolder: holder}}
	}
}

// planHistory returns each command once. If it fails, the node's next heartbeat causes it again.
func (s *Scheduler) planHistory() (commands []*root.Command) {
	for _, nodeID := range slices.Sorted(maps.Keys(s.history.commands)) {
		commands = append(commands, s.history.commands[nodeID])
	}
	clear(s.history.commands)
	if history := s.state.Map.History; history != nil && !history.IsConfirmed && history.Mismatch == nil && s.hasHistoryMajority() {
		commands = append(commands, &root.Command{Kind: &root.Command_ConfirmHistory{ConfirmHistory: &wire.Empty{}}})
	}
	return commands
}

// hasHistoryMajority waits for the first placement, before which the map may have only some of the storage nodes.
func (s *Scheduler) hasHistoryMajority() bool {
	upCount, containedCount := 0, 0
	for _, node := range s.nodes {
		if node.isStorage() && node.isUp() {
			upCount++
			if s.history.isContained[node.Id] {
				containedCount++
			}
		}
	}
	return len(s.state.Progress) > 0 && 2*containedCount > upCount
}
