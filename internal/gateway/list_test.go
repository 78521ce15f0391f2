package gateway

import (
	"bytes"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/apierror"
)

func FuzzDecodeCursor(f *testing.F) {
	f.Add([]byte(encodeCursor([]byte("a/é"))))
	f.Add([]byte("AQ"))
	f.Fuzz(func(t *testing.T, cursor []byte) {
		lastKey, err := decodeCursor(cursor)
		if err != nil {
			require.Equal(t, "cursor_invalid", apierror.Classify(err).Code)
			return
		}
		again, err := decodeCursor([]byte(encodeCursor(lastKey)))
		require.NoError(t, err)
		require.Equal(t, lastKey, again)
	})
}

func TestListSpanHoldsExactlyTheSelectedKeys(t *testing.T) {
	drawText := func(t *rapid.T, minLength int) string {
		return rapid.StringOfN(rapid.RuneFrom([]rune("\x00ab\U0010ffff")), minLength, 3, -1).Draw(t, "text")
	}
	rapid.Check(t, func(t *rapid.T) {
		tenantIDs := rapid.SampledFrom([]uint64{0, 255, 256, 1<<64 - 1})
		tenantID, keyTenantID := tenantIDs.Draw(t, "tenantID"), tenantIDs.Draw(t, "keyTenantID")
		prefix, startAfter, lastKey, key := drawText(t, 0), drawText(t, 0), drawText(t, 0), drawText(t, 1)
		query := ListQuery{Prefix: []byte(prefix), StartAfter: []byte(startAfter), Limit: 1}
		if lastKey != "" {
			query.Cursor = []byte(encodeCursor([]byte(lastKey)))
			require.Equal(t, string(query.Cursor), url.QueryEscape(string(query.Cursor)))
		}
		start, end, err := query.findSpan(tenantID)
		require.NoError(t, err)
		indexKey := wire.AppendIndexKey(nil, keyTenantID, []byte(key))
		expected := keyTenantID == tenantID && strings.HasPrefix(key, prefix) && key > startAfter && key > lastKey
		require.Equal(t, expected, bytes.Compare(start, indexKey) <= 0 && bytes.Compare(indexKey, end) < 0)
	})
}
