package backup

import (
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client/admin"
)

func TestRestoreLimitsSettingsToWhatTheClusterAccepts(t *testing.T) {
	f := newFixture(t)
	var received admin.UpdateSettingsRequest
	f.routes.HandleFunc("/v1/admin/settings", func(writer http.ResponseWriter, request *http.Request) {
		f.gateway.edit(func() { _ = json.NewDecoder(request.Body).Decode(&received) })
		writer.Header().Set("X-Certkv", "1")
		_ = json.NewEncoder(writer).Encode(admin.Settings{})
	})
	saved := admin.Settings{ReconcileInterval: admin.Duration(time.Millisecond), RepairDelay: admin.Duration(2 * admin.MaxSettingDuration), TenantRetention: admin.Duration(time.Hour)}
	saved.ErasurePeriod = admin.Duration(time.Minute)
	require.NoError(t, restoreSettings(t.Context(), f.cluster, &saved))
	f.gateway.edit(func() {
		require.EqualValues(t, admin.MinReconcileInterval, *received.ReconcileInterval)
		require.EqualValues(t, admin.MaxSettingDuration, *received.RepairDelay)
		require.EqualValues(t, time.Hour, *received.TenantRetention)
		require.EqualValues(t, time.Minute, *received.ErasurePeriod)
	})
}
