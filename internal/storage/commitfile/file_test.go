package commitfile

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
)

func savePosition(t *testing.T, file *File, groupID uint32, position, verified *wire.CommitPosition) *wire.CommitPosition {
	unverified, err := file.SavePosition(t.Context(), groupID, position, verified)
	require.NoError(t, err)
	return unverified
}

func TestPositionOfAnotherTermIsReplacedOnlyAfterItsVerification(t *testing.T) {
	file, err := Open(vfs.Default, t.TempDir())
	require.NoError(t, err)
	defer file.Close()
	first, lost, restored := &wire.CommitPosition{Term: 3, Index: 8}, &wire.CommitPosition{Term: 3, Index: 9}, &wire.CommitPosition{Term: 4, Index: 7}
	require.Nil(t, savePosition(t, file, 2, first, nil))
	require.Nil(t, savePosition(t, file, 2, lost, nil))
	for _, verified := range []*wire.CommitPosition{nil, first} {
		require.True(t, lost.EqualVT(savePosition(t, file, 2, restored, verified)))
		require.True(t, lost.EqualVT(file.GetPositions()[2]))
	}
	require.Nil(t, savePosition(t, file, 2, restored, lost))
	require.True(t, restored.EqualVT(file.GetPositions()[2]))
}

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
		savePosition(t, file, 2, position, nil)
	}
	savePosition(t, file, 3, earlier, nil)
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
	savePosition(t, file, 2, earlier, nil)
	file = openFile()
	requirePosition(file, 2, earlier)
	requirePosition(file, 3, earlier)
}
