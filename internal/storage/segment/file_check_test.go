package segment

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// openFilledStore returns a store on the real filesystem that has open descriptors of its segments.
func openFilledStore(t *testing.T) (*Store, Options, []Body) {
	options, bodies := makeOptions(vfs.Default), makeMixedBodies()
	options.Directory = filepath.Join(t.TempDir(), "data")
	store := openStore(t, options)
	t.Cleanup(func() { _ = store.Close() })
	require.NoError(t, store.Put(bodies))
	requireBodies(t, store, bodies)
	scrubStore(t, store)
	return store, options, bodies
}

func replaceWithCopy(path string) error {
	if err := vfs.Copy(vfs.Default, path, path+".copy"); err != nil {
		return err
	}
	return os.Rename(path+".copy", path)
}

func TestChangedDirectoryAcceptsNoBody(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(directory string) error{
		"removed": os.RemoveAll,
		"replaced": func(directory string) error {
			require.NoError(t, os.Rename(directory, directory+".old"))
			return os.CopyFS(directory, os.DirFS(directory+".old"))
		},
	} {
		for _, size := range []int{100, testLargeBodyBytes} {
			store, options, _ := openFilledStore(t)
			require.NoError(t, change(options.Directory))
			require.ErrorIs(t, store.Put([]Body{makeBody(99, size)}), ErrDirectoryChanged, "%s, size %d", name, size)
		}
	}
}

func TestIdleStoreDetectsChangedLockAndMarker(t *testing.T) {
	t.Parallel()
	for _, name := range []string{lockName, markerName} {
		for _, change := range []func(string) error{os.Remove, replaceWithCopy} {
			store, _, _ := openFilledStore(t)
			require.NoError(t, change(store.getPath(name)))
			require.ErrorIs(t, store.Stats().Failure, ErrDirectoryChanged)
		}
	}
}

var dataFileChanges = map[string]func(path string) error{
	"removed": os.Remove, "replaced": replaceWithCopy, "truncated": func(path string) error { return os.Truncate(path, 100) },
}

func TestPutAfterChangeOfDataFilesIsDurable(t *testing.T) {
	t.Parallel()
	for name, change := range dataFileChanges {
		t.Run(name, func(t *testing.T) {
			store, options, bodies := openFilledStore(t)
			for _, path := range listDataFiles(t, options) {
				require.NoError(t, change(path))
			}
			bodies = append(bodies, makeBody(99, 100))
			require.NoError(t, store.Put(bodies))
			closeStore(t, store)
			store = openStore(t, options)
			defer closeStore(t, store)
			requireBodies(t, store, bodies)
		})
	}
}

func TestOnlyIntactCopiesCountAfterChangeOfDataFiles(t *testing.T) {
	t.Parallel()
	for name, change := range dataFileChanges {
		t.Run(name, func(t *testing.T) {
			store, options, bodies := openFilledStore(t)
			for _, path := range listDataFiles(t, options) {
				require.NoError(t, change(path))
			}
			require.Equal(t, 3, store.CheckFiles())
			require.Equal(t, name == "replaced", countCopies(store, bodies) > 0, "copies count before compaction")
			for range 2 {
				require.NoError(t, store.Compact(nil))
			}
			if name == "replaced" {
				requireBodies(t, store, bodies)
			} else {
				require.Zero(t, countCopies(store, bodies))
			}
		})
	}
}

// countingFS counts the stat calls for large files.
type countingFS struct {
	vfs.FS
	statCount int
}

func (f *countingFS) Stat(name string) (vfs.FileInfo, error) {
	if strings.HasSuffix(name, largeSuffix) {
		f.statCount++
	}
	return f.FS.Stat(name)
}

const testUnwatchedCount, testWatchedCount = 4, 20

