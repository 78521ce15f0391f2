package segment

import (
	"bytes"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func isOnDisk(t *testing.T, options Options, value Body) bool {
	return slices.ContainsFunc(listDataFiles(t, options), func(path string) bool { return bytes.Contains(readFile(t, options.FS, path), value.Data) })
}

func TestEraseRemovesWhatCompactionLeaves(t *testing.T) {
	t.Parallel()
	options := makeOptions(vfs.NewMem())
	options.SegmentBytes = 256 << 10
	store := openStore(t, options)
	bodies := makeBodies(0, 1000, 1000)
	requireNoError(t, store.Put(bodies))
	deleted := []Body{bodies[0], bodies[len(bodies)-1], bodies[1]} // The second is in the active segment.
	deleteBodies(t, store, deleted[:2])
	requireNoError(t, store.Compact(nil))
	require.True(t, isOnDisk(t, options, deleted[0]) && isOnDisk(t, options, deleted[1]))

	requireNoError(t, store.Erase(nil))
	require.False(t, isOnDisk(t, options, deleted[0]) || isOnDisk(t, options, deleted[1]))
	paths := listDataFiles(t, options)
	requireNoError(t, store.Erase(nil))
	require.ElementsMatch(t, paths, listDataFiles(t, options), "a pass without deletions rewrites nothing")

	deleteBodies(t, store, deleted[2:])
	requireNoError(t, store.Erase(nil))
	require.False(t, isOnDisk(t, options, deleted[2]))
	closeStore(t, store)
	store = openStore(t, options)
	requireBodies(t, store, bodies[2:len(bodies)-1])
	requireConsistent(t, store)
	closeStore(t, store)
}
