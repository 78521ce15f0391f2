package backup

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/internal/cli/backup/objectstore"
	"github.com/corvane/certkv/internal/cluster/body"
)

func TestEachValueIsFetchedOnce(t *testing.T) {
	f := newFixture(t)
	first := map[string]string{"a": "same", "b": "same", "empty": ""}
	second := map[string]string{"a": "new", "c": "same", "empty": ""}
	firstID, secondID := f.createBackup(first).BackupID, f.createBackup(second).BackupID
	require.Equal(t, 3, f.gateway.getCount)
	require.Equal(t, first, f.readValues(firstID))
	require.Equal(t, second, f.readValues(secondID))
}

func TestKeysThatChangeAfterTheListing(t *testing.T) {
	f := newFixture(t)
	expected := map[string]string{"a": "overwritten", "b": "first", "d": "second"}
	f.gateway.valuesAfterListing = expected
	summary := f.createBackup(map[string]string{"a": "first", "b": "first", "c": "second", "d": "second"})
	require.Equal(t, expected, f.readValues(summary.BackupID))
}

func TestUnavailableValueLeavesTheBackupResumable(t *testing.T) {
	f, values := newFixture(t), map[string]string{"a": "1", "b": "2", "c": "3"}
	f.gateway.refusals = map[string]client.Error{"c": {StatusCode: http.StatusServiceUnavailable, Code: "body_unavailable"}}
	_, err := f.tryBackup(f.repository, values)
	require.ErrorContains(t, err, `get key "c"`)
	_, err = f.repository.Verify(t.Context(), "")
	require.ErrorContains(t, err, "no complete backup")
	_, err = f.repository.Prune(t.Context(), 1)
	require.ErrorIs(t, err, ErrBusy)

	ids, err := f.repository.listIDs(t.Context())
	require.NoError(t, err)
	f.gateway.edit(func() { f.gateway.refusals, f.gateway.clusterID = nil, "second" })
	_, err = f.repository.Run(t.Context(), f.cluster, ids[0], 1)
	require.ErrorContains(t, err, "belong to cluster second")
	f.gateway.edit(func() { f.gateway.clusterID = "first" })
	summary, err := f.repository.Run(t.Context(), f.cluster, ids[0], 1)
	require.NoError(t, err)
	require.Equal(t, Summary{BackupID: ids[0], KeyCount: 3, ValueCount: 1, ValueBytes: 1}, *summary)
	require.Equal(t, values, f.readValues(ids[0]))
}

func TestTenantDeletedDuringTheBackupIsNotRestoredInPart(t *testing.T) {
	f := newFixture(t)
	f.gateway.refusals = map[string]client.Error{"b": {StatusCode: http.StatusUnauthorized, Code: codeTenantDeleted}}
	f.createBackup(map[string]string{"a": "1", "b": "2"})
	_, err := f.repository.Restore(t.Context(), f.cluster, RestoreOptions{Tenant: "shop", Part: 1, PartCount: 1})
	require.ErrorContains(t, err, `has no tenant "shop"`)
}

func TestDamagedPackIsFoundAndRepairedByTheNextBackup(t *testing.T) {
	for name, damage := range map[string]func([]byte) []byte{
		"body":       func(content []byte) []byte { content[len(content)-1] ^= 1; return content },
		"hash":       func(content []byte) []byte { content[0] ^= 1; return content },
		"size":       func(content []byte) []byte { content[tableEntryBytes-1] ^= 0x80; return content },
		"truncation": func(content []byte) []byte { return content[:len(content)-1] },
		"empty file": func([]byte) []byte { return nil },
	} {
		for kind, pattern := range map[string]string{"values": "packs/*/*-2", "heads": "packs/*/*-1"} {
			t.Run(kind+"/"+name, func(t *testing.T) {
				f, values := newFixture(t), map[string]string{"a": "first", "b": "second"}
				id := f.createBackup(values).BackupID
				paths, err := filepath.Glob(filepath.Join(f.directory, pattern))
				require.NoError(t, err)
				content, err := os.ReadFile(paths[0])
				require.NoError(t, err)
				require.NoError(t, os.WriteFile(paths[0], damage(content), 0o600))
				_, err = f.repository.Verify(t.Context(), id)
				require.ErrorContains(t, err, "missing or damaged")
				_, err = f.repository.Prune(t.Context(), 2)
				require.ErrorContains(t, err, "nothing was deleted")

				f.createBackup(values)
				_, err = f.repository.Prune(t.Context(), 2)
				require.NoError(t, err)
				require.NoFileExists(t, paths[0])
				require.Equal(t, values, f.readValues(id))
			})
		}
	}
}

func TestPruneKeepsTheIntactDuplicateOfADamagedBody(t *testing.T) {
	for damagedIndex := range 2 {
		f, values := newFixture(t), map[string]string{"key": "value"}
		id := f.createBackup(values).BackupID
		duplicate := f.repository.newUploader(t.Context())
		require.NoError(t, errors.Join(duplicate.addBody(body.Sum([]byte("value")), []byte("value")), duplicate.finish()))
		paths, err := filepath.Glob(filepath.Join(f.directory, "packs/*/*"))
		require.NoError(t, err)
		paths = slices.DeleteFunc(paths, func(path string) bool { // One pack has the key list.
			content, err := os.ReadFile(path)
			return err == nil && !bytes.HasSuffix(content, []byte("value"))
		})
		require.Len(t, paths, 2)
		content, err := os.ReadFile(paths[damagedIndex])
		require.NoError(t, err)
		content[len(content)-1] ^= 1
		require.NoError(t, os.WriteFile(paths[damagedIndex], content, 0o600))

		_, _ = f.repository.Prune(t.Context(), 1) // It is refused if it chose the damaged copy.
		_, err = f.repository.Prune(t.Context(), 1)
		require.NoError(t, err)
		require.Equal(t, values, f.readValues(id))
		require.NoFileExists(t, paths[damagedIndex])
	}
}

func TestPruneKeepsTheBackupsOfEachCluster(t *testing.T) {
	f := newFixture(t)
	expired := f.createBackup(map[string]string{"a": strings.Repeat("x", 10000), "b": "kept"})
	kept := f.createBackup(map[string]string{"b": "kept"})
	f.gateway.edit(func() { f.gateway.clusterID = "second" })
	f.createBackup(nil)
	summary, err := f.repository.Prune(t.Context(), 1)
	require.NoError(t, err)
	require.Equal(t, []string{expired.BackupID}, summary.DeletedBackupIDs)
	require.Greater(t, summary.FreedBytes, int64(10000))
	require.Equal(t, map[string]string{"b": "kept"}, f.readValues(kept.BackupID))
	_, err = f.repository.Verify(t.Context(), "")
	require.ErrorContains(t, err, "several clusters")
}

type unconditionalStore struct{ objectstore.Store }

func (unconditionalStore) Create(context.Context, string, ...[]byte) error { return nil }

func TestUnsafeLocationsAreRefused(t *testing.T) {
	store, err := objectstore.Open(t.TempDir())
	require.NoError(t, err)
	_, err = OpenOrInitialize(t.Context(), unconditionalStore{store}, Options{})
	require.ErrorContains(t, err, "conditional writes")
	require.NoError(t, store.Create(t.Context(), "data/storage-1/segment"))
	_, err = OpenOrInitialize(t.Context(), store, Options{})
	require.ErrorContains(t, err, "expected a repository or an empty location")
}
