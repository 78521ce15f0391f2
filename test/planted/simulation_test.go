package planted

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/corvane/certkv/internal/simulation"
	"github.com/corvane/certkv/test/testcluster"
)

// simulatedDefects has a defect for each kind of damage and operator mistake that the simulation injects.
var simulatedDefects = []struct {
	name, scenario string
	expected       simulation.Invariant
	defect         substitution
}{
	{
		"one list suffices", "", simulation.SafeDeletion,
		substitution{"storage/reconcile/list.go", "		if list.isComplete {\n			indexes,", "if false && list.isComplete {\nindexes,"},
	},
	{
		"wrong replica is kept", "wrong-heads", simulation.ReplicaIntegrity,
		substitution{"control/consensus/scrub.go", "digests.shouldReplaceStore(voters) &&", "false &&"},
	},
	{
		"history is no reference", "", simulation.CompletePast,
		substitution{"control/index/store/history.go", "|| !replaced.Exists() {", "|| true {"},
	},
	{
		"import drops the history", "", simulation.CompletePast,
		substitution{"control/index/state/history_records.go", "if !stored.exists {", "if false && !stored.exists {"},
	},
	{
		"purged tenant accepts puts", "", simulation.CompletePurge,
		substitution{"control/index/state/apply_command.go", "case m.Tenants.IsDeleted(store.GetTenantID(key)):", "case false && m.Tenants.IsDeleted(store.GetTenantID(key)):"},
	},
	{
		"scope covers every key", "", simulation.TokenScope,
		substitution{"gateway/inflight/authorize.go", "|| scope.CoversKeys(key, isPrefix) {", "|| true {"},
	},
	{
		"migration skips a key", "", simulation.Convergence,
		substitution{"control/index/state/migration.go", "bytes.Clone(databaseKey[1:])", "append(bytes.Clone(databaseKey[1:]), 0)"},
	},
	{
		"migration drops a reference", "", simulation.SafeDeletion,
		substitution{"control/index/state/secondary.go", "m.addReference(key, head, true)", ""},
	},
	{
		"fingerprint lists lack the full references", "", simulation.SafeDeletion,
		substitution{"control/index/references.go", "	if hasFingerprints && err == nil {", "if hasFingerprints && err == nil {\nresult.references = nil"},
	},
	{
		"keys share a fingerprint's reference", "", simulation.SafeDeletion,
		substitution{"control/index/store/compact_reference.go", "body.SumOfIndexKey, key)", "body.SumOfIndexKey, nil)"},
	},
	{
		"import writes no fingerprint", "", simulation.SafeDeletion,
		substitution{"control/index/state/secondary.go", "if next.Exists() {", "if next.Exists() && (m.next.Owns(key) || !isCompact) {"},
	},
	{
		"fingerprints are matched with one key", "", simulation.SafeDeletion,
		substitution{"storage/reconcile/fingerprints.go", "if !slices.Contains(s.keys, key) {", "if len(s.keys) == 0 {"},
	},
	{
		"move loses the fingerprint key", "", simulation.SafeDeletion,
		substitution{"control/index/state/apply_move.go", "FingerprintKey: m.next.Ownership.FingerprintKey,", "FingerprintKey: map[bool][]byte{true: m.next.Ownership.FingerprintKey}[move == nil],"},
	},
	{
		"recent pass deletes older bodies", "", simulation.SafeDeletion,
		substitution{
			"storage/reconcile/recent.go", "		current.missing = r.selectAbsent(references)",
			"slices.SortFunc(references, compareReferences)\nr.deleteUnlisted(current, &referenceList{references: references}, epochFloor)\ncurrent.missing = r.selectAbsent(references)",
		},
	},
	{
		"recent list omits its first floor", "", simulation.RecentRepair,
		substitution{"control/index/state/recent_commits.go", "chunk.epochFloor < startFloor", "chunk.epochFloor <= startFloor"},
	},
	{
		"recent list hides forgotten puts", "", simulation.RecentRepair,
		substitution{"control/index/state/recent_commits.go", "startFloor < s.recent.completeFloor", "false"},
	},
	{"record omits its chosen prefix", "", simulation.CertifiedHeads, omitRecordPrefix},
	{
		"reference ignores the chosen prefix", "", simulation.SafeDeletion,
		substitution{"control/index/store/head.go", "i.Size, i.Placement)", "i.Size, body.PlacedByHash)"},
	},
	{
		"log entries have no checksum", "", simulation.Convergence,
		substitution{"control/consensus/protocol/ready.go", "n.addOwnChecksums(ready.Entries)", ""},
	},
	{
		"superseded process is admitted", "", simulation.OneProcess,
		substitution{"cluster/incarnation/registry.go", "newest.GetId() != incarnation {", "false {"},
	},
	{
		"index serves an unverified history", "control-rollback", simulation.NoResurrection,
		substitution{"control/index/history.go", "&& !s.options.IsHistoryVerified(groupID) {", "&& false {"},
	},
	{
		"no position is witnessed", "short-rollback", simulation.Linearizability,
		substitution{"control/core.go", "c.Verifier.IsGroupVerified, c.recorder.RecordCommit", "c.Verifier.IsGroupVerified, nil"},
	},
	{
		"silent witnesses time out", "short-rollback", simulation.Linearizability,
		substitution{"cluster/witness/survey.go", "|| isSkipped ||", "|| isSkipped || s.Runtime.Now().Sub(s.getWaitStart()) >= voterDelay ||"},
	},
	{
		"group with two histories continues", "overlapping-rollbacks", simulation.ControlHistory,
		substitution{"control/consensus/protocol/node.go", "if n.contradictsCommittedLog(m) {", "if false {"},
	},
	{
		"route repair reuses versions", "declare-lost", simulation.ControlHistory,
		substitution{"control/index/state/recovery.go", "m.next.lastVersion = max(m.next.lastVersion, request.Number)", ""},
	},
	{
		"read error drops a copy", "", simulation.SafeDeletion,
		substitution{"storage/segment/files.go", "errors.Is(err, errDamaged) || errors.Is(err, io.EOF)", "err != nil || errors.Is(err, io.EOF)"},
	},
	{
		"append to a removed file", "", simulation.CertifiedHeads,
		substitution{"storage/segment/writer.go", "&& !s.checkSegment(s.active.identity.fileID) {", "&& false {"},
	},
	{
		"unknown index command is skipped", "unknown-command", simulation.KnownCommands,
		substitution{"control/index/state/decode.go", "cmp.Or(wire.CheckKnown(entry.IndexEntry), ", "cmp.Or("},
	},
	{
		"gateway accepts a leader's own term", "", simulation.Linearizability,
		substitution{"gateway/indexclient/read_round.go", "return confirmedCount > len(response.Voters)/2", "return confirmedCount > 0"},
	},
	{
		"gateway returns unverified bytes", "", simulation.VerifiedBodies,
		substitution{"gateway/storageclient/fetch_calls.go", "receivedTree)\n	if err == nil {", "receivedTree)\nif err == nil || errors.Is(err, body.ErrCorrupt) {"},
	},
	{
		"gateway skips a key between pages", "", simulation.CompleteScans,
		substitution{"gateway/readpath/list_query.go", "s.raiseStart(key, 0)", "s.raiseStart(key[:len(key)-1], key[len(key)-1]+1, 0)"},
	},
	{
		"a list in reverse passes the start of its group's range", "", simulation.CompleteScans,
		substitution{"control/index/state/list_page.go", "bytes.Compare(owned.Start, p.request.Start) > 0", "false"},
	},
	{
		"feed omits deletes", "", simulation.CompleteChanges,
		substitution{"control/index/changelog/log.go", "lengthAndFlag |= 1", "return"},
	},
	{
		"cursor survives a move", "", simulation.CompleteChanges,
		substitution{"gateway/readpath/changes.go", "if areComplete(responses, span) {", "if len(feed.Cursor.Groups) > 0 || areComplete(responses, span) {"},
	},
	{
		"stream takes a lost connection for the end of a response", "", simulation.StreamDelivery,
		substitution{"encoding/stream/conn.go", "call.endLocked(c.err)", "call.endLocked(io.EOF)"},
	},
	{
		"stream takes a canceled upload for a whole one", "", simulation.StreamDelivery,
		substitution{"gateway/streamserver/request.go", "		return errCanceled\n	}\n	return nil", "return io.EOF\n}\nreturn nil"},
	},
	{
		"gateway forgets an unanswered commit", "", simulation.AtMostOnce,
		substitution{"gateway/writepath/commit.go", "isUnanswered && ", "false && isUnanswered && "},
	},
}

