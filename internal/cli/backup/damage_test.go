package backup

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cli/backup/objectstore"
	"github.com/corvane/certkv/internal/cluster/body"
)

func newRestorableFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.acceptRestores(admin.MissingList{})
	return f
}

// restoreValues restores into an empty tenant.
func (f *fixture) restoreValues(id string) (map[string]string, error) {
	restored := map[string]string{}
	f.gateway.edit(func() { f.gateway.values = restored })
	_, err := f.repository.Restore(f.t.Context(), f.cluster, RestoreOptions{BackupID: id, IsRestart: true, Part: 1, PartCount: 1})
	f.gateway.edit(func() { f.gateway.values = nil })
	return restored, err
}

func (f *fixture) damageLastByte(name string) {
	content, err := f.repository.store.Read(f.t.Context(), name)
	require.NoError(f.t, err)
	content[len(content)-1] ^= 1
	require.NoError(f.t, os.WriteFile(filepath.Join(f.directory, name), content, 0o600))
}

// badSectorStore fails the reads that include one byte of a pack.
type badSectorStore struct {
	objectstore.Store
	name   string
	offset int64
}

func (s badSectorStore) ReadRange(ctx context.Context, name string, offset int64, destination []byte) error {
	if name == s.name && offset <= s.offset && s.offset < offset+int64(len(destination)) {
		return syscall.EIO
	}
	return s.Store.ReadRange(ctx, name, offset, destination)
}

func (f *fixture) findStoredCopies(value string) (copies []badSectorStore) {
	packs, err := f.repository.store.List(f.t.Context(), packsDirectory)
	require.NoError(f.t, err)
	for _, listed := range packs {
		content, err := f.repository.store.Read(f.t.Context(), listed.Name)
		require.NoError(f.t, err)
		if offset := bytes.Index(content, []byte(value)); offset >= 0 {
			copies = append(copies, badSectorStore{f.repository.store, listed.Name, int64(offset)})
		}
	}
	return copies
}

func TestUnreadableValueCostsOnlyItsKey(t *testing.T) {
	f, values := newRestorableFixture(t), map[string]string{"a": "first", "b": "second", "c": "third"}
	id := f.createBackup(values).BackupID
	f.repository.store = f.findStoredCopies("second")[0]
	restored, err := f.restoreValues(id)
	require.ErrorContains(t, err, "with 1 failures")
	require.Equal(t, map[string]string{"a": "first", "c": "third"}, restored)

	_, err = f.repository.Verify(t.Context(), id)
	require.ErrorContains(t, err, "1 missing or damaged")
	f.createBackup(values)
	require.Equal(t, values, f.readValues(id))
}

func TestUnreadablePackBlocksNoBackupAndIsNotDeleted(t *testing.T) {
	f, values := newRestorableFixture(t), map[string]string{"key": "first"}
	id := f.createBackup(values).BackupID
	unreadable := f.findStoredCopies("first")[0]
	unreadable.offset = 0
	f.repository.store = unreadable
	_, err := f.repository.Prune(t.Context(), 2)
	require.ErrorContains(t, err, "nothing was deleted")

	f.createBackup(values)
	_, err = f.repository.Prune(t.Context(), 2)
	require.NoError(t, err)
	require.FileExists(t, filepath.Join(f.directory, unreadable.name))
	restored, err := f.restoreValues(id)
	require.NoError(t, err)
	require.Equal(t, values, restored)
}

func TestRestoreReadsTheIntactDuplicate(t *testing.T) {
	for damagedIndex := range 2 {
		f, values := newRestorableFixture(t), map[string]string{"key": "first"}
		f.createBackup(values)
		duplicate := f.repository.newUploader(t.Context())
		require.NoError(t, errors.Join(duplicate.addBody(body.Sum([]byte("first")), []byte("first")), duplicate.finish()))
		f.damageLastByte(f.findStoredCopies("first")[damagedIndex].name)
		restored, err := f.restoreValues("")
		require.NoError(t, err)
		require.Equal(t, values, restored)
	}
}