// openWatchedStore returns a store that has more files than one check takes, and has checked all of them.
func openWatchedStore(t *testing.T) (*Store, *countingFS, []Body) {
	filesystem := &countingFS{FS: vfs.Default}
	options, bodies := makeOptions(filesystem), makeBodies(0, testWatchedCount, testLargeBodyBytes)
	options.Directory = t.TempDir()
	store := openStore(t, options)
	t.Cleanup(func() { closeStore(t, store) })
	store.fileSelection.maxUnwatchedCount = testUnwatchedCount
	require.NoError(t, store.Put(bodies))
	filesystem.statCount = 0
	store.CheckFiles()
	require.Equal(t, testWatchedCount, filesystem.statCount, "a file may have changed before the start")
	store.CheckFiles()
	return store, filesystem, bodies
}

func TestCheckOfManyFilesIsBoundedAndFindsEveryChange(t *testing.T) {
	t.Parallel()
	store, filesystem, bodies := openWatchedStore(t)
	filesystem.statCount = 0
	for range 3 {
		store.CheckFiles()
	}
	require.Equal(t, 3*testUnwatchedCount/cycleStepDivisor, filesystem.statCount)

	bodies = append(bodies, makeBody(99, 200))
	require.NoError(t, store.Put(bodies[testWatchedCount:]))
	store.CheckFiles()
	require.Equal(t, len(bodies), countCopies(store, bodies))
	for index, value := range bodies {
		path, _, _ := locateBody(t, store, value)
		require.NoError(t, dataFileChanges[[]string{"truncated", "removed"}[index%2]](path))
	}
	store.Stats()
	store.CheckFiles()
	require.Zero(t, countCopies(store, bodies))
}

func TestCheckOfManyFilesFindsChangesAfterLostEvents(t *testing.T) {
	t.Parallel()
	store, _, bodies := openWatchedStore(t)
	setting, err := os.ReadFile("/proc/sys/fs/inotify/max_queued_events")
	require.NoError(t, err)
	maxEventCount, err := strconv.Atoi(strings.TrimSpace(string(setting)))
	require.NoError(t, err)
	names := []string{store.getPath("first"), store.getPath("second")}
	require.NoError(t, os.WriteFile(names[0], nil, 0o600))
	for index := range maxEventCount/2 + 1 {
		require.NoError(t, os.Rename(names[index%2], names[1-index%2]))
	}
	for _, value := range bodies {
		path, _, _ := locateBody(t, store, value)
		require.NoError(t, dataFileChanges["truncated"](path))
	}
	store.CheckFiles()
	require.Zero(t, countCopies(store, bodies))
}

func TestCycleOfChecksFindsChangesThroughHardLinks(t *testing.T) {
	t.Parallel()
	store, _, bodies := openWatchedStore(t)
	for _, value := range bodies {
		path, _, _ := locateBody(t, store, value)
		link := filepath.Join(t.TempDir(), "link")
		require.NoError(t, errors.Join(os.Link(path, link), dataFileChanges["truncated"](link)))
	}
	for range testWatchedCount * cycleStepDivisor / testUnwatchedCount {
		store.CheckFiles()
	}
	require.Zero(t, countCopies(store, bodies))
}

func TestDamagedMarkerIsRewrittenOnlyForItsNode(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(path string) error{
		"removed":   os.Remove,
		"truncated": func(path string) error { return os.Truncate(path, 0) },
		"zeroed":    func(path string) error { return os.WriteFile(path, make([]byte, 2*identitySize), 0o600) },
	} {
		t.Run(name, func(t *testing.T) {
			store, options, bodies := openFilledStore(t)
			closeStore(t, store)
			path := store.getPath(markerName)
			expected := readFile(t, options.FS, path)
			require.NoError(t, change(path))
			foreign := options
			foreign.NodeID++
			_, err := Open(foreign)
			require.ErrorIs(t, err, ErrWrongDirectory)

			store = openStore(t, options)
			defer closeStore(t, store)
			requireBodies(t, store, bodies)
			require.Equal(t, expected, readFile(t, options.FS, path))
		})
	}
}
