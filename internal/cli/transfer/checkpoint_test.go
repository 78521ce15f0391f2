package transfer

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCheckpointOfAKilledImportHasEveryFinishedPut(t *testing.T) {
	options := ImportOptions{Options: newOptions("-"), CheckpointDirectory: t.TempDir()}
	synctest.Test(t, func(t *testing.T) {
		running := openCheckpoint(options, nil)
		defer running.closeFile()
		for version := uint64(1); version <= 10; version++ {
			running.advance(recordResult{version: version, pair: &pair{key: "key"}})
			reopened := openCheckpoint(options, nil)
			require.EqualValues(t, version, reopened.FinishedCount)
			require.Equal(t, version, reopened.LastVersion)
			time.Sleep(checkpointInterval / 4)
		}
		status, err := os.Stat(running.path)
		require.NoError(t, err)
		require.NoError(t, os.Truncate(running.path, status.Size()-5))
		require.EqualValues(t, 9, openCheckpoint(options, nil).FinishedCount)
	})
}
