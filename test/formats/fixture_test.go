package formats

import (
	"archive/tar"
	"compress/gzip"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/credentials"
)

const manifestName = "manifest.json"

// manifest lists what a fixture's cluster held when it was archived.
type manifest struct {
	ClusterID  string                 `json:"cluster_id"`
	Nodes      []credentials.Identity `json:"nodes"`
	AdminToken string                 `json:"admin_token"`
	Settings   admin.Settings         `json:"settings"`
	Ranges     []admin.Range          `json:"ranges"`
	Tenants    []*tenantRecord        `json:"tenants"`
	// Purged is in the order of creation.
	Purged []purgedTenant `json:"purged"`
}

type purgedTenant struct {
	ID    uint64 `json:"id"`
	Token string `json:"token"`
}

type tenantRecord struct {
	Name          string                  `json:"name"`
	IsDeleted     bool                    `json:"is_deleted"`
	Token         string                  `json:"token"`
	ReadOnlyToken string                  `json:"read_only_token"`
	RevokedToken  string                  `json:"revoked_token"`
	QuotaBytes    uint64                  `json:"quota_bytes"`
	Entries       map[string]client.Entry `json:"entries"`
	AbsentKeys    []string                `json:"absent_keys"`
	// Level3 is nil below format version 4.
	Level3 *level3Record `json:"level_3"`
}

// fixture is a manifest and a directory with one data directory per node.
type fixture struct {
	manifest
	directory string
}

func (f *fixture) getDataDirectory(name string) string { return filepath.Join(f.directory, name) }

func extractFixture(t *testing.T, archivePath string) *fixture {
	archive, err := os.Open(archivePath)
	require.NoError(t, err)
	defer archive.Close()
	decompressed, err := gzip.NewReader(archive)
	require.NoError(t, err)
	f := &fixture{directory: t.TempDir()}
	for reader := tar.NewReader(decompressed); ; {
		header, err := reader.Next()
		if errors.Is(err, io.EOF) {
			break
		}
		require.NoError(t, err)
		content, err := io.ReadAll(reader)
		require.NoError(t, err)
		path := filepath.Join(f.directory, header.Name)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
	require.NoError(t, json.Unmarshal(readFile(t, filepath.Join(f.directory, manifestName)), &f.manifest))
	return f
}

func readFile(t *testing.T, path string) []byte {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return content
}

// writeAuthority creates a new authority for the fixture's cluster and nodes, so that the fixture needs
// no private key and no certificate. The field names are those of format version 1.
func (f *fixture) writeAuthority(t *testing.T, formatVersion int, controlAddresses []string) (path string) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	template := &x509.Certificate{
		Subject: pkix.Name{Organization: []string{f.ClusterID}}, NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(24 * time.Hour),
		KeyUsage: x509.KeyUsageCertSign, IsCA: true, BasicConstraintsValid: true,
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	require.NoError(t, err)
	content, err := json.Marshal(map[string]any{
		"format_version": formatVersion, "certificate": certificate, "private_key": privateKey,
		"receipt_master_key": []byte(rand.Text() + rand.Text())[:32], "control_addresses": controlAddresses, "nodes": f.Nodes,
	})
	require.NoError(t, err)
	path = filepath.Join(t.TempDir(), "authority.json")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	return path
}
