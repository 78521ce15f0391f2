package admin

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client"
)

func startGateway(t *testing.T, handler http.HandlerFunc) string {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL
}

func TestChangeWithUnknownOutcomeIsNotRepeated(t *testing.T) {
	var attemptCount atomic.Int32
	endpoint := startGateway(t, func(http.ResponseWriter, *http.Request) {
		attemptCount.Add(1)
		panic(http.ErrAbortHandler)
	})
	c, err := New(client.Config{Endpoints: []string{endpoint}, Token: "token", RetryTimeout: time.Second})
	require.NoError(t, err)
	defer c.Close()
	_, settingsErr := c.UpdateSettings(t.Context(), UpdateSettingsRequest{})
	_, tenantErr := c.UpdateTenant(t.Context(), "shop", UpdateTenantRequest{})
	failures := []error{
		settingsErr, tenantErr, c.SetDraining(t.Context(), "s0", true), c.SetMaintenance(t.Context(), MaintenanceRequest{}), c.ImportDirectory(t.Context(), nil),
	}
	for _, err := range failures {
		require.ErrorIs(t, err, client.ErrOutcomeUnknown)
	}
	require.EqualValues(t, len(failures), attemptCount.Load())
}

func TestChangeAvoidsAGatewayThatDoesNotAnswer(t *testing.T) {
	failing := startGateway(t, func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
	working := startGateway(t, func(writer http.ResponseWriter, _ *http.Request) { writer.Header().Set("X-Certkv", "1") })
	c, err := New(client.Config{Endpoints: []string{failing, working}, Token: "token"})
	require.NoError(t, err)
	defer c.Close()
	for range 2 {
		require.NoError(t, c.SetDraining(t.Context(), "s0", true))
	}
}
