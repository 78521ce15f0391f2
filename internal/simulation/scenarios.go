package simulation

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/corvane/certkv/internal/control/root"
)

// Scenario names a fault that random ones must not overlap, because it may end in a refusal of service or needs an
// operator. It starts in a converged cluster, and the checks of the history cover it.
type Scenario string

const scenarioTimeout = 30 * time.Second

var scenarios = map[Scenario]func(*world){
	"wrong-heads":           (*world).runWrongHeads,
	"wrong-leader-writes":   (*world).runWrongLeaderWrites,
	"unknown-command":       (*world).runUnknownCommand,
	"control-rollback":      (*world).runControlRollback,
	"short-rollback":        (*world).runShortRollback,
	"overlapping-rollbacks": (*world).runOverlappingRollbacks,
	"declare-lost":          (*world).runDeclareLost,
}

func (w *world) runScenario(name Scenario) {
	name = cmp.Or(name, pickElement(w, slices.Sorted(maps.Keys(scenarios))))
	if scenarios[name] == nil {
		w.reportViolation(NoInternalFailure, "scenario is %q, expected one of %q", name, slices.Sorted(maps.Keys(scenarios)))
		return
	}
	w.recordEvent("scenario: " + string(name))
	w.faults.triggerRate = 0
	w.RunFor(maxOutage) // No restart of an earlier fault remains scheduled.
	scenarios[name](w)
}

func (w *world) runLoad(duration time.Duration) {
	w.history.isLoadEnabled = true
	w.RunFor(duration)
	w.history.isLoadEnabled = false
}

// listVoterNodes returns the nodes in a random order.
func (w *world) listVoterNodes(groupID uint32) (voters []*node) {
	nodeIDs := root.ListReplicaNodes(w.oracle.root.Map.Groups[groupID].Voters)
	for _, index := range w.random.Perm(len(nodeIDs)) {
		voters = append(voters, w.getNode(nodeIDs[index]))
	}
	return voters
}

// waitForLeader returns nil after scenarioTimeout.
func (w *world) waitForLeader(groupID uint32) (leader *node) {
	w.RunUntil(scenarioTimeout, func() bool {
		leader = w.findLeader(groupID)
		return leader != nil
	})
	return leader
}

// runUnknownCommand logs an entry of a later release. No replica may apply it, also after a restart, or treat it as damage.
func (w *world) runUnknownCommand() {
	const unknownField = 1000
	groupID := w.pickGroup()
	leader := w.waitForLeader(groupID)
	w.faults.hasUnknownCommand = true
	entry := protowire.AppendVarint(protowire.AppendTag(nil, unknownField, protowire.VarintType), 1)
	host := leader.process.control.host
	host.Replica(groupID).Propose(entry, func(_ any, err error) {
		if err == nil {
			w.reportViolation(KnownCommands, "%s applied an entry of group %d with the unknown field %d", leader.name, groupID, unknownField)
		}
	})
	w.runLoad(3 * time.Second)
	if host.Err() == nil {
		return // A change of leader discarded the entry.
	}
	if successor := w.waitForLeader(groupID); successor != nil {
		w.reportViolation(KnownCommands, "%s serves group %d after an unknown entry has committed", successor.name, groupID)
	}
	if err := w.verifyReplicaIntegrity(); err != nil {
		w.reportViolation(KnownCommands, "%v", err)
	}
}
