package store

import (
	"bytes"
	"cmp"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestHistoryKeysKeepTheOrderAndTheSpansOfIndexKeys(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawKey := func(minSize int) []byte {
			key := append([]byte{0, 0, 0, 0, 0, 0, 0}, rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 0xff}), 2, 5).Draw(t, "key")...)
			return key[:rapid.IntRange(minSize, len(key)).Draw(t, "size")]
		}
		drawID := func() ChangeID {
			return ChangeID{drawKey(MinKeySize), rapid.Int64Min(0).Draw(t, "time"), rapid.Uint64().Draw(t, "version")}
		}
		a, b, span := drawID(), drawID(), &wire.Span{Start: drawKey(0), End: drawKey(0)}
		encoded, bounds := AppendHistoryKey(nil, a), GetHistoryBounds(span)
		require.Equal(t, a, ParseHistoryKey(encoded))
		require.Equal(t, a, ParseAgeKey(AppendAgeKey(nil, a)))
		expectedOrder := cmp.Or(bytes.Compare(a.Key, b.Key), cmp.Compare(a.TimeMs, b.TimeMs), cmp.Compare(a.Version, b.Version))
		require.Equal(t, expectedOrder, bytes.Compare(encoded, AppendHistoryKey(nil, b)))
		require.Equal(t, keyspan.Contains(span, a.Key), keyspan.Contains(&wire.Span{Start: bounds.Lower, End: bounds.Upper}, encoded))
		truncated := encoded[:rapid.IntRange(1, len(encoded)).Draw(t, "length")]
		require.GreaterOrEqual(t, min(len(ParseHistoryKey(truncated).Key), len(ParseAgeKey(truncated).Key)), MinKeySize)
	})
}
