package checkpoint

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func openCheckpoint(t *testing.T, directory string) *Checkpoint {
	opened, err := Open(Options{Directory: directory, Name: "run", Messages: io.Discard})
	require.NoError(t, err)
	t.Cleanup(opened.file.releaseLock)
	return opened
}

// readAfterCrash returns the progress that a new process finds in a file with the given content.
func readAfterCrash(t *testing.T, content []byte) *Progress {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "run.json"), content, 0o600))
	return &openCheckpoint(t, directory).Earlier
}

// startRun leaves record 0 in flight, 1 refused, 2 finished and 3 unsent.
func startRun(t *testing.T) (running *Checkpoint, content []byte) {
	running = openCheckpoint(t, t.TempDir())
	require.NoError(t, running.StartRecord(3))
	for index := range int64(3) {
		require.NoError(t, running.RecordAttempt(index, "token", true))
	}
	require.NoError(t, running.RecordRefusal(1))
	running.FinishRecord(2, "key", 7)
	content, err := os.ReadFile(running.file.path)
	require.NoError(t, err)
	return running, content
}

func TestKilledRunLeavesOnlyItsPutsInFlightInDoubt(t *testing.T) {
	running, content := startRun(t)
	require.NoError(t, running.Close())
	closedContent, err := os.ReadFile(running.file.path)
	require.NoError(t, err)
	closedContent, _, _ = bytes.Cut(closedContent, []byte("\n")) // A run that has ended needs no boot id.
	for _, content := range [][]byte{content, []byte(string(content) + `{"index":3,"att`), closedContent} {
		progress := readAfterCrash(t, content)
		require.Equal(t, map[int64]Attempt{0: {true, "token", true}, 1: {}, 3: {}}, progress.Pending)
		require.True(t, progress.IsFinished(2))
		require.False(t, progress.IsFinished(4))
		require.EqualValues(t, 7, progress.LastVersion)
	}
}

// A concurrent reader sees each state of the file that a SIGKILL could leave.
func TestKillDuringASnapshotIsNoPowerLoss(t *testing.T) {
	running, _ := startRun(t)
	done := make(chan error, 1)
	go func() {
		var err error
		for range 20 {
			err = errors.Join(err, running.file.writeSnapshot(&running.current, running.reservedCount))
		}
		done <- err
	}()
	for isDone := false; !isDone; {
		isDone = len(done) > 0
		progress := Progress{Pending: map[int64]Attempt{}}
		require.NoError(t, (&logFile{path: running.file.path}).readProgress(&progress))
		require.Equal(t, 3, len(progress.Pending))
	}
	require.NoError(t, <-done)
}

func TestPowerLossLeavesEveryReservedRecordInDoubt(t *testing.T) {
	_, content := startRun(t)
	content = bytes.Replace(content, getBootLine(), []byte(`{"boot_id":"earlier"}`+"\n"), 1)
	for length := bytes.IndexByte(content, '\n') + 1; length <= len(content); length += 7 {
		progress := readAfterCrash(t, content[:length])
		for _, index := range []int64{0, 1, 3, 3 + minReservedCount} {
			require.Equal(t, Attempt{MayHaveApplied: true}, progress.Pending[index], "length=%d, index=%d", length, index)
		}
		require.True(t, progress.IsFinished(2) || progress.Pending[2].MayHaveApplied, "length=%d", length)
	}
}

func TestEveryStartedRecordIsReservedInASnapshot(t *testing.T) {
	running := openCheckpoint(t, t.TempDir())
	for index := int64(0); index < 8*minReservedCount; index += minReservedCount / 2 {
		require.NoError(t, running.StartRecord(index))
		content, err := os.ReadFile(running.file.path)
		require.NoError(t, err)
		synced, _, _ := bytes.Cut(content, []byte("\n"))
		require.True(t, readAfterCrash(t, synced).Pending[index].MayHaveApplied, "index=%d", index)
	}
}

func TestNoPutIsPermittedOnceTheFileIsStale(t *testing.T) {
	running, _ := startRun(t)
	require.NoError(t, running.file.output.Close())
	require.ErrorContains(t, running.RecordAttempt(3, "token", false), "write the checkpoint")
}

func TestRunContinuesWithoutAWritableDirectory(t *testing.T) {
	var messages strings.Builder
	running, err := Open(Options{Directory: os.DevNull + "/cache", Name: "run", Messages: &messages})
	require.NoError(t, err)
	require.NoError(t, running.StartRecord(0))
	require.NoError(t, running.RecordAttempt(0, "token", false))
	require.Contains(t, messages.String(), "will start from the beginning")
	require.NoError(t, running.Close())
}

func TestDamagedOrLockedCheckpointIsRefused(t *testing.T) {
	running, _ := startRun(t)
	options := Options{Directory: filepath.Dir(running.file.path), Name: "run"}
	_, err := Open(options)
	require.ErrorContains(t, err, "running already")
	require.NoError(t, running.Close())
	require.NoError(t, os.Truncate(running.file.path, 10))
	_, err = Open(options)
	require.ErrorContains(t, err, "--restart")
}
