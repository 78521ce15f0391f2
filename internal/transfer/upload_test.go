package transfer

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client"
)

func TestValueIsNotUploadedWhileAPutByHashMayTakeEffect(t *testing.T) {
	var requestCount, uploadCount atomic.Int64
	gateway := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case requestCount.Add(1) == 1:
			writer.WriteHeader(http.StatusGatewayTimeout)
		case request.Method == http.MethodPost:
			http.Error(writer, `{"error": {"code": "hash_unknown"}}`, http.StatusNotFound)
		default:
			uploadCount.Add(1)
			_, _ = writer.Write([]byte("{}"))
		}
	}))
	defer gateway.Close()
	tenant, err := client.New(client.Config{Endpoints: []string{gateway.URL}, Token: "token"})
	require.NoError(t, err)
	defer tenant.Close()
	err = new(uploader).putValue(t.Context(), tenant, "key", make([]byte, minPutByHashSize), &client.PutOptions{})
	require.ErrorIs(t, err, client.ErrOutcomeUnknown)
	require.Zero(t, uploadCount.Load())
}
