package backup

import (
	"crypto/rand"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"filippo.io/age"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cli/backup"
	"github.com/corvane/certkv/internal/cli/backup/objectstore"
)

func TestEncryptedRepositoryOpensOnlyWithAnIdentity(t *testing.T) {
	c, location := startCluster(t), t.TempDir()
	var identities [3]*age.X25519Identity
	for index := range identities {
		identities[index], _ = age.GenerateX25519Identity()
	}
	recipients := []string{identities[0].Recipient().String(), identities[1].Recipient().String()}
	open := func(location string, recipients []string, identities ...age.Identity) (*backup.Repository, error) {
		store, err := objectstore.Open(location)
		require.NoError(t, err)
		return backup.OpenOrInitialize(t.Context(), store, backup.Options{
			Messages: io.Discard, CheckpointDirectory: t.TempDir(), Recipients: recipients, Identities: identities,
		})
	}
	requireRefusal := func(expected, location string, recipients []string, identities ...age.Identity) {
		_, err := open(location, recipients, identities...)
		require.ErrorContains(t, err, expected)
	}
	tenant, secret := c.connect(c.createTenant("shop")), rand.Text()
	putValue(t, tenant, "small", secret, nil)
	putValue(t, tenant, "large", strings.Repeat(secret, 40_000), nil)
	repository, err := open(location, recipients)
	require.NoError(t, err)
	c.createBackup(repository, 1)

	require.NoError(t, fs.WalkDir(os.DirFS(location), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && name != "certkv-repository" {
			content, err := os.ReadFile(filepath.Join(location, name))
			require.NoError(t, err)
			require.True(t, strings.HasPrefix(string(content), "age-encryption.org/v1\n") && !strings.Contains(string(content), secret), name)
		}
		return err
	}))
	requireRefusal("pass --identity", location, nil)
	requireRefusal("pass --identity", location, recipients)
	requireRefusal("does not open", location, nil, identities[2])
	requireRefusal("cannot change them", location, recipients[:1], identities[0])
	requireRefusal("pass --recipient", t.TempDir(), nil, identities[0])
	requireRefusal("expects a public key", t.TempDir(), []string{"key.txt"})
	plainLocation := t.TempDir()
	openRepository(t, plainLocation, 0)
	requireRefusal("is not encrypted", plainLocation, recipients)

	require.NoError(t, os.WriteFile(filepath.Join(location, "encryption-key"), []byte("damaged"), 0o600))
	repository, err = open(location, recipients, identities[1])
	require.NoError(t, err)
	putValue(t, tenant, "small", "changed", nil)
	c.createBackup(repository, 2)
	_, err = repository.Prune(t.Context(), 1)
	require.NoError(t, err)
	_, err = repository.Verify(t.Context(), "")
	require.NoError(t, err)
	c.restoreBackup(repository, backup.RestoreOptions{Tenant: "shop", TargetTenant: "copy"})
	require.Equal(t, readValues(t, tenant), readValues(t, c.connectWithNewToken("copy")))
}
