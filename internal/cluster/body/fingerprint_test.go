package body

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"
)

// The expected value is the id's prefix, and the first 8 bytes of Python's SHA-256 of the key, the byte 1 and the id.
func TestFingerprintHasTheStoredFormat(t *testing.T) {
	key, id := FingerprintKey{1}, StorageID{0xab, 0xcd}
	fingerprint := key.ComputeFingerprint(id)
	require.Equal(t, "abcd5276bd247e27316c", hex.EncodeToString(fingerprint[:]))

	parsed, isOpaque := ParseOpaqueID(fingerprint.GetOpaqueID())
	require.True(t, isOpaque)
	require.Equal(t, fingerprint, parsed)
	_, isOpaque = ParseOpaqueID(ComputeStorageID(nil))
	require.False(t, isOpaque)
}

func BenchmarkComputeFingerprint(b *testing.B) {
	var key FingerprintKey
	var id StorageID
	for b.Loop() {
		id = key.ComputeFingerprint(id).GetOpaqueID()
	}
}
