package backup

import (
	"crypto/rand"
	"errors"
	"path"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cli/backup/objectstore"
)

// startSupersededBackup returns the id of an unfinished backup that is older than a complete one.
func (f *fixture) startSupersededBackup(values map[string]string) string {
	started, err := f.repository.Start(f.t.Context(), f.cluster, 1)
	require.NoError(f.t, err)
	f.createBackup(values)
	return started.ID
}

func TestPruneKeepsABackupThatFinishesMeanwhile(t *testing.T) {
	t.Parallel()
	for operationIndex, wasInterrupted := 0, true; wasInterrupted; operationIndex++ {
		f, values := newFixture(t), map[string]string{"key": "value"}
		id, hasSucceeded := f.startSupersededBackup(values), false
		wasInterrupted = false
		store := &interruptedStore{Store: f.repository.store, remainingCount: operationIndex, interrupt: func() error {
			_, err := f.repository.Run(t.Context(), f.cluster, id, 1)
			wasInterrupted, hasSucceeded = true, err == nil
			return nil
		}}
		_, err := (&Repository{store, f.repository.options}).Prune(t.Context(), 14)
		if hasSucceeded {
			require.Equal(t, values, f.readValues(id), "operation %d", operationIndex)
		} else {
			require.NoError(t, err, "operation %d", operationIndex)
		}
	}
}

func TestCrashedPruneLeavesNoUnfinishedBackupComplete(t *testing.T) {
	t.Parallel()
	for operationIndex, hasCrashed := 0, true; hasCrashed; operationIndex++ {
		f, values := newFixture(t), map[string]string{"key": "value"}
		id := f.startSupersededBackup(values)
		store := &interruptedStore{Store: f.repository.store, remainingCount: operationIndex, interrupt: func() error { return errors.New("crash") }}
		_, err := (&Repository{store, f.repository.options}).Prune(t.Context(), 14)
		hasCrashed = err != nil
		f.requireBackupsAmong(values)
		_, err = f.repository.Prune(t.Context(), 14)
		require.NoError(t, err)
		remaining, err := f.repository.store.List(t.Context(), dataDirectory+"/"+id)
		require.NoError(t, err)
		require.Empty(t, remaining)
	}
}

func TestPruneKeepsANestedRepository(t *testing.T) {
	for _, directory := range []string{backupsDirectory, dataDirectory, packsDirectory, retirementsDirectory, objectstore.TemporaryDirectory} {
		outer, inner, values := newFixture(t), newFixture(t), map[string]string{"key": "inner"}
		outer.createBackup(map[string]string{"key": "outer"})
		store, err := objectstore.OpenOrCreate(filepath.Join(outer.directory, directory))
		require.NoError(t, err)
		inner.repository, err = OpenOrInitialize(t.Context(), store, inner.repository.options)
		require.NoError(t, err)
		inner.createBackup(values)
		_, err = outer.repository.Prune(t.Context(), 1)
		require.NoError(t, err)
		require.Equal(t, values, inner.readValues(""), directory)
	}
}

func TestInitializationIgnoresOnlyItsOwnTemporaryFile(t *testing.T) {
	for name, isAccepted := range map[string]bool{rand.Text(): true, "notes.txt": false} {
		store, err := objectstore.Open(t.TempDir())
		require.NoError(t, err)
		require.NoError(t, store.Create(t.Context(), path.Join(objectstore.TemporaryDirectory, name)))
		_, err = OpenOrInitialize(t.Context(), store, Options{})
		require.Equal(t, isAccepted, err == nil, "name %q: %v", name, err)
	}
}
