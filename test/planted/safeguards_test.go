package planted

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/test/testcluster"
)

// removedSafeguards break only interleavings that are too rare for the scenarios and the simulation.
// A test in a package under internal/ scripts each of them.
var removedSafeguards = []struct {
	name, packagePath, testName string
	removal                     substitution
}{
	{
		"comparison with the committed log", "consensus", "TestConflictHaltsTheGroupUntilOneHistoryIsDeclaredLost",
		substitution{"consensus/protocol/node.go", "if n.contradictsCommittedLog(m) {", "if false {"},
	},
	{
		"comparison of a snapshot's terms", "consensus", "TestSnapshotOfAnotherHistoryIsNotInstalled",
		substitution{"consensus/term_records.go", "term != committed.Term", "false"},
	},
	{
		"pins after a restart", "storage", "TestRestartedNodeKeepsUnlistedCopiesUntilTheNextFence",
		substitution{"storage/heartbeat.go", "p.service.PinAll(registered)", "_ = registered"},
	},
	{
		"read barrier of reference lists", "control/index", "TestLaggingFollowerListsEveryCommittedReference",
		substitution{"control/index/references.go", "serveAfterBarrier(", "serveSnapshot("},
	},
	{
		"leadership check after a list's read", "control/index", "TestDeposedLeaderDoesNotAnswerAheadOfItsSuccessor",
		substitution{"control/index/list.go", "_, err := g.checkLeadership(); err != nil", "err := error(nil); err != nil"},
	},
	{
		"round trip of clock samples", "consensus", "TestLastingDelayDoesNotSetMedianTimeBack",
		substitution{"consensus/clock.go", " && roundTrip <= maxProbeRoundTrip", ""},
	},
}

func TestPackageTestsCatchRemovedSafeguards(t *testing.T) {
	testcluster.RequireFullSuite(t)
	moduleDirectory := testcluster.FindModuleDirectory(t)
	for _, removed := range removedSafeguards {
		t.Run(removed.name, func(t *testing.T) {
			testcluster.AcquireSlot(t)
			overlayPath := writeOverlay(t, moduleDirectory, t.TempDir(), []substitution{removed.removal})
			command := exec.Command("go", "test", "-overlay", overlayPath, "-count=1", "-run", "^"+removed.testName+"$", "./internal/"+removed.packagePath)
			command.Dir = moduleDirectory
			output, _ := command.CombinedOutput()
			require.Contains(t, string(output), "--- FAIL: "+removed.testName)
		})
	}
}
