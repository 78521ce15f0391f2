package workerskv

import (
	"encoding/json"
	"io"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/body"
	"github.com/corvane/certkv/internal/gateway"
	"github.com/corvane/certkv/internal/gateway/gatewaytest"
	"github.com/corvane/certkv/internal/wire"
)

// getEncodedValues returns the decoded response for values, whose keys are their indexes.
func getEncodedValues(t *testing.T, core *gateway.Gateway, valueType string, values ...string) ([]any, error) {
	var keys [][]byte
	var items []gateway.BulkItem
	for index, value := range values {
		hash := body.Sum([]byte(value))
		keys, items = append(keys, []byte(strconv.Itoa(index))), append(items, gateway.BulkItem{Head: &wire.Head{Hash: hash[:]}, Value: []byte(value)})
	}
	query := bulkGetRequest{Type: valueType}
	if err := query.encodeValues(core, keys, items); err != nil {
		return nil, err
	}
	response := query.buildResponse(keys, items)
	size := response.finish()
	encoded, err := io.ReadAll(response)
	require.NoError(t, err)
	require.Len(t, encoded, size)
	var document struct {
		Result struct{ Values map[string]any }
	}
	require.NoError(t, json.Unmarshal(encoded, &document))
	var decoded []any
	for _, key := range keys {
		decoded = append(decoded, document.Result.Values[string(key)])
	}
	return decoded, nil
}

func TestBulkGetEncodesValuesAlsoFromTheCache(t *testing.T) {
	core := gatewaytest.Start(t)
	large := strings.Repeat("é", 100<<10)
	quoted := `"` + large + `"`
	for range 2 {
		decoded, err := getEncodedValues(t, core, "text", "", large, "a\n", quoted, "z")
		require.NoError(t, err)
		require.Equal(t, []any{"", large, "a\n", quoted, "z"}, decoded)
		decoded, err = getEncodedValues(t, core, "json", quoted, "1")
		require.NoError(t, err)
		require.Equal(t, []any{large, 1.0}, decoded)

		_, err = getEncodedValues(t, core, "json", "1", large)
		require.ErrorContains(t, err, `key "1" is not JSON`)
		_, err = getEncodedValues(t, core, "text", large+"\xff")
		require.ErrorContains(t, err, `key "0" is not UTF-8`)
	}
}
