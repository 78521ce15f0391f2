package localcluster

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/client/admin"
)

func TestUpConfirmsTheTimeOnlyIfTheStatusAsksForIt(t *testing.T) {
	for _, needsConfirmation := range []bool{false, true} {
		var isConfirmed atomic.Bool
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("X-Certkv", "1")
			if request.URL.Path == "/v1/admin/groups/confirm-time" {
				isConfirmed.Store(true)
				writer.WriteHeader(http.StatusNoContent)
				return
			}
			status := admin.Status{NeedsTimeConfirmation: needsConfirmation, PlacementGroups: admin.PlacementGroups{Total: 1}}
			assert.NoError(t, json.NewEncoder(writer).Encode(status))
		}))
		t.Cleanup(server.Close)
		adminClient, err := admin.New(client.Config{Endpoints: []string{server.URL}, Token: "token", RetryTimeout: -1})
		require.NoError(t, err)
		t.Cleanup(adminClient.Close)
		check := &readinessCheck{description: &Description{}, admin: adminClient, servingSince: time.Now()}
		require.NoError(t, check.run(t.Context()))
		require.Equal(t, needsConfirmation, isConfirmed.Load())
	}
}
