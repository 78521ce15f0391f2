package admin

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Values of Health.Level.
const (
	HealthHealthy = "healthy"
	// HealthDegraded means that requests are served, but full redundancy is not confirmed.
	HealthDegraded = "degraded"
	// HealthCritical means that requests may fail, or that an operator must act.
	HealthCritical = "critical"
)

// SlowVoterProblemPrefix starts the problem of a control node that hands over its leadership because it is slow.
const SlowVoterProblemPrefix = "it is slow, so it gives up leadership: "

// NewLeaderProblem lasts from a new term of the root group, as after the replacement of a voter, until the storage nodes'
// next heartbeats.
const NewLeaderProblem = "the root group has a new leader, whose history the storage nodes are confirming"

const maxListedNodeNames = 6

// Health is the result of Status.AssessHealth.
type Health struct {
	Level string `json:"level"`
	// Reasons has the critical ones first. It is empty only for HealthHealthy.
	Reasons []string `json:"reasons"`
}

// AssessHealth is the only definition of health: the admin API, the command line and the status page all show its result.
func (s *Status) AssessHealth() Health {
	critical, degraded := s.listCriticalReasons(), s.listDegradedReasons()
	switch {
	case len(critical) > 0:
		return Health{HealthCritical, append(critical, degraded...)}
	case len(degraded) > 0:
		return Health{HealthDegraded, degraded}
	}
	return Health{HealthHealthy, []string{}}
}

// ListProblems returns the reasons why the cluster lacks its full redundancy, or nothing if it is healthy.
func (s *Status) ListProblems() []string { return s.AssessHealth().Reasons }

// ListReportedProblems returns the Problems of the cluster and of each node.
func (s *Status) ListReportedProblems() []string {
	critical, degraded := s.classifyReportedProblems()
	return append(critical, degraded...)
}

// classifyReportedProblems counts a slow voter and a new leader as degraded, because requests are served and no operator must act.
func (s *Status) classifyReportedProblems() (critical, degraded reasonList) {
	for _, problem := range s.Problems {
		critical.addIf(problem != NewLeaderProblem, "%s", problem)
		degraded.addIf(problem == NewLeaderProblem, "%s", problem)
	}
	for _, node := range s.Nodes {
		for _, problem := range node.Problems {
			isSlowVoter := strings.HasPrefix(problem, SlowVoterProblemPrefix)
			critical.addIf(!isSlowVoter, "node %s: %s", node.Name, problem)
			degraded.addIf(isSlowVoter, "node %s: %s", node.Name, problem)
		}
	}
	return critical, degraded
}

// IsKnown reports whether field, one of the Field constants, has a measured value.
func (s *Status) IsKnown(field string) bool { return !slices.Contains(s.UnknownFields, field) }

type reasonList []string

func (r *reasonList) addIf(isPresent bool, format string, arguments ...any) {
	if isPresent {
		*r = append(*r, fmt.Sprintf(format, arguments...))
	}
}

// addNodes adds one reason for all nodes that match. predicate completes "node NAME is".
func (r *reasonList) addNodes(nodes []Node, predicate string, matches func(Node) bool) {
	var names []string
	for _, node := range nodes {
		if matches(node) {
			names = append(names, node.Name)
		}
	}
	subject := joinFirst(names, maxListedNodeNames, ", ")
	r.addIf(len(names) == 1, "node %s is %s", subject, predicate)
	r.addIf(len(names) > 1, "nodes %s are %s", subject, predicate)
}

// IsNodeDown reports whether the node with name is suspect, dead or removed.
func (s *Status) IsNodeDown(name string) bool {
	return !slices.ContainsFunc(s.Nodes, func(node Node) bool { return node.Name == name && !node.isDown() })
}

func (n *Node) isDown() bool { return n.State == NodeSuspect || n.State == NodeDead }

