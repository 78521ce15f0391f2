package witness

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
)

const (
	pollInterval = time.Second
	// voterDelay is how long a node prefers the witnesses to another voter, whose log may be behind.
	voterDelay = 2 * time.Second
	// problemDelay keeps an ordinary start, or a new replica, out of the status.
	problemDelay           = 5 * time.Second
	problemWitnessesSilent = "witnesses_silent"
)

// survey collects the positions of the groups of which the local node has a replica.
//
// It has a group's newest position once the holders that have not answered cannot contain a quorum. No timeout replaces
// that. Another voter that has got so far can pass its result on, so that a single restart needs no witness, and an
// operator can end the wait.
type survey struct {
	Options
	answers      sync.Map         // the set of all answer values
	pendingIDs   sync.Map         // the nodes with a call in progress
	skippedIDs   sync.Map         // the groups whose wait an operator has ended
	getWaitStart func() time.Time // that of its first call
}

// answer says that the positions of a group that a witness or voter had after this process started are recorded.
type answer struct{ groupID, nodeID uint32 }

func newSurvey(options Options) *survey {
	return &survey{Options: options, getWaitStart: sync.OnceValue(options.Runtime.Now)}
}

// isRegistered is false for a saved map, which may name other witnesses than those of the last writes.
func (s *survey) isRegistered(current *clustermap.Map) bool {
	return current.Nodes[s.NodeID].GetIncarnation() == s.Incarnation
}

func (s *survey) listLocalGroups(current *clustermap.Map) []uint32 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(current.Groups)), func(groupID uint32) bool { return !s.Replicas.HasReplica(groupID) })
}

func (s *survey) listOtherVoters(current *clustermap.Map, groupID uint32) (nodeIDs []uint32) {
	for _, replicaID := range current.Groups[groupID].GetReplicaIds() {
		if nodeID := clustermap.GetReplicaNodeID(replicaID); nodeID != s.NodeID {
			nodeIDs = append(nodeIDs, nodeID)
		}
	}
	return nodeIDs
}

func (s *survey) hasAnswered(groupID, nodeID uint32) bool {
	_, ok := s.answers.Load(answer{groupID, nodeID})
	return ok
}

func (s *survey) listSilentHolders(current *clustermap.Map, groupID uint32) []uint32 {
	return slices.DeleteFunc(listHolders(current, groupID), func(nodeID uint32) bool { return s.hasAnswered(groupID, nodeID) })
}

func (s *survey) hasQuorum(current *clustermap.Map, groupID uint32) bool {
	return !mayContainQuorum(current, s.listSilentHolders(current, groupID))
}

func (s *survey) isComplete(current *clustermap.Map, groupID uint32) bool {
	hasAnswered := func(nodeID uint32) bool { return s.hasAnswered(groupID, nodeID) }
	_, isSkipped := s.skippedIDs.Load(groupID)
	return s.hasQuorum(current, groupID) || isSkipped || slices.ContainsFunc(s.listOtherVoters(current, groupID), hasAnswered)
}

func (s *survey) awaitsPositions() bool {
	current := s.Maps.Get()
	return slices.ContainsFunc(s.listLocalGroups(current), func(groupID uint32) bool {
		return !s.hasQuorum(current, groupID) && (s.Runtime.Now().Sub(s.getWaitStart()) < voterDelay || !s.isComplete(current, groupID))
	})
}

// requestPositions does not block. The next call repeats a failed request.
func (s *survey) requestPositions() {
	current := s.Maps.Get()
	groupIDs := s.listLocalGroups(current)
	var nodeIDs []uint32
	for _, groupID := range groupIDs {
		nodeIDs = append(nodeIDs, slices.DeleteFunc(listHolders(current, groupID), func(nodeID uint32) bool { return !current.IsUp(nodeID) })...)
		if !s.isComplete(current, groupID) {
			nodeIDs = append(nodeIDs, s.listOtherVoters(current, groupID)...)
		}
	}
	slices.Sort(nodeIDs)
	for _, nodeID := range slices.Compact(nodeIDs) {
		if _, isPending := s.pendingIDs.LoadOrStore(nodeID, true); isPending {
			continue
		}
		wire.ListCommits.Start(s.Client, current.GetTarget(nodeID), &wire.Empty{}, nil, callTimeout, func(response *wire.WitnessedCommits, err error) {
			defer s.pendingIDs.Delete(nodeID)
			if err == nil && CheckSender(s.Maps.Get(), nodeID, response) == nil {
				if response.UptimeMs != 0 {
					s.Replicas.RecordWitnessUptime(nodeID, response)
				}
				s.recordAnswer(current.Nodes[nodeID], groupIDs, response.Positions)
			}
		})
	}
}

func (s *survey) recordAnswer(sender *wire.Node, groupIDs []uint32, positions map[uint32]*wire.CommitPosition) {
	for _, groupID := range groupIDs {
		position, isListed := positions[groupID]
		s.Replicas.FindLedger(groupID).RecordPosition(position)
		if isListed || sender.GetRole() == wire.Role_ROLE_STORAGE {
			s.answers.Store(answer{groupID, sender.GetId()}, true)
		}
	}
}

// ListCommits answers another voter's wire.ListCommits. It lists each group whose survey is complete, with the newest
// position that the local replica may lack, or else a zero one: the caller's replica must catch up with the rest.
func (s *survey) ListCommits() *wire.WitnessedCommits {
	current, response := s.Maps.Get(), &wire.WitnessedCommits{Positions: map[uint32]*wire.CommitPosition{}, Incarnation: s.Incarnation}
	if len(current.PlacementGroups) == 0 || !s.isRegistered(current) {
		return response
	}
	for _, groupID := range s.listLocalGroups(current) {
		if !s.isComplete(current, groupID) {
			continue
		}
		newest := &wire.CommitPosition{}
		for _, position := range s.Replicas.FindLedger(groupID).ListUnverified() {
			if position.IsAfter(newest) {
				newest = position
			}
		}
		response.Positions[groupID] = newest
	}
	return response
}

func (s *survey) reportSilentWitnesses(waitingGroupIDs []uint32) {
	current := s.Maps.Get()
	var groupIDs []uint32
	var names []string
	for _, groupID := range waitingGroupIDs {
		if s.isRegistered(current) && !s.isComplete(current, groupID) {
			groupIDs = append(groupIDs, groupID)
			for _, nodeID := range s.listSilentHolders(current, groupID) {
				names = append(names, current.Nodes[nodeID].GetName())
			}
		}
	}
	if len(groupIDs) == 0 {
		s.Problems.Clear(problemWitnessesSilent)
		return
	}
	slices.Sort(names)
	s.Problems.Report(problemWitnessesSilent, fmt.Sprintf("it refuses requests, because the storage nodes %v, which witness the last writes of groups %v, "+
		"do not answer; start them, or if no control disk was restored, run `certkv group skip-witnesses`", slices.Compact(names), groupIDs))
}
