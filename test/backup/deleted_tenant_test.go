package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cli/backup"
)

func TestRefusedRestoreOfTokensLeavesADeletionReversible(t *testing.T) {
	c, repository := startCluster(t), openRepository(t, t.TempDir(), 0)
	c.createTenant("shop")
	c.createBackup(repository, 1)
	_, err := c.Admin.DeleteTenant(t.Context(), "shop")
	require.NoError(t, err)
	options := backup.RestoreOptions{Tenant: "shop", RestoresTokens: true}
	_, err = c.tryRestore(repository, options)
	require.ErrorContains(t, err, "purge")
	_, err = c.Admin.RestoreTenant(t.Context(), "shop")
	require.NoError(t, err)
	c.restoreBackup(repository, options)
}
