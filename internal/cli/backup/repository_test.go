package backup

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cli/backup/objectstore"
)

// An unmount also makes the path name another directory.
func TestReplacedDirectoryReceivesNoObject(t *testing.T) {
	f, values := newFixture(t), map[string]string{"a": "1"}
	require.NoError(t, os.Rename(f.directory, filepath.Join(t.TempDir(), "moved")))
	require.NoError(t, os.Mkdir(f.directory, 0o700))
	require.Equal(t, values, f.readValues(f.createBackup(values).BackupID))
	entries, err := os.ReadDir(f.directory)
	require.NoError(t, err)
	require.Empty(t, entries)
}

// lossyStore calls losePack after it has created a pack.
type lossyStore struct {
	objectstore.Store
	losePack func(createdName string) error
}

func (s lossyStore) Create(ctx context.Context, name string, pieces ...[]byte) error {
	if err := s.Store.Create(ctx, name, pieces...); err != nil || !strings.HasPrefix(name, packsDirectory) {
		return err
	}
	return s.losePack(name)
}

func TestPackLostDuringTheRunLeavesTheBackupResumable(t *testing.T) {
	for name, losePack := range map[string]func(createdPath, earlierPath string) error{
		"new pack deleted":       func(createdPath, _ string) error { return os.Remove(createdPath) },
		"new pack truncated":     func(createdPath, _ string) error { return os.Truncate(createdPath, 1) },
		"earlier pack truncated": func(_, earlierPath string) error { return os.Truncate(earlierPath, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			f, values := newFixture(t), map[string]string{"a": "1", "b": "2"}
			f.createBackup(map[string]string{"a": "1"})
			earlier, err := f.repository.store.List(t.Context(), packsDirectory)
			require.NoError(t, err)
			_, err = f.tryBackup(&Repository{lossyStore{f.repository.store, func(createdName string) error {
				return losePack(filepath.Join(f.directory, createdName), filepath.Join(f.directory, earlier[0].Name))
			}}, f.repository.options}, values)
			require.ErrorContains(t, err, "deleted or truncated during the run")

			ids, err := f.repository.listIDs(t.Context())
			require.NoError(t, err)
			_, err = f.repository.Run(t.Context(), f.cluster, ids[1], 1)
			require.NoError(t, err)
			require.Equal(t, values, f.readValues(ids[1]))
		})
	}
}

func TestFilesOfOtherProgramsAreNoBackups(t *testing.T) {
	f, values := newFixture(t), map[string]string{"a": "1"}
	for _, directory := range []string{backupsDirectory, retirementsDirectory, packsDirectory, dataDirectory} {
		for _, name := range []string{".DS_Store", "Thumbs.db"} {
			require.NoError(t, f.repository.store.Create(t.Context(), directory+"/"+name, []byte("other")))
		}
	}
	f.createBackup(values)
	_, err := f.repository.Prune(t.Context(), 1)
	require.NoError(t, err)
	require.Equal(t, values, f.readValues(""))
}

func TestOnlyInitializationCreatesTheDirectory(t *testing.T) {
	location := filepath.Join(t.TempDir(), "new", "repository")
	_, err := objectstore.Open(location)
	require.ErrorContains(t, err, "no backup repository")
	require.NoDirExists(t, location)
	store, err := objectstore.OpenOrCreate(location)
	require.NoError(t, err)
	_, err = OpenOrInitialize(t.Context(), store, Options{Messages: io.Discard})
	require.NoError(t, err)
	require.FileExists(t, filepath.Join(location, formatName))
}

func TestRestoreInPartsRequiresAnID(t *testing.T) {
	f := newFixture(t)
	f.createBackup(map[string]string{"a": "1"})
	_, err := f.repository.Restore(t.Context(), f.cluster, RestoreOptions{Part: 1, PartCount: 2})
	require.ErrorContains(t, err, "requires the backup's id")
}

func TestOverlappingPruneIsNotReportedAsDamage(t *testing.T) {
	for operationCount, isInterrupted := 0, true; isInterrupted; operationCount++ {
		f := newFixture(t)
		f.createBackup(map[string]string{"kept": "1", "deleted": strings.Repeat("x", 1000)})
		f.createBackup(map[string]string{"kept": "1"})
		isInterrupted = false
		store := &interruptedStore{Store: f.repository.store, remainingCount: operationCount, interrupt: func() error {
			isInterrupted = true
			_, err := f.repository.Prune(t.Context(), 1)
			return err
		}}
		if _, err := (&Repository{store, f.repository.options}).Prune(t.Context(), 1); err != nil {
			require.NotContains(t, err.Error(), "damaged", "operation %d", operationCount)
		}
	}
}
