package scheduler

import (
	"time"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/root"
)

const (
	suspectTimeout = 2500 * time.Millisecond
	// A longer gap between plans means that the leader itself was stalled.
	maxPlanGap = time.Second
	// Replacing a voter costs a snapshot per group, so it is never as quick as the shortest repair delays.
	minControlRepairDelay = 10 * time.Second
	// The repair delay is this many times longer for a domain whose storage nodes are all silent.
	silentDomainFactor = 4
	domainReturnPeriod = 10 * time.Second

	// A new leader suspects no silent node for up to quietStartTimeout while most storage nodes are
	// silent, and for up to busyStartTimeout while they keep arriving: the cluster is probably starting.
	quietStartTimeout = 15 * time.Second
	busyStartTimeout  = time.Minute
	arrivalPause      = 2 * time.Second
)

func (s *Scheduler) planNodeStates(sinceLastPlan time.Duration, now time.Time) (commands []*root.Command) {
	s.endExclusions(now)
	s.startExclusions(now)
	isStarting, silentDomains := s.isClusterStarting(now), s.findSilentDomains(now)
	for _, node := range s.nodes {
		if sinceLastPlan > maxPlanGap && node.isUp() {
			node.lastHeardAt = now
		}
		if node.isRemoved() || isStarting && !node.wasHeard && node.Role == wire.Role_ROLE_STORAGE {
			continue
		}
		if state := s.selectState(node, silentDomains[node.Domain], now); state != node.State {
			change := &root.SetNodeState{NodeId: node.Id, Incarnation: node.Incarnation, State: state}
			change.DirectoryEpoch = node.storage.GetDirectoryEpoch()
			commands = append(commands, &root.Command{Kind: &root.Command_SetNodeState{SetNodeState: change}})
		}
	}
	return commands
}

func (s *Scheduler) selectState(node *observedNode, isDomainSilent bool, now time.Time) wire.NodeState {
	isSlow := node.exclusion.isActive
	isRecent := now.Sub(node.lastHeardAt) < suspectTimeout && !isSlow
	switch {
	case node.storage.GetIsDiskFailed():
		return wire.NodeState_NODE_STATE_DEAD
	case isRecent && node.wasHeard:
		return wire.NodeState_NODE_STATE_UP
	case isRecent:
		return node.State
	case node.isUp():
		return wire.NodeState_NODE_STATE_SUSPECT
	}
	delay := time.Duration(s.state.Map.Settings.RepairDelayMs) * time.Millisecond
	if node.Role == wire.Role_ROLE_CONTROL {
		delay = max(delay, minControlRepairDelay)
	}
	if isSlow {
		delay = max(delay, minSlowRepairDelay)
	}
	if isDomainSilent {
		delay *= silentDomainFactor
	}
	absence := time.Duration(s.GetClockMs(now)-node.StateChangedMs) * time.Millisecond
	if isSlow {
		// The wait for a readmission is no evidence against the node.
		absence = min(absence, maxExclusionDuration) + node.exclusion.priorDuration
	}
	if !node.IsInMaintenance && absence >= delay {
		return wire.NodeState_NODE_STATE_DEAD
	}
	return node.State
}

func (s *Scheduler) isClusterStarting(now time.Time) bool {
	age := now.Sub(s.startedAt)
	if age > busyStartTimeout {
		return false
	}
	heardCount, silentCount := 0, 0
	for _, node := range s.nodes {
		if node.isStorage() && node.wasHeard {
			heardCount++
		} else if node.isStorage() && node.isUp() {
			silentCount++
		}
	}
	return heardCount < silentCount && age < quietStartTimeout || now.Sub(s.lastArrivalAt) < arrivalPause
}

// findSilentDomains returns the domains with several suspect storage nodes and none that is up. A node that has just
// returned counts as suspect: the first one back from a partition must not have the others declared dead.
func (s *Scheduler) findSilentDomains(now time.Time) map[string]bool {
	isReturning := func(node *observedNode) bool { return node.isUp() && now.Sub(node.returnedAt) < domainReturnPeriod }
	suspectCounts := map[string]int{}
	for _, node := range s.nodes {
		if node.isStorage() && (node.State == wire.NodeState_NODE_STATE_SUSPECT || isReturning(node)) {
			suspectCounts[node.Domain]++
		}
	}
	silent := map[string]bool{}
	for domain, count := range suspectCounts {
		silent[domain] = count > 1
	}
	for _, node := range s.nodes {
		if len(silent) > 0 && node.isStorage() && node.isUp() && !isReturning(node) {
			delete(silent, node.Domain)
		}
	}
	return silent
}
