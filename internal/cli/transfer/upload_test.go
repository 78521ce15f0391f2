package transfer

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client"
)

func newUpload() upload {
	return upload{key: "key", value: make([]byte, minPutByHashSize), recordAttempt: func(string, bool) error { return nil }}
}

func TestValueIsNotUploadedWhileAPutByHashMayTakeEffect(t *testing.T) {
	for _, retryStatus := range []int{http.StatusNotFound, http.StatusUnprocessableEntity, http.StatusServiceUnavailable} {
		var requestCount, uploadCount atomic.Int64
		gateway := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("X-Certkv", "1")
			switch {
			case requestCount.Add(1) == 1:
				writer.WriteHeader(http.StatusGatewayTimeout)
			case request.Method == http.MethodPost:
				writer.Header().Set("X-Certkv-Error", "hash_unknown")
				http.Error(writer, `{"error": {"code": "hash_unknown"}}`, retryStatus)
			default:
				uploadCount.Add(1)
				_, _ = writer.Write([]byte("{}"))
			}
		}))
		t.Cleanup(gateway.Close)
		tenant, err := client.New(client.Config{Endpoints: []string{gateway.URL}, Token: "token", RetryTimeout: time.Second})
		require.NoError(t, err)
		t.Cleanup(tenant.Close)
		_, err = new(uploader).putValue(t.Context(), tenant, newUpload())
		require.ErrorIs(t, err, client.ErrOutcomeUnknown, "status %d", retryStatus)
		require.NotErrorIs(t, err, client.ErrInvalid, "status %d", retryStatus)
		require.Zero(t, uploadCount.Load(), "status %d", retryStatus)
	}
}

func TestValueWithoutCopiesIsUploaded(t *testing.T) {
	gateway := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("X-Certkv", "1")
		if request.Method == http.MethodPost {
			writer.Header().Set("X-Certkv-Error", "body_unavailable")
			http.Error(writer, `{"error": {"code": "body_unavailable"}}`, http.StatusServiceUnavailable)
		} else {
			_, _ = writer.Write([]byte(`{"version": "1"}`))
		}
	}))
	defer gateway.Close()
	tenant, err := client.New(client.Config{Endpoints: []string{gateway.URL}, Token: "token", RetryTimeout: time.Second})
	require.NoError(t, err)
	defer tenant.Close()
	_, err = new(uploader).putValue(t.Context(), tenant, newUpload())
	require.NoError(t, err)
}
