package gateway

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/body"
	"github.com/corvane/certkv/internal/wire"
)

// testEncoding changes a value that starts with "a", and refuses one that starts with "!".
var testEncoding = Encoding{Derivation: 1, Encode: func(value []byte) ([]byte, bool) {
	if bytes.HasPrefix(value, []byte("a")) {
		return bytes.ToUpper(value), true
	}
	return nil, !bytes.HasPrefix(value, []byte("!"))
}}

func TestBulkGetEncodesALargeValueOnceAndCachesOneForm(t *testing.T) {
	const largeBytes = 100 << 10
	for _, test := range []struct {
		stored, expected                 string
		sizeBytes, expectedEncodingCount int
	}{{"a", "A", largeBytes, 1}, {"b", "b", largeBytes, 1}, {"!", "!", largeBytes, 2}, {"a", "A", 1, 2}, {"b", "b", 0, 2}} {
		value := strings.Repeat(test.stored, test.sizeBytes)
		hash, encodingCount := body.Sum([]byte(value)), 0
		c := startFakeCluster(t, func(c *fakeCluster) {
			c.bodies[5][hash] = []byte(value)
			c.onLookup = func(uint32, *wire.LookupRequest) (*wire.Head, error) { return newHead(1, value), nil }
		})
		for range 2 {
			items, err := c.beginOperation(t).GetMany([][]byte{[]byte("key")}, body.MaxSize, Encoding{1, func(value []byte) ([]byte, bool) {
				encodingCount++
				return testEncoding.Encode(value)
			}})
			require.NoError(t, err)
			require.Equal(t, test.stored != "!", items[0].IsEncoded)
			require.True(t, strings.Repeat(test.expected, test.sizeBytes) == string(items[0].Value), "test is %v", test)
		}
		require.Equal(t, test.expectedEncodingCount, encodingCount, "test is %v", test)
		_, isRawCached := c.gateway.cache.Get(hash, test.sizeBytes)
		require.Equal(t, test.stored != "a" || test.sizeBytes < largeBytes, isRawCached, "test is %v", test)
	}
}
