package client

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestDeletionOfAPrefixFitsTheRateLimit(t *testing.T) {
	for requestsPerSecond, expectedChunkSize := range map[uint32]int{0: MaxListLimit, 25: 250} {
		gateway := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("X-Certkv", "1")
			switch {
			case request.URL.Path == "/v1/usage":
				_ = json.NewEncoder(writer).Encode(Usage{RequestsPerSecond: requestsPerSecond})
			case request.Method == http.MethodPost:
				var deletion struct{ Delete []any }
				assert.NoError(t, json.NewDecoder(request.Body).Decode(&deletion))
				assert.Len(t, deletion.Delete, expectedChunkSize)
				fmt.Fprintf(writer, `{"deleted_count": %d}`, len(deletion.Delete))
			default:
				_ = json.NewEncoder(writer).Encode(Page{Entries: make([]Entry, MaxListLimit)})
			}
		}))
		t.Cleanup(gateway.Close)
		tenant, err := New(Config{Endpoints: []string{gateway.URL}, Token: "token"})
		require.NoError(t, err)
		t.Cleanup(tenant.Close)
		deletedCount, err := tenant.DeletePrefix(t.Context(), "key")
		require.NoError(t, err)
		require.EqualValues(t, MaxListLimit, deletedCount)
	}
}