func (s *Status) listCriticalReasons() reasonList {
	reasons, _ := s.classifyReportedProblems()
	unwritableCount := s.PlacementGroups.Unwritable
	reasons.addIf(s.IsStale, "the root group has no leader, so repair and admin changes wait, and what nodes report is unknown")
	var leaderlessIDs []uint32
	remedy := "all of their voters are running, so if this persists, check the links between them, and whether their disks were restored or emptied"
	for _, group := range s.Groups {
		if group.Leader == "" && !group.IsCreating && (group.Kind != GroupRoot || !s.IsStale) {
			leaderlessIDs = append(leaderlessIDs, group.ID)
			if slices.ContainsFunc(group.Voters, s.IsNodeDown) {
				remedy = "start their voters"
			}
		}
	}
	reasons.addIf(len(leaderlessIDs) > 0, "groups %v have no leader, so their keys get 503; %s", leaderlessIDs, remedy)
	reasons.addIf(s.MissingBodyCount > 0, "%s bodies are missing; `certkv missing` lists their keys",
		FormatMissingCount(s.MissingBodyCount, s.PlacementGroups.Unconfirmed))
	reasons.addIf(s.PlacementGroups.Unreadable > 0, "all holders of %d placement groups are down, so gets of their values fail; start them",
		s.PlacementGroups.Unreadable)
	reasons.addIf(unwritableCount > 0, "%d placement groups are unwritable, so some puts fail; start or add storage nodes", unwritableCount)
	reasons.addNodes(s.Nodes, "full", func(node Node) bool { return node.IsFull && unwritableCount > 0 })
	reasons.addNodes(s.Nodes, "out of service after a disk failure; replace the disk", func(node Node) bool { return node.IsDiskFailed })
	return reasons
}

// listLostDomains omits a domain with one node, whose own reason says the same.
func (s *Status) listLostDomains() (reasons reasonList) {
	nodesByDomain := map[string][]Node{}
	for _, node := range s.Nodes {
		nodesByDomain[node.Domain] = append(nodesByDomain[node.Domain], node)
	}
	for _, domain := range slices.Sorted(maps.Keys(nodesByDomain)) {
		nodes, state := nodesByDomain[domain], "stopped in maintenance"
		if slices.ContainsFunc(nodes, func(node Node) bool { return !node.IsInMaintenance }) {
			state = "down"
		}
		isLost := len(nodes) > 1 && !slices.ContainsFunc(nodes, func(node Node) bool { return !node.isDown() })
		reasons.addIf(isLost, "domain %s is %s: none of its %d nodes answers", domain, state, len(nodes))
	}
	return reasons
}

func (s *Status) listDegradedReasons() reasonList {
	_, reasons := s.classifyReportedProblems()
	reasons = append(reasons, s.listLostDomains()...)
	for _, state := range []struct{ name, predicate string }{
		{NodeDead, "dead"}, {NodeSuspect, "suspect (not answering)"}, {NodeRecovering, "recovering"}, {NodeDraining, "draining"},
		{NodeUnknown, "in an unknown state"},
	} {
		reasons.addNodes(s.Nodes, state.predicate, func(node Node) bool { return node.State == state.name })
	}
	reasons.addNodes(s.Nodes, "stopped in maintenance, which starts no repair", func(node Node) bool { return node.IsInMaintenance && node.isDown() })
	for _, group := range s.Groups {
		reasons.addIf(group.IsCreating, "group %d is being created, and waits for all of its voters %v", group.ID, group.Voters)
	}
	if groups := s.PlacementGroups; s.IsKnown(FieldPlacementGroups) {
		reasons.addIf(groups.Total == 0, "the first placement waits for storage nodes")
		reasons.addIf(groups.Unconfirmed > 0, "%d placement groups have no confirmed copy of some bodies; see `certkv missing`", groups.Unconfirmed)
		reasons.addIf(groups.Degraded > 0, "%d placement groups are degraded (under 3 confirmed copies)", groups.Degraded)
		reasons.addNodes(s.Nodes, "full", func(node Node) bool { return node.IsFull && groups.Degraded > 0 && groups.Unwritable == 0 })
		reasons.addIf(groups.Moving > 0, "%d placement groups are moving", groups.Moving)
	}
	return reasons
}

// FormatMissingCount marks a count of missing bodies as partial while placement groups are unconfirmed.
func FormatMissingCount(bodyCount uint64, unconfirmedGroupCount int) string {
	if unconfirmedGroupCount > 0 {
		return fmt.Sprint("at least ", bodyCount)
	}
	return fmt.Sprint(bodyCount)
}

// joinFirst joins up to limit items, and counts the others.
func joinFirst(items []string, limit int, separator string) string {
	if len(items) <= limit {
		return strings.Join(items, separator)
	}
	return fmt.Sprintf("%s%sand %d more", strings.Join(items[:limit], separator), separator, len(items)-limit)
}