func TestSimulationCatchesPlantedDefects(t *testing.T) {
	testcluster.RequireFullSuite(t)
	// Each change of the product changes what the seeds do, and only about 1 in 100 shows the rarest defect.
	const maxSeed = 1000
	moduleDirectory := testcluster.FindModuleDirectory(t)
	for _, planted := range simulatedDefects {
		t.Run(planted.name, func(t *testing.T) {
			testcluster.AcquireSlot(t)
			binary := filepath.Join(t.TempDir(), "simulation.test")
			overlayPath := writeOverlay(t, moduleDirectory, t.TempDir(), []substitution{planted.defect})
			output, err := exec.Command("go", "test", "-C", moduleDirectory, "-overlay", overlayPath, "-c", "-o", binary, "./internal/simulation").CombinedOutput()
			require.NoError(t, err, "%s", output)
			violation := regexp.MustCompile(fmt.Sprintf("violated %q.*", planted.expected))
			var isCaught atomic.Bool
			var runs errgroup.Group
			runs.SetLimit(max(1, runtime.NumCPU()/8))
			for seed := 1; seed <= maxSeed && !isCaught.Load(); seed++ {
				runs.Go(func() error {
					command := exec.Command(binary, "-test.run=TestSeeds", "-seed-count=1", fmt.Sprint("-first-seed=", seed), "-scenario="+planted.scenario)
					command.Env = append(os.Environ(), "GOMAXPROCS=1")
					output, _ := command.CombinedOutput()
					if report := violation.Find(output); report != nil && !isCaught.Swap(true) {
						t.Logf("seed=%d: %s", seed, report)
					}
					return nil
				})
			}
			require.NoError(t, runs.Wait())
			require.True(t, isCaught.Load(), "no seed up to %d violated %q", maxSeed, planted.expected)
		})
	}
}
