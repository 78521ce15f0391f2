package backup

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client"
)

func TestVerificationNamesADamagedCopyOfTheCatalog(t *testing.T) {
	for _, getName := range []func(*Backup) string{(*Backup).getCatalogName, (*Backup).getSecondCatalogName} {
		f := newFixture(t)
		backup := &Backup{ID: f.createBackup(map[string]string{"key": "value"}).BackupID}
		f.damageLastByte(getName(backup))
		var messages strings.Builder
		f.repository.options.Messages = &messages
		_, err := f.repository.Verify(t.Context(), backup.ID)
		require.NoError(t, err)
		require.Contains(t, messages.String(), getName(backup)+" is damaged")
	}
}

func TestVerificationAcceptsABackupWithoutASecondCatalog(t *testing.T) {
	f := newFixture(t)
	backup := &Backup{ID: f.createBackup(map[string]string{"key": "value"}).BackupID}
	require.NoError(t, f.repository.store.Delete(t.Context(), backup.getSecondCatalogName()))
	var messages strings.Builder
	f.repository.options.Messages = &messages
	_, err := f.repository.Verify(t.Context(), backup.ID)
	require.NoError(t, err)
	require.NotContains(t, messages.String(), "catalog")
}

func TestRestoreOfAnUnknownTenantIsNotFound(t *testing.T) {
	f := newFixture(t)
	f.createBackup(nil)
	_, err := f.repository.Restore(t.Context(), f.cluster, RestoreOptions{Tenant: "unknown", Part: 1, PartCount: 1})
	require.ErrorIs(t, err, client.ErrNotFound)
}
