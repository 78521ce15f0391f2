package metering

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/fileutil"
)

// processChain starts meters on a copy of the previous one's file, which is what a kill leaves.
type processChain struct {
	t           *testing.T
	path        string
	incarnation uint64
	sendErr     error
	accepted    []*wire.RequestReport
}

func (c *processChain) startMeter(editFile func([]byte)) *Meter {
	content, _ := os.ReadFile(c.path) // The first process has no file.
	if editFile != nil {
		editFile(content)
	}
	c.path, c.incarnation = filepath.Join(c.t.TempDir(), "counts"), c.incarnation+1
	require.NoError(c.t, os.WriteFile(c.path, content, 0o600))
	meter := NewMeter(c.incarnation, func(_ context.Context, report *wire.RequestReport) error {
		if c.sendErr == nil {
			c.accepted = append(c.accepted, report)
		}
		return c.sendErr
	})
	require.NoError(c.t, meter.KeepInFile(c.path))
	return meter
}

func TestNextProcessReportsTheCountsOfKilledOnesOnce(t *testing.T) {
	chain := &processChain{t: t}
	first := chain.startMeter(nil)
	first.Add(Row{1, Counts{ReadCount: 1}})
	require.NoError(t, first.Flush(t.Context()))
	chain.sendErr = errors.New("the root group has no leader")
	first.Add(Row{1, Counts{ReadCount: 10}})
	require.Error(t, first.Flush(t.Context()))
	first.Add(Row{1, Counts{ReadCount: 100}})

	second := chain.startMeter(nil)
	second.Add(Row{1, Counts{ReadCount: 1000}})
	require.Error(t, second.Flush(t.Context()))
	chain.sendErr = nil
	for range 2 {
		require.NoError(t, chain.startMeter(nil).Flush(t.Context()))
	}

	var actual [][]any
	for _, report := range chain.accepted {
		actual = append(actual, []any{int(report.Incarnation), int(report.Sequence), int(report.PreviousIncarnation), report.IsInherited, int(report.Counts.ReadCounts[0])})
	}
	require.Equal(t, [][]any{{1, 1, 0, false, 1}, {1, 2, 1, true, 10}, {3, 1, 1, false, 1100}}, actual)
}

func TestCountsOfAnotherBootAreDiscarded(t *testing.T) {
	chain := &processChain{t: t}
	chain.startMeter(nil).Add(Row{1, Counts{ReadCount: 1}})
	require.NoError(t, chain.startMeter(func(content []byte) { content[0] ^= 1 }).Flush(t.Context()))
	require.Empty(t, chain.accepted)
}

func TestFileOfARunningProcessIsNotAdopted(t *testing.T) {
	chain := &processChain{t: t}
	chain.startMeter(nil)
	synctest.Test(t, func(t *testing.T) { require.ErrorIs(t, NewMeter(2, nil).KeepInFile(chain.path), fileutil.ErrInUse) })
}

func TestFileOfAnEndingProcessIsAdopted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "counts")
		locked, err := fileutil.OpenExclusive(path)
		require.NoError(t, err)
		time.AfterFunc(lockTimeout/2, func() { _ = locked.Close() })
		require.NoError(t, NewMeter(2, nil).KeepInFile(path))
	})
}

func (c *processChain) sumReads() (readCount uint64) {
	for _, report := range c.accepted {
		for _, count := range report.Counts.ReadCounts {
			readCount += count
		}
	}
	return readCount
}

func editSaved(edit func(*savedCounts)) func([]byte) {
	return func(content []byte) { edit((*savedCounts)(unsafe.Pointer(&content[0]))) }
}

func TestKillKeepsTheCountsOfManyTenantsThatShareSlots(t *testing.T) {
	const tenantCount = primarySlotCount + 2*pageSlotCount
	chain := &processChain{t: t, sendErr: errors.New("the root group has no leader")}
	first := chain.startMeter(nil)
	for tenantID := range uint64(tenantCount) {
		first.Add(Row{tenantID, Counts{ReadCount: 1}})
	}
	require.Error(t, first.Flush(t.Context()))
	chain.sendErr = nil
	require.NoError(t, chain.startMeter(nil).Flush(t.Context()))
	require.EqualValues(t, tenantCount, chain.sumReads())
}

func TestEveryReportOfAdoptedCountsNamesThePreviousOne(t *testing.T) {
	chain := &processChain{t: t}
	first := chain.startMeter(nil)
	for tenantID := range uint64(TargetRowCount + 1) {
		first.Add(Row{tenantID, Counts{ReadCount: 1}})
	}
	require.NoError(t, chain.startMeter(nil).Flush(t.Context()))
	require.Len(t, chain.accepted, 2)
	require.Equal(t, [2]uint64{2, 1}, [2]uint64{chain.accepted[1].PreviousIncarnation, chain.accepted[1].PreviousSequence})
}

