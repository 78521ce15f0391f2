package certfile

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/node"
)

func TestInvalidFileDoesNotReplaceAValidCertificate(t *testing.T) {
	public, private, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	makeCertificate := func(start, end time.Duration) []byte {
		template := &x509.Certificate{NotBefore: time.Now().Add(start), NotAfter: time.Now().Add(end)}
		encoded, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
		require.NoError(t, err)
		return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded})
	}
	directory := t.TempDir()
	reloader := &Reloader{
		base:            &node.Base{Config: node.Config{Logger: slog.New(slog.DiscardHandler)}},
		certificatePath: filepath.Join(directory, "chain.pem"), keyPath: filepath.Join(directory, "key.pem"),
	}
	key, err := x509.MarshalPKCS8PrivateKey(private)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(reloader.keyPath, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600))
	loadChain := func(certificates ...[]byte) error {
		require.NoError(t, os.WriteFile(reloader.certificatePath, slices.Concat(certificates...), 0o600))
		return reloader.loadFiles()
	}
	valid, expired := makeCertificate(-time.Hour, time.Hour), makeCertificate(-2*time.Hour, -time.Hour)

	require.NoError(t, loadChain(expired), "a wrong clock must not prevent a start")
	require.NoError(t, loadChain(valid, []byte("subject=intermediate\n# -----BEGIN CERTIFICATE-----\n"), valid))
	current := reloader.current.Load()
	require.ErrorContains(t, loadChain(valid, valid[:len(valid)-100]), "only 1 of 2 certificates")
	require.ErrorContains(t, loadChain(expired, valid), "valid only from")
	require.ErrorContains(t, loadChain(makeCertificate(time.Hour, 2*time.Hour)), "valid only from")
	require.Same(t, current, reloader.current.Load())
}
