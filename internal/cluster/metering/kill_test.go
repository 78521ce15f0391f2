package metering

import (
	"context"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
)

const killDirectoryVariable = "CERTKV_METERING_TEST_DIRECTORY"

// sharedTotals stands for the clients and the root group, which outlive the killed processes.
type sharedTotals struct {
	addedCount atomic.Uint64
	reported   mirrored[struct{ incarnation, sequence, readCount uint64 }]
}

func mapTotals(t *testing.T, directory string) *sharedTotals {
	file, err := os.OpenFile(filepath.Join(directory, "totals"), os.O_RDWR|os.O_CREATE, 0o600)
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, file.Truncate(int64(unsafe.Sizeof(sharedTotals{}))))
	memory, err := mapRange(file, 0, int64(unsafe.Sizeof(sharedTotals{})))
	require.NoError(t, err)
	return (*sharedTotals)(unsafe.Pointer(&memory[0]))
}

func (s *sharedTotals) startMeter(t *testing.T, directory string) *Meter {
	require.True(t, s.reported.repair())
	meter := NewMeter(rand.Uint64(), func(_ context.Context, report *wire.RequestReport) error {
		if last := s.reported.load(); last.incarnation != report.Incarnation || last.sequence != report.Sequence {
			last.incarnation, last.sequence = report.Incarnation, report.Sequence
			for _, count := range report.Counts.ReadCounts {
				last.readCount += count
			}
			s.reported.store(last)
		}
		return nil
	})
	require.NoError(t, meter.KeepInFile(filepath.Join(directory, "counts")))
	return meter
}

func TestKillsAtRandomInstructionsChangeNoCount(t *testing.T) {
	if directory := os.Getenv(killDirectoryVariable); directory != "" {
		totals := mapTotals(t, directory)
		meter := totals.startMeter(t, directory)
		go func() {
			for meter.Flush(t.Context()) == nil {
				time.Sleep(time.Millisecond)
			}
		}()
		for start := time.Now(); time.Since(start) < time.Minute; {
			meter.Add(Row{rand.Uint64N(2 * primarySlotCount), Counts{ReadCount: 1}})
			totals.addedCount.Add(1)
		}
		return
	}
	const killCount = 12
	directory := t.TempDir()
	totals := mapTotals(t, directory)
	for range killCount {
		child, initialCount := exec.Command(os.Args[0], "-test.run", t.Name()), totals.addedCount.Load()
		child.Env = append(os.Environ(), killDirectoryVariable+"="+directory)
		require.NoError(t, child.Start())
		require.Eventually(t, func() bool { return totals.addedCount.Load() > initialCount }, time.Minute, time.Millisecond)
		time.Sleep(rand.N(50 * time.Millisecond))
		require.NoError(t, child.Process.Kill())
		require.Error(t, child.Wait())
	}
	require.NoError(t, totals.startMeter(t, directory).Flush(t.Context()))
	// A kill can fall between Add and the increment of addedCount.
	require.LessOrEqual(t, totals.reported.load().readCount-totals.addedCount.Load(), uint64(killCount))
}