func TestDamagedRetirementBlocksNoRestoreOrBackup(t *testing.T) {
	f, values := newRestorableFixture(t), map[string]string{"key": "first"}
	f.createBackup(values)
	retiredName := f.findStoredCopies("first")[0].name
	retirement, err := f.repository.retirePacks(t.Context(), []string{retiredName})
	require.NoError(t, err)
	f.damageLastByte(retirement)
	restored, err := f.restoreValues("")
	require.NoError(t, err)
	require.Equal(t, values, restored)

	id := f.createBackup(values).BackupID
	require.NoError(t, f.repository.store.Delete(t.Context(), retiredName)) // as a paused prune would
	require.Equal(t, values, f.readValues(id))
}

func TestPruneReplacesAllPacksAndDeletesADamagedRetirement(t *testing.T) {
	f, values := newFixture(t), map[string]string{"key": "first"}
	id := f.createBackup(values).BackupID
	retiredName := f.findStoredCopies("first")[0].name
	retirement, err := f.repository.retirePacks(t.Context(), []string{retiredName})
	require.NoError(t, err)
	f.damageLastByte(retirement)
	_, err = f.repository.Prune(t.Context(), 1)
	require.NoError(t, err)
	require.NoFileExists(t, filepath.Join(f.directory, retirement))
	require.NoFileExists(t, filepath.Join(f.directory, retiredName)) // A paused prune may still delete it.
	require.Equal(t, values, f.readValues(id))
}

func TestDamagedBackupBlocksNoOther(t *testing.T) {
	for _, nameFormat := range []string{"backups/ID", "data/ID/manifest-1"} {
		f, values := newRestorableFixture(t), map[string]string{"key": "newer"}
		olderID := f.createBackup(map[string]string{"key": "older"}).BackupID
		f.createBackup(values)
		f.damageLastByte(strings.Replace(nameFormat, "ID", olderID, 1))
		restored, err := f.restoreValues("")
		require.NoError(t, err)
		require.Equal(t, values, restored)

		_, err = f.repository.Prune(t.Context(), 2)
		require.ErrorContains(t, err, "nothing was deleted")
		summary, err := f.repository.Prune(t.Context(), 1)
		require.NoError(t, err)
		require.Equal(t, []string{olderID}, summary.DeletedBackupIDs)
	}
}

func TestNewestBackupIsRestoredAsFarAsItIsIntact(t *testing.T) {
	f := newRestorableFixture(t)
	f.createBackup(map[string]string{"older": "0"})
	f.gateway.edit(func() { f.gateway.values = map[string]string{"a": "1", "b": "2", "c": "3", "d": "4", "e": "5"} })
	newest, err := f.repository.Start(t.Context(), f.cluster, 2)
	require.NoError(t, err)
	_, err = f.repository.Run(t.Context(), f.cluster, newest.ID, 1)
	require.NoError(t, err)
	secondPart, err := f.repository.Run(t.Context(), f.cluster, newest.ID, 2)
	require.NoError(t, err)
	require.Positive(t, secondPart.KeyCount)

	for index, name := range []string{newest.getRecordName(), newest.getManifestName(1)} {
		f.damageLastByte(name)
		restored, err := f.restoreValues("")
		require.ErrorContains(t, err, "the restore is incomplete")
		require.Len(t, restored, []int{5, int(secondPart.KeyCount)}[index])
		require.NotContains(t, restored, "older")
		_, err = f.repository.Prune(t.Context(), 1)
		require.ErrorContains(t, err, "nothing was deleted")
	}
}

func TestVerificationOutlastsAPrune(t *testing.T) {
	t.Parallel()
	for operationIndex, wasInterrupted := 0, true; wasInterrupted; operationIndex++ {
		f := newFixture(t)
		f.createBackup(map[string]string{"kept": "1", "deleted": strings.Repeat("x", 1000)})
		f.createBackup(map[string]string{"kept": "1"})
		wasInterrupted = false
		store := &interruptedStore{Store: f.repository.store, remainingCount: operationIndex, interrupt: func() error {
			wasInterrupted = true
			_, err := f.repository.Prune(t.Context(), 1)
			return err
		}}
		_, err := (&Repository{store, f.repository.options}).Verify(t.Context(), "")
		require.NoError(t, err, "operation %d", operationIndex)
	}
}
