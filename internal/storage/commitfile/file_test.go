package commitfile

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestFileKeepsTheLatestPositionOfEachIntactRecord(t *testing.T) {
	directory := t.TempDir()
	openFile := func() *File {
		file, err := Open(vfs.Default, directory)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, file.Close()) })
		return file
	}
	requirePosition := func(file *File, groupID uint32, expected *wire.CommitPosition) {
		require.True(t, expected.EqualVT(file.GetPositions()[groupID]), "group_id=%d positions=%v", groupID, file.GetPositions())
	}
	earlier, later := &wire.CommitPosition{Term: 9, Index: 9, HistoryStartEpoch: 1}, &wire.CommitPosition{Term: 3, Index: 4, HistoryStartEpoch: 2}
	file := openFile()
	for _, position := range []*wire.CommitPosition{earlier, later, earlier} {
		require.NoError(t, file.SavePosition(t.Context(), 2, position))
	}
	require.NoError(t, file.SavePosition(t.Context(), 3, earlier))
	file = openFile()
	requirePosition(file, 2, later)
	requirePosition(file, 3, earlier)

	path := filepath.Join(directory, Name)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	content[5] ^= 1
	require.NoError(t, os.WriteFile(path, append(content, 1), 0o600))
	file = openFile()
	requirePosition(file, 2, nil)
	require.NoError(t, file.SavePosition(t.Context(), 2, earlier))
	file = openFile()
	requirePosition(file, 2, earlier)
	requirePosition(file, 3, earlier)
}
