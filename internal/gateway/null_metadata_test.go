package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// Release 77eb4b2 takes the fingerprint from the attributes as they were sent.
func TestNullMetadataCountsInTheFingerprintAndIsNotStored(t *testing.T) {
	var committed *wire.Write
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.onLookup = func(uint32, *wire.LookupRequest) (*wire.Head, error) { return newHead(1, "value"), nil }
		c.onWrite = func(write *wire.Write) (wire.WriteStatus, error) {
			committed = write.CloneVT()
			return wire.WriteStatus_WRITE_STATUS_COMMITTED, nil
		}
	})
	key, attributes, options := []byte("key"), Attributes{Metadata: []byte("null")}, WriteOptions{IdempotencyKey: []byte("id")}
	requireCommitted := func(hash body.Hash, size int) {
		var expected pendingWrite
		attributes.fillWrite(&expected.Write, hash[:], size)
		require.NoError(t, c.beginOperation(t).identifyWrite(&expected, key, options))
		c.runLocked(func() {
			require.Equal(t, expected.Write.Fingerprint, committed.Fingerprint)
			require.Empty(t, committed.Metadata)
		})
	}
	hash := body.Sum([]byte("value"))
	_, err := c.beginOperation(t).Put(key, &Upload{Parts: [][]byte{[]byte("value")}, Size: len("value"), Hash: hash}, attributes, options)
	require.NoError(t, err)
	requireCommitted(hash, len("value"))
	_, err = c.beginOperation(t).Copy(key, CopySource{Key: []byte("source")}, attributes, options)
	require.NoError(t, err)
	requireCommitted(body.Sum(append(make([]byte, body.HashSize), "source"...)), 0)
}
