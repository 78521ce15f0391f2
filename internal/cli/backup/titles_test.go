package backup

import (
	"encoding/json"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestRestoreReplacesOnlyATitleThatWasReusedSinceTheBackup(t *testing.T) {
	for savedOtherTitle, expected := range map[string]string{"Other": "shop (restored)", "Site": "Site"} {
		f := newRestorableFixture(t)
		other := &wire.Tenant{Id: 2, Name: "other", Title: savedOtherTitle}
		directory := &wire.TenantDelta{Tenants: []*wire.Tenant{{Id: 1, Name: "shop", Title: "Site"}, other}}
		f.routes.HandleFunc("GET /v1/admin/catalog", func(writer http.ResponseWriter, _ *http.Request) {
			var encoded []byte
			f.gateway.edit(func() { encoded, _ = directory.MarshalVT() })
			writer.Header().Set("X-Certkv", "1")
			_ = json.NewEncoder(writer).Encode(admin.Catalog{ClusterID: "first", Directory: encoded})
		})
		f.routes.HandleFunc("POST /v1/admin/catalog/directory", func(writer http.ResponseWriter, request *http.Request) {
			var imported admin.ImportDirectoryRequest
			_ = json.NewDecoder(request.Body).Decode(&imported)
			f.gateway.edit(func() { _ = directory.UnmarshalVT(imported.Directory) }) // It appends the tenant.
			writer.Header().Set("X-Certkv", "1")
			writer.WriteHeader(http.StatusNoContent)
		})
		f.createBackup(nil)
		f.gateway.edit(func() { directory.Tenants, other.Title = directory.Tenants[1:], "Site" })
		_, err := f.repository.Restore(t.Context(), f.cluster, RestoreOptions{Tenant: "shop", Part: 1, PartCount: 1})
		require.NoError(t, err)
		f.gateway.edit(func() { require.Equal(t, expected, directory.Tenants[1].Title) })
	}
}
