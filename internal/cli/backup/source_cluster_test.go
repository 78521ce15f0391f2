package backup

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client"
)

func refuseRequest(writer http.ResponseWriter, statusCode int, code string) {
	writer.Header().Set("X-Certkv", "1")
	writer.Header().Set("X-Certkv-Error", code)
	writer.WriteHeader(statusCode)
}

func TestBackupOmitsNoActiveTenant(t *testing.T) {
	for finalClusterID, expected := range map[string]string{"second": "belong to cluster second", "first": `tenant "shop" is active`} {
		f := newFixture(t)
		f.routes.HandleFunc("/v1/keys", func(writer http.ResponseWriter, _ *http.Request) {
			f.gateway.edit(func() { f.gateway.clusterID = finalClusterID })
			refuseRequest(writer, http.StatusUnauthorized, codeTenantDeleted)
		})
		_, err := f.tryBackup(f.repository, map[string]string{"key": "value"})
		require.ErrorContains(t, err, expected)
		_, err = f.repository.findComplete(t.Context(), "")
		require.ErrorContains(t, err, "no complete backup")
	}
}

func TestSummaryNamesADeletedTenant(t *testing.T) {
	f := newFixture(t)
	f.gateway.refusals = map[string]client.Error{"key": {StatusCode: http.StatusUnauthorized, Code: codeTenantDeleted}}
	require.Equal(t, []string{"shop"}, f.createBackup(map[string]string{"key": "value"}).OmittedTenants)
}
