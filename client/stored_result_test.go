package client

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAStoredAbsenceResolvesAnUnknownOutcome(t *testing.T) {
	for header, expected := range map[string]error{"1": ErrNotFound, "": ErrOutcomeUnknown} {
		var requestCount atomic.Int64
		gateway := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			if requestCount.Add(1) == 1 {
				writer.WriteHeader(http.StatusGatewayTimeout)
				return
			}
			writer.Header().Set("X-Certkv-Error", "hash_unknown")
			writer.Header().Set("X-Result-Stored", header)
			writer.WriteHeader(http.StatusNotFound)
		}))
		t.Cleanup(gateway.Close)
		tenant, err := New(Config{Endpoints: []string{gateway.URL}, Token: "token"})
		require.NoError(t, err)
		t.Cleanup(tenant.Close)
		_, err = tenant.PutByHash(t.Context(), "key", "00", nil)
		require.ErrorIs(t, err, expected)
	}
}
