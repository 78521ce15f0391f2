package admin

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func newHealthyStatus() *Status {
	status := &Status{Groups: []Group{{ID: 2, Kind: GroupIndex, Leader: "c1"}}, PlacementGroups: PlacementGroups{Total: 16}}
	for index := range 8 {
		status.Nodes = append(status.Nodes, Node{Name: fmt.Sprint("s", index), Domain: fmt.Sprint("d", index), State: NodeUp, IsInMaintenance: true})
	}
	return status
}

func TestEachConditionHasALevelAndAReason(t *testing.T) {
	require.Equal(t, Health{HealthHealthy, []string{}}, newHealthyStatus().AssessHealth())
	for _, expected := range []struct {
		level, reason string
		change        func(*Status)
	}{
		{HealthCritical, "root group has no leader", func(s *Status) { s.IsStale = true }},
		{HealthCritical, "groups [2] have no leader", func(s *Status) { s.Groups[0].Leader, s.Nodes[0].State = "", NodeDead }},
		{HealthCritical, "start their voters", func(s *Status) { s.Groups[0], s.Nodes[0].State = Group{Voters: []string{"s0", "s1"}}, NodeSuspect }},
		{HealthCritical, "start their voters", func(s *Status) { s.Groups[0] = Group{Voters: []string{"removed", "s1"}} }},
		{HealthCritical, "voters are running", func(s *Status) { s.Groups[0], s.Nodes[0].State = Group{Voters: []string{"s0", "s1"}}, NodeRecovering }},
		{HealthCritical, "all holders of 2 placement groups are down", func(s *Status) { s.PlacementGroups.Unreadable = 2 }},
		{HealthCritical, "3 bodies are missing", func(s *Status) { s.MissingBodyCount = 3 }},
		{HealthCritical, "unwritable", func(s *Status) { s.PlacementGroups.Unwritable = 1 }},
		{HealthCritical, "replace the disk", func(s *Status) { s.Nodes[1].IsDiskFailed = true }},
		{HealthCritical, "node s1: damaged", func(s *Status) { s.Nodes[1].Problems = []string{"damaged"} }},
		{HealthDegraded, "node s1: it is slow", func(s *Status) { s.Nodes[1].Problems = []string{SlowVoterProblemPrefix + "its disk"} }},
		{HealthDegraded, "has a new leader", func(s *Status) { s.Problems = []string{NewLeaderProblem} }},
		{HealthDegraded, "node s1 is in an unknown state", func(s *Status) { s.Nodes[1].State = NodeUnknown }},
		{HealthDegraded, "no confirmed copy", func(s *Status) { s.PlacementGroups.Unconfirmed = 1 }},
		{HealthDegraded, "are degraded", func(s *Status) { s.PlacementGroups.Degraded = 1 }},
		{HealthDegraded, "are moving", func(s *Status) { s.PlacementGroups.Moving = 1 }},
		{HealthDegraded, "first placement", func(s *Status) { s.PlacementGroups.Total = 0 }},
		{HealthDegraded, "nodes s0, s1, s2, s3, s4, s5, and 2 more are dead", func(s *Status) {
			for index := range s.Nodes {
				s.Nodes[index].State = NodeDead
			}
		}},
	} {
		status := newHealthyStatus()
		expected.change(status)
		health := status.AssessHealth()
		require.Equal(t, expected.level, health.Level, expected.reason)
		require.Contains(t, health.Reasons[0], expected.reason)
	}
}

func TestLostDomainIsNamed(t *testing.T) {
	status := newHealthyStatus()
	status.Nodes[0].State, status.Nodes[1].Domain = NodeDead, "d0"
	require.Equal(t, []string{"node s0 is dead", "node s0 is stopped in maintenance, which starts no repair"}, status.ListProblems())
	status.Nodes[1].State = NodeSuspect
	require.Equal(t, "domain d0 is stopped in maintenance: none of its 2 nodes answers", status.ListProblems()[0])
	status.Nodes[1].IsInMaintenance = false
	require.Equal(t, "domain d0 is down: none of its 2 nodes answers", status.ListProblems()[0])
}
