package backup

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestoreOmitsNoValueAfterADamagedSize(t *testing.T) {
	f, values := newRestorableFixture(t), map[string]string{"a": "first", "b": "", "c": "third"}
	id := f.createBackup(values).BackupID
	paths, err := filepath.Glob(filepath.Join(f.directory, "packs/*/*-3"))
	require.NoError(t, err)
	content, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	for entryIndex := range int64(len(values)) {
		for _, byteIndex := range []int64{-1, 0, 3} { // -1 is in the hash.
			offset := entryIndex*tableEntryBytes + hashBytes + byteIndex
			content[offset] ^= 1
			require.NoError(t, os.WriteFile(paths[0], content, 0o600))
			content[offset] ^= 1
			restored, err := f.restoreValues(id)
			require.NoError(t, err, "offset %d", offset)
			require.Equal(t, values, restored)
		}
	}
}

func TestRestoreOmitsOnlyTheValuesOfDamagedEntries(t *testing.T) {
	const valueCount, damagedCount = 20, 3
	f, values := newRestorableFixture(t), map[string]string{}
	for index := range valueCount {
		values[fmt.Sprint(index)] = strings.Repeat("v", index+1)
	}
	id := f.createBackup(values).BackupID
	paths, err := filepath.Glob(filepath.Join(f.directory, fmt.Sprint("packs/*/*-", valueCount)))
	require.NoError(t, err)
	content, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	for _, fillByte := range []byte{0, 0xff} {
		for _, firstIndex := range []int64{0, 7, valueCount - damagedCount} {
			damaged := slices.Clone(content)
			copy(damaged[firstIndex*tableEntryBytes:], bytes.Repeat([]byte{fillByte}, int(damagedCount*tableEntryBytes)))
			require.NoError(t, os.WriteFile(paths[0], damaged, 0o600))
			restored, err := f.restoreValues(id)
			require.Error(t, err)
			require.Len(t, restored, valueCount-damagedCount, "fillByte=%d firstIndex=%d", fillByte, firstIndex)
			require.Subset(t, values, restored)
		}
	}
}

func TestVerificationPromisesNoRepairOfAChangedKeyList(t *testing.T) {
	f := newFixture(t)
	id := f.createBackup(map[string]string{"a": "1", "b": "2"}).BackupID
	paths, err := filepath.Glob(filepath.Join(f.directory, "packs/*/*-1"))
	require.NoError(t, err)
	require.NoError(t, os.Remove(paths[0]))
	f.createBackup(map[string]string{"a": "1", "b": "2", "c": "3"})
	_, err = f.repository.Verify(t.Context(), id)
	require.ErrorContains(t, err, "a key list only if none of its keys has changed")
}

func TestZeroedTableEntryAffectsOnlyBackupsThatNeedIt(t *testing.T) {
	f := newFixture(t)
	damagedID := f.createBackup(map[string]string{"a": "first", "b": "second", "c": "third"}).BackupID
	paths, err := filepath.Glob(filepath.Join(f.directory, "packs/*/*-3"))
	require.NoError(t, err)
	content, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	clear(content[tableEntryBytes : 2*tableEntryBytes])
	require.NoError(t, os.WriteFile(paths[0], content, 0o600))
	values := map[string]string{"a": "first", "c": "third", "d": "fourth"}
	intactID := f.createBackup(values).BackupID

	_, err = f.repository.Verify(t.Context(), intactID)
	require.NoError(t, err)
	_, err = f.repository.Verify(t.Context(), damagedID)
	require.ErrorContains(t, err, "has 1 missing or damaged")
	_, err = f.repository.Prune(t.Context(), 2)
	require.ErrorIs(t, err, errValuesDamaged)
	require.FileExists(t, paths[0])
	_, err = f.repository.Prune(t.Context(), 1)
	require.NoError(t, err)
	require.NoFileExists(t, paths[0])
	require.Equal(t, values, f.readValues(intactID))
}
