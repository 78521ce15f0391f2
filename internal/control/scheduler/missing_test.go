package scheduler

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// buildHashes returns one hash for each letter of bodyNames.
func buildHashes(bodyNames string) (hashes []byte) {
	for _, name := range []byte(bodyNames) {
		hashes = append(hashes, bytes.Repeat([]byte{name}, body.StorageIDSize)...)
	}
	return hashes
}

// reportShortfall delivers a report about placement group 0.
func (s *simulation) reportShortfall(reporterID uint32, bodyNames string, answeredNodeIDs ...uint32) {
	report := &wire.ReconcileReport{
		Prefix: s.state.Map.PlacementGroups[0].Prefix, EpochFloor: s.state.Map.EpochFloor, IsComplete: true,
		MissingCount: uint32(len(bodyNames)), MissingStorageIds: buildHashes(bodyNames), AnsweredNodeIds: answeredNodeIDs,
	}
	request := &wire.HeartbeatRequest{Incarnation: s.getNode(reporterID).record.Incarnation, Reports: []*wire.ReconcileReport{report}}
	s.scheduler.HandleHeartbeat(s.state, reporterID, request, s.now)
}

func (s *simulation) requireMissing(expectedNames string) {
	s.t.Helper()
	require.EqualValues(s.t, len(expectedNames), s.getStatus().MissingBodyCount)
	require.Equal(s.t, buildHashes(expectedNames), s.scheduler.ListLosses(1<<10).Missing.StorageIDs)
}

// newStalledSimulation returns the members of placement group 0 in a cluster whose nodes send no reports of their own.
func newStalledSimulation(t *testing.T) (s *simulation, members []uint32) {
	s = newSimulation(t, smallShape)
	for _, node := range s.listStorage() {
		node.isStalled = true
	}
	return s, s.state.Map.PlacementGroups[0].Members
}

func TestBodyIsMissingOnlyWhileItsPossibleHolderIsNotUp(t *testing.T) {
	s, members := newStalledSimulation(t)
	holder := s.getNode(members[2])
	s.reportShortfall(members[0], "ab", members[1])
	s.requireMissing("")

	holder.isSilent = true
	s.runUntil(5*time.Second, func() bool { return !s.state.Map.IsUp(members[2]) })
	s.requireMissing("ab")

	holder.isSilent = false
	s.runUntil(5*time.Second, func() bool { return s.state.Map.IsUp(members[2]) })
	s.requireMissing("")
}

func TestOneReportSufficesIfEverySourceAnswered(t *testing.T) {
	s, members := newStalledSimulation(t)
	s.reportShortfall(members[0], "ab", members[1], members[2])
	s.requireMissing("ab")
	s.reportShortfall(members[1], "b", members[0], members[2])
	s.requireMissing("b")
	require.Equal(t, body.StorageIDSize, s.scheduler.missingBytes)
	s.reportShortfall(members[2], "")
	s.requireMissing("")
	require.Zero(t, s.scheduler.missingBytes)
}

func TestMembersThatCannotReachEachOtherMissOnlyWhatAllLack(t *testing.T) {
	s, members := newStalledSimulation(t)
	s.reportShortfall(members[0], "abce")
	s.reportShortfall(members[1], "bcde")
	s.requireMissing("")
	for range 3 {
		s.reportShortfall(members[2], "acde")
		s.requireMissing("ce")
	}
	s.reportShortfall(members[1], "e", members[2])
	s.requireMissing("e")
	require.Equal(t, 5*body.StorageIDSize, s.scheduler.missingBytes)
}

func TestBodyIsNotMissingWhileAPreviousMemberMayHoldIt(t *testing.T) {
	s, members := newStalledSimulation(t)
	previous := s.getNode(members[0])
	previous.isSilent = true
	s.runUntil(time.Minute, func() bool { return len(s.state.Map.PlacementGroups[0].PreviousMembers) > 0 })
	previous.isSilent = false
	s.runUntil(5*time.Second, func() bool { return s.state.Map.IsUp(previous.record.Id) })
	group := s.state.Map.PlacementGroups[0]
	require.Equal(t, []uint32{previous.record.Id}, group.PreviousMembers)

	s.reportShortfall(group.Members[0], "a", group.Members[1], group.Members[2])
	s.requireMissing("")
	s.reportShortfall(group.Members[0], "a", group.Members[1], group.Members[2], previous.record.Id)
	s.requireMissing("a")
}

