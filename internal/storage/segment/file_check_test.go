package segment

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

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

// countingFS counts the stat calls for large files, and the listings.
type countingFS struct {
	vfs.FS
	statCount, listCount int
}

func (f *countingFS) Stat(name string) (vfs.FileInfo, error) {
	if strings.HasSuffix(name, largeSuffix) {
		f.statCount++
	}
	return f.FS.Stat(name)
}

func (f *countingFS) List(directory string) ([]string, error) {
	f.listCount++
	return f.FS.List(directory)
}

func TestCheckOfManyLargeFilesIsBoundedAndFindsEveryChange(t *testing.T) {
	t.Parallel()
	const limit, fileCount = 4, 20
	filesystem := &countingFS{FS: vfs.Default}
	options, bodies := makeOptions(filesystem), makeBodies(0, fileCount, testLargeBodyBytes)
	options.Directory = t.TempDir()
	store := openStore(t, options)
	defer closeStore(t, store)
	store.largeChecks.maxStatCount = limit
	require.NoError(t, store.Put(bodies))
	store.CheckFiles()
	lastHour := time.Now().Add(-time.Hour)
	require.NoError(t, os.Chtimes(options.Directory, lastHour, lastHour))
	filesystem.statCount, filesystem.listCount = 0, 0
	for range 3 {
		store.CheckFiles()
	}
	require.Equal(t, []int{3 * limit, 1}, []int{filesystem.statCount, filesystem.listCount})

	for index, value := range bodies {
		change := []string{"removed", "truncated"}[index%2]
		path, _, _ := locateBody(t, store, value)
		require.NoError(t, dataFileChanges[change](path))
	}
	store.CheckFiles()
	removed, _ := splitBodies(bodies, 2)
	require.Zero(t, countCopies(store, removed), "one check finds every removal")
	for range fileCount / limit {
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
