package backup

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnwritableScratchDirectoryFailsWrites(t *testing.T) {
	scratch, err := openScratchDatabase(t.TempDir())
	require.NoError(t, err)
	defer scratch.close()
	batch := scratch.database.NewBatch()
	require.NoError(t, batch.Set([]byte("key"), nil, nil))
	require.NoError(t, scratch.commitBatch(batch))
	require.NoError(t, os.RemoveAll(scratch.directory))
	require.ErrorContains(t, scratch.flushMemtable(), "--scratch-dir")
	require.ErrorContains(t, scratch.commitBatch(scratch.database.NewBatch()), "--scratch-dir")
}
