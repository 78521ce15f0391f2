package segment

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
)

// putLargeFile returns a store with one body that has its own file, and the path and content of that file.
func putLargeFile(t *testing.T) (store *Store, value Body, stored entry, path string, content []byte) {
	t.Helper()
	store, value = openStore(t, Options{Directory: t.TempDir(), LargeBodyBytes: body.ChunkSize}), makeBody(1, 5*body.ChunkSize+1)
	t.Cleanup(func() { closeStore(t, store) })
	require.NoError(t, store.Put([]Body{value}))
	stored, err := store.findCopy(value.StorageID)
	require.NoError(t, err)
	path = store.getPath(formatLargeName(stored))
	content, err = os.ReadFile(path)
	require.NoError(t, err)
	require.EqualValues(t, len(content), store.Stats().DiskBytes)
	return store, value, stored, path, content
}

func TestMissingOrDamagedTreeIsRecomputedAndCostsNoCopy(t *testing.T) {
	store, value, stored, path, intact := putLargeFile(t)
	start, end := stored.getTreeExtent()
	require.NoError(t, body.Tree(intact[start:end]).Verify(value.StorageID.GetExpectedHash(), len(value.Data)))
	variants := [][]byte{intact[:start], intact[:end-1]} // The first is the layout of format 1.
	for offset := start; offset < end; offset += body.StorageIDSize {
		damaged := bytes.Clone(intact)
		damaged[offset] ^= 1
		variants = append(variants, damaged)
	}
	for name, repair := range map[string]func(){
		"read": func() {
			chunks, err := store.ReadChunks(value.StorageID, body.Range{Start: 5 * body.ChunkSize, End: len(value.Data)}, true)
			require.NoError(t, err)
			require.Equal(t, value.Data[5*body.ChunkSize:], chunks.Data)
			require.Equal(t, body.Tree(intact[start:end]), chunks.Tree)
		},
		"scrub": func() { require.NoError(t, store.Scrub(0, func(ScrubResult) error { return nil })) },
	} {
		for index, variant := range variants {
			require.NoError(t, os.WriteFile(path, variant, 0o600))
			repair()
			repaired, err := os.ReadFile(path)
			require.NoError(t, err)
			require.True(t, bytes.Equal(intact, repaired), "variant %d after a %s", index, name)
			require.Zero(t, store.Stats().CorruptCount)
		}
	}
}

func TestRepairOfATreeDoesNotRecreateADeletedFile(t *testing.T) {
	store, value, stored, path, _ := putLargeFile(t)
	deleteBodies(t, store, []Body{value})
	store.repairTree(stored, value.getTree())
	require.NoFileExists(t, path)
}

func TestRangeBeyondATruncatedFileDropsTheCopy(t *testing.T) {
	store, value, _, path, _ := putLargeFile(t)
	_, err := store.ReadChunks(value.StorageID, body.Range{End: len(value.Data) + 1}, false)
	require.ErrorIs(t, err, ErrNotFound)
	require.NoError(t, os.Truncate(path, body.ChunkSize))
	_, err = store.ReadChunks(value.StorageID, body.Range{End: 2 * body.ChunkSize}, false)
	require.ErrorIs(t, err, body.ErrCorrupt)
	require.False(t, store.Has(value.StorageID))
}
