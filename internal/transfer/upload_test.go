package transfer

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client"
)

func TestValueIsUploadedAfterUnansweredPutByHash(t *testing.T) {
	idempotencyKeys := make(chan string, 3)
	gateway := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch idempotencyKeys <- request.Header.Get("Idempotency-Key"); {
		case len(idempotencyKeys) == 1:
			writer.WriteHeader(http.StatusGatewayTimeout)
		case request.Method == http.MethodPost:
			http.Error(writer, `{"error": {"code": "hash_unknown"}}`, http.StatusNotFound)
		default:
			fmt.Fprint(writer, "{}")
		}
	}))
	defer gateway.Close()
	tenant, err := client.New(client.Config{Endpoints: []string{gateway.URL}, Token: "token"})
	require.NoError(t, err)
	defer tenant.Close()
	require.NoError(t, new(uploader).putValue(t.Context(), tenant, "key", make([]byte, minPutByHashSize), &client.PutOptions{}))
	require.Len(t, idempotencyKeys, 3)
	expected := <-idempotencyKeys
	require.Equal(t, []string{expected, expected}, []string{<-idempotencyKeys, <-idempotencyKeys})
}

func TestRefusedUploadLeavesOutcomeOfPutByHashUnknown(t *testing.T) {
	for _, status := range []int{http.StatusUnprocessableEntity, http.StatusServiceUnavailable} {
		gateway := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.Method == http.MethodPost {
				writer.WriteHeader(http.StatusGatewayTimeout)
				return
			}
			http.Error(writer, `{"error": {"code": "refused"}}`, status)
		}))
		t.Cleanup(gateway.Close)
		tenant, err := client.New(client.Config{Endpoints: []string{gateway.URL}, Token: "token", RetryTimeout: -1})
		require.NoError(t, err)
		t.Cleanup(tenant.Close)
		err = new(uploader).putValue(t.Context(), tenant, "key", make([]byte, minPutByHashSize), &client.PutOptions{})
		require.ErrorIs(t, err, client.ErrOutcomeUnknown, "status %d", status)
		require.NotErrorIs(t, err, client.ErrInvalid, "status %d", status)
	}
}
