package metering

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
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
	first.slots[1].mutex.Lock()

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
	require.ErrorContains(t, NewMeter(2, nil).KeepInFile(chain.path), "in use by another process")
}

func TestDamagedSlotIsDiscarded(t *testing.T) {
	const rowOffset = unsafe.Offsetof(savedCounts{}.slots) + unsafe.Sizeof(meterSlot{}) + unsafe.Offsetof(meterSlot{}.row)
	for _, isReported := range []bool{false, true} {
		for _, fieldOffset := range []uintptr{unsafe.Offsetof(Row{}.TenantID), unsafe.Offsetof(Row{}.Counts)} {
			chain := &processChain{t: t}
			first := chain.startMeter(nil)
			first.Add(Row{1, Counts{ReadCount: 1}})
			if isReported {
				require.NoError(t, first.Flush(t.Context()))
			}
			first.Add(Row{2, Counts{ReadCount: 10}})
			chain.accepted = nil
			require.NoError(t, chain.startMeter(func(content []byte) { content[rowOffset+fieldOffset+4] ^= 1 }).Flush(t.Context()))
			require.Len(t, chain.accepted, 1)
			require.Equal(t, EncodeRows(Row{2, Counts{ReadCount: 10}}), chain.accepted[0].Counts)
		}
	}
}

func TestDamagedReportIsDiscarded(t *testing.T) {
	const countsTagOffset = unsafe.Offsetof(savedCounts{}.report) + 13
	chain := &processChain{t: t}
	first := chain.startMeter(nil)
	first.Add(Row{1, Counts{ReadCount: 1}})
	require.NoError(t, first.Flush(t.Context()))
	chain.sendErr = errors.New("the root group has no leader")
	first.Add(Row{1, Counts{ReadCount: 10}})
	require.Error(t, first.Flush(t.Context()))
	first.Add(Row{1, Counts{ReadCount: 100}})

	chain.sendErr, chain.accepted = nil, nil
	second := chain.startMeter(func(content []byte) { content[countsTagOffset] ^= 0x40 })
	require.NoError(t, second.Flush(t.Context()))
	require.Len(t, chain.accepted, 1)
	require.Equal(t, []uint64{100}, chain.accepted[0].Counts.ReadCounts)
	require.Zero(t, chain.accepted[0].PreviousSequence)
	require.Equal(t, second.processStart.MonotonicNs, chain.accepted[0].FileStartNs)
	require.Equal(t, 1, second.GetDamagedRecordCount())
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
