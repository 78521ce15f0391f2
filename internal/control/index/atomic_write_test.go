package index

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/state"
)

// newAtomicWrite takes the identity and deadline of the first write. A delete with a condition stands for a check.
func newAtomicWrite(writes ...*wire.Write) *wire.Submission {
	buffers, submission := make([]wire.CommandBuffer, len(writes)), &wire.Submission{}
	command := &buffers[0].Command
	for index, write := range writes {
		buffers[index].SetWrite(write)
		mutation := buffers[index].Mutations[0]
		if mutation.GetPut() != nil {
			submission.Receipts = append(submission.Receipts, write.Receipts...)
			submission.ReceiptCounts = append(submission.ReceiptCounts, uint32(len(write.Receipts)))
		} else if write.Condition != nil {
			mutation.Kind = &wire.Mutation_Check{Check: &wire.Check{}}
		}
		command.Mutations = append(command.Mutations[:index], mutation)
	}
	submission.Seal(command)
	return submission
}

func (h *harness) newCheck(name string, condition *wire.Condition) *wire.Write {
	write := h.newDelete(name)
	write.Condition = condition
	return write
}

func TestAtomicWriteChangesEveryKeyWithOneVersion(t *testing.T) {
	h := newLevel3Harness(t)
	h.putKeys("checked", "deleted", "replaced", "neighbor")
	checked := h.getHead(firstGroup, "checked")
	submission := newAtomicWrite(h.newCheck("checked", &wire.Condition{MatchVersions: []uint64{checked.Version}}),
		h.newDelete("deleted"), h.newPut("replaced", "1"), h.newPut("created", "2"))
	// The second command finds its previous head after those of all keys of the first.
	neighbor := newExecuteRequest(firstGroup, h.newPut("neighbor", "3")).Submissions[0]
	result := h.startSubmissions(firstGroup, submission, neighbor).waitForResponse().Results[0]
	require.Equal(t, result, h.requireExecution(committed, firstGroup, submission))
	require.Equal(t, checked, h.getHead(firstGroup, "checked"))
	require.Nil(t, h.getHead(firstGroup, "deleted"))
	require.Equal(t, result.Version, h.requireValue(firstGroup, "replaced", "1").Version)
	require.Equal(t, result.Version, h.requireValue(firstGroup, "created", "2").Version)
	checkDerivedState(t, h.replicas[firstGroup])

	require.NoError(t, h.replicas[firstGroup].machine.ReadSnapshot(func(read *state.Snapshot) error {
		lists, _ := read.ListRecentReferences([]body.Prefix{{}}, 0)
		for _, value := range []string{"1", "2"} {
			require.Contains(t, string(lists[0]), string(encodeReferences(value)), "a recent pass must find every body")
		}
		return nil
	}))
}

func TestFailedChecksAreStoredAndChangeNothing(t *testing.T) {
	h := newLevel3Harness(t)
	writes := []*wire.Write{h.newPut("created", "1")}
	names, failedIndexes := makeKeyNames(wire.MaxMutationCount-1), []uint32{1, 63, 64, 99}
	for _, name := range names {
		writes = append(writes, h.newCheck(name, &wire.Condition{MustExist: slices.Contains(failedIndexes, uint32(len(writes)))}))
	}
	submission := newAtomicWrite(writes...)
	for range 2 {
		result := h.requireExecution(wire.WriteStatus_WRITE_STATUS_PRECONDITION_FAILED, firstGroup, submission)
		require.Equal(t, failedIndexes, result.FailedIndexes)
		require.Nil(t, h.getHead(firstGroup, "created"))
		h.putKeys(names...)
		h.restart(firstGroup)
	}
}

func TestLastKeyCanRefuseAnAtomicWrite(t *testing.T) {
	for name, test := range map[string]struct {
		expected wire.WriteStatus
		prepare  func(h *harness, first, last *wire.Write)
	}{
		"ownership": {notOwned, func(h *harness, _, _ *wire.Write) { h.beginMove(1, firstGroup, secondGroup, "l", "m").finish() }},
		"freeze":    {notOwned, func(h *harness, _, _ *wire.Write) { h.beginMove(1, firstGroup, secondGroup, "l", "m").freezeAndCopy() }},
		"deadline":  {deadlineExceeded, func(h *harness, _, _ *wire.Write) { h.advanceClock(time.Minute) }},
		"receipts":  {staleEpoch, func(_ *harness, _, last *wire.Write) { last.Receipts = last.Receipts[:1] }},
		"epoch floor": {staleEpoch, func(h *harness, first, _ *wire.Write) {
			h.publishMap(func(*clustermap.Map) {})
			h.raiseFloor(firstGroup, h.maps.Get().Epoch)
			h.signWrite(first, h.maps.Get().Epoch, 1, 2)
		}},
		"undecided expiry": {wire.WriteStatus_WRITE_STATUS_TIME_UNCERTAIN, func(h *harness, _, last *wire.Write) {
			h.commitAll([]*wire.Write{h.newExpiringPut("last", time.Minute)})
			h.replicas[firstGroup].clockSpread, last.Condition = time.Hour, &wire.Condition{MustExist: true}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			h := newLevel3Harness(t)
			first, last := h.newPut("first", "1"), h.newPut("last", "2")
			test.prepare(h, first, last)
			h.requireExecution(test.expected, firstGroup, newAtomicWrite(first, last))
			require.Nil(t, h.getHead(firstGroup, "first"))
		})
	}
}

func TestRunningMoveCopiesEveryKeyOfAnAtomicWrite(t *testing.T) {
	h := newLevel3Harness(t)
	h.putKeys("deleted")
	move := h.beginMove(1, firstGroup, secondGroup, "b", "z")
	require.True(t, move.copyChunk().IsCaughtUp)
	submission := newAtomicWrite(h.newPut("a", "1"), h.newPut("b", "2"), h.newDelete("deleted"), h.newPut("c", "3"))
	result := h.startSubmissions(firstGroup, submission, newAtomicWrite(h.newPut("e", "4"), h.newPut("f", "5"))).waitForResponse().Results[0]
	move.finish()
	require.Equal(t, []uint64{1, 4}, []uint64{h.getKeyCount(firstGroup), h.getKeyCount(secondGroup)})
	require.Nil(t, h.getHead(secondGroup, "deleted"))
	require.Equal(t, result, h.requireExecution(committed, secondGroup, submission))
}

func TestDamagedAtomicWriteMisplacesNoPreviousHead(t *testing.T) {
	h := newLevel3Harness(t)
	h.putKeys("a", "b", "neighbor")
	damaged := newAtomicWrite(h.newPut("a", "1"), h.newPut("b", "2"))
	started := h.startSubmissions(firstGroup, damaged, newExecuteRequest(firstGroup, h.newPut("neighbor", "3")).Submissions[0])
	damaged.Checksum++
	require.Equal(t, wire.WriteStatus_WRITE_STATUS_CHECKSUM_MISMATCH, started.waitForResponse().Results[0].Status)
	h.requireValue(firstGroup, "neighbor", "3")
	checkDerivedState(t, h.replicas[firstGroup])
}
