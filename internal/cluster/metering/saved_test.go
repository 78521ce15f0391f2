package metering

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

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