func TestKillWhileCountsMoveIntoAReportLosesNone(t *testing.T) {
	chain := &processChain{t: t, sendErr: errors.New("the root group has no leader")}
	first := chain.startMeter(nil)
	for tenantID := range uint64(4) {
		first.Add(Row{tenantID, Counts{ReadCount: 1}})
	}
	before := [4]slot(first.saved.slots[:4])
	require.Error(t, first.Flush(t.Context()))
	first.Add(Row{0, Counts{ReadCount: 10}})
	chain.sendErr = nil
	second := chain.startMeter(editSaved(func(saved *savedCounts) {
		current := saved.ledger.load()
		current.pending.isSubtracted = false
		saved.ledger.store(current)
		saved.slots[1][1] = before[1][1]
		saved.slots[2][0].checksum, saved.slots[2][1] = before[2][0].checksum, before[2][1]
		saved.slots[3] = before[3]
	}))
	require.NoError(t, second.Flush(t.Context()))
	require.EqualValues(t, 14, chain.sumReads())
	require.Zero(t, second.GetDamagedRecordCount())
}

func TestDamagedSlotIsDiscardedUnlessItsMirrorIsIntact(t *testing.T) {
	for damagedCount, expected := range []uint64{11, 11, 10} {
		chain := &processChain{t: t}
		first := chain.startMeter(nil)
		first.Add(Row{1, Counts{ReadCount: 1}})
		first.Add(Row{2, Counts{ReadCount: 10}})
		require.NoError(t, chain.startMeter(editSaved(func(saved *savedCounts) {
			for index := range damagedCount {
				saved.slots[1][index].value.ReadCount ^= 1 << 32
			}
		})).Flush(t.Context()))
		require.Equal(t, expected, chain.sumReads())
	}
}

func TestDamagedLedgerDiscardsTheFile(t *testing.T) {
	chain := &processChain{t: t}
	chain.startMeter(nil).Add(Row{1, Counts{ReadCount: 1}})
	second := chain.startMeter(editSaved(func(saved *savedCounts) { saved.ledger[0].checksum, saved.ledger[1].checksum = 1, 1 }))
	require.NoError(t, second.Flush(t.Context()))
	require.Empty(t, chain.accepted)
	require.Equal(t, 1, second.GetDamagedRecordCount())
}

func TestDamagedReportKeepsItsSequence(t *testing.T) {
	chain := &processChain{t: t}
	first := chain.startMeter(nil)
	first.Add(Row{1, Counts{ReadCount: 1}})
	require.NoError(t, first.Flush(t.Context()))
	chain.sendErr = errors.New("the root group has no leader")
	first.Add(Row{1, Counts{ReadCount: 10}})
	require.Error(t, first.Flush(t.Context()))
	first.Add(Row{1, Counts{ReadCount: 100}})

	chain.sendErr, chain.accepted = nil, nil
	second := chain.startMeter(editSaved(func(saved *savedCounts) { saved.rows[0].value.ReadCount ^= 1 << 32 }))
	require.NoError(t, second.Flush(t.Context()))
	require.Len(t, chain.accepted, 2)
	require.EqualValues(t, 100, chain.sumReads())
	require.EqualValues(t, 2, chain.accepted[1].PreviousSequence, "the leader recognizes an old copy by it")
	require.Equal(t, 1, second.GetDamagedRecordCount())
}

func TestSlotsAreAligned(t *testing.T) {
	require.EqualValues(t, 128, unsafe.Sizeof(slot{}))
	require.Zero(t, unsafe.Offsetof(savedCounts{}.slots)%unsafe.Sizeof(slot{}))
}

func TestOnlyAReportOfAdoptedCountsHasAPreviousSequence(t *testing.T) {
	chain := &processChain{t: t, sendErr: errors.New("the root group has no leader")}
	row := Row{1, Counts{ReadCount: 1}}
	reportRow := func(meter *Meter) {
		meter.Add(row)
		require.NoError(t, meter.Flush(t.Context()))
	}
	first := chain.startMeter(nil)
	first.Add(row)
	require.Error(t, first.Flush(t.Context()))
	first.Add(row)
	chain.sendErr = nil

	second := chain.startMeter(nil) // Its inherited report has no previous incarnation.
	reportRow(second)
	reportRow(second)
	second.Add(row)
	third := chain.startMeter(nil)
	reportRow(third)
	reportRow(third)
	reportRow(chain.startMeter(nil))

	var actual [][3]uint64
	for _, report := range chain.accepted {
		actual = append(actual, [3]uint64{report.Incarnation, report.Sequence, report.PreviousSequence})
	}
	require.Equal(t, [][3]uint64{{1, 1, 0}, {2, 1, 0}, {2, 2, 0}, {3, 1, 2}, {3, 2, 0}, {4, 1, 0}}, actual)
}

func TestAdoptedCountsWithoutAPreviousSequenceHaveTheFileStart(t *testing.T) {
	chain := &processChain{t: t}
	row := Row{1, Counts{ReadCount: 1}}
	first := chain.startMeter(nil)
	first.Add(row)
	chain.startMeter(nil)
	third := chain.startMeter(nil)
	require.NoError(t, third.Flush(t.Context()))
	third.Add(row)
	require.NoError(t, chain.startMeter(nil).Flush(t.Context()))

	require.Len(t, chain.accepted, 2)
	require.Positive(t, chain.accepted[0].FileStartNs)
	require.Equal(t, first.processStart.MonotonicNs, chain.accepted[0].FileStartNs)
	require.Equal(t, third.processStart.MonotonicNs, chain.accepted[0].ProcessStart.GetMonotonicNs())
	require.Zero(t, chain.accepted[1].FileStartNs)
}