func TestBodiesAreUnconfirmedWhileAHolderThatIsUpDoesNotAnswer(t *testing.T) {
	s, members := newStalledSimulation(t)
	require.Zero(t, s.scheduler.ListLosses(1<<10))
	s.reportShortfall(members[0], "abc")
	s.reportShortfall(members[1], "bcd")
	expected := Losses{Unconfirmed: Bodies{2, buildHashes("bc")}, UnconfirmedGroupCount: 1, UnresponsiveNodeIDs: members[2:]}
	require.Equal(t, expected, s.scheduler.ListLosses(1<<10))
	require.Equal(t, 1, s.getStatus().PlacementGroups.Unconfirmed)

	s.reportShortfall(members[1], "d")
	require.Zero(t, s.scheduler.ListLosses(1<<10), "each body is on one of the two members that answer")
	s.reportShortfall(members[1], "d", members[0], members[2])
	require.Equal(t, Losses{Missing: Bodies{1, buildHashes("d")}}, s.scheduler.ListLosses(1<<10))
}

func TestGroupsAreUnconfirmedUntilARestartedMemberReports(t *testing.T) {
	s, _ := newStalledSimulation(t)
	for _, node := range s.listStorage() {
		s.restart(node)
	}
	s.runFor(time.Minute)
	losses := s.scheduler.ListLosses(0)
	require.Equal(t, len(s.state.Progress), losses.UnconfirmedGroupCount)
	require.Empty(t, losses.UnresponsiveNodeIDs, "no fetch has failed")
	require.Zero(t, losses.UnreadableGroupCount)
	s.setStalled(false)
	s.settle()
	require.Zero(t, s.scheduler.ListLosses(0))
}

func TestNewLeaderShowsAMissingBodyAsUnconfirmedUntilItIsReported(t *testing.T) {
	s, members := newStalledSimulation(t)
	s.stopNode(members[0])
	s.getNode(members[0]).isSilent = false
	s.runUntil(5*time.Second, func() bool { return s.state.Map.IsUp(members[0]) })
	require.Zero(t, s.getStatus().PlacementGroups.Unconfirmed)
	for _, node := range s.listStorage() {
		node.isSilent = node.record.Id != members[0]
	}
	s.runFor(5 * time.Second)
	s.reportShortfall(members[0], "a")
	s.requireMissing("a")

	s.electLeader()
	losses := s.scheduler.ListLosses(0)
	require.Equal(t, len(s.state.Progress), losses.UnconfirmedGroupCount)
	require.Empty(t, losses.UnresponsiveNodeIDs, "no fetch has failed")
}

func TestDeathOfAllHoldersIsCriticalBeforeTheirSuccessorsReport(t *testing.T) {
	s := newSimulation(t, smallShape)
	s.setStalled(true)
	holderIDs := s.state.Map.PlacementGroups[0].Members
	for _, nodeID := range holderIDs {
		s.getNode(nodeID).isSilent = true
	}
	s.runUntil(time.Hour, func() bool { return len(s.state.Map.PlacementGroups[0].PreviousMembers) == len(holderIDs) })
	require.Empty(t, s.scheduler.ListLosses(0).UnresponsiveNodeIDs)
	status := s.getStatus()
	require.Positive(t, status.PlacementGroups.Unreadable)
	require.Less(t, status.PlacementGroups.Unreadable, status.PlacementGroups.Degraded)
	require.Zero(t, status.PlacementGroups.Unwritable)
	require.Equal(t, admin.HealthCritical, status.AssessHealth().Level)

	for _, nodeID := range holderIDs {
		s.getNode(nodeID).isSilent = false
	}
	s.runUntil(time.Minute, func() bool { return s.getStatus().PlacementGroups.Unreadable == 0 })
}

func TestMissedWritesAndOneLostMemberLeaveNoGroupUnconfirmed(t *testing.T) {
	s, members := newStalledSimulation(t)
	prefixes, gateway := []uint32{s.state.Map.PlacementGroups[0].Prefix}, s.addGateway(200)
	gateway.damagedPrefix, gateway.damagedNodeIDs = prefixes, members[:1]
	s.sendHeartbeat(gateway)
	s.runUntil(time.Minute, func() bool { return s.state.Progress[0].DamagedEpoch > 0 })
	s.getNode(members[2]).isSilent = true
	s.runUntil(5*time.Second, func() bool { return !s.state.Map.IsUp(members[2]) })
	require.Zero(t, s.getStatus().PlacementGroups.Unconfirmed, "each put has reached one of the other two members")

	s.getNode(members[1]).damagedPrefix = prefixes
	s.runFor(3 * time.Second)
	require.Equal(t, 1, s.getStatus().PlacementGroups.Unconfirmed, "the copy that a member has lost may have been the last")
}
