package backup

import (
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// serveDirectory makes directory the cluster's catalog, to which each import appends its tenant. beforeImport can edit it.
func (f *fixture) serveDirectory(directory *wire.TenantDelta, beforeImport ...func()) {
	f.routes.HandleFunc("GET /v1/admin/catalog", func(writer http.ResponseWriter, _ *http.Request) {
		var encoded []byte
		f.gateway.edit(func() { encoded, _ = directory.MarshalVT() })
		writer.Header().Set("X-Certkv", "1")
		_ = json.NewEncoder(writer).Encode(admin.Catalog{ClusterID: "first", FeatureLevel: release.FeatureLevel3, Directory: encoded})
	})
	f.routes.HandleFunc("POST /v1/admin/catalog/directory", func(writer http.ResponseWriter, request *http.Request) {
		var imported admin.ImportDirectoryRequest
		_ = json.NewDecoder(request.Body).Decode(&imported)
		added := &wire.TenantDelta{}
		_ = added.UnmarshalVT(imported.Directory)
		isConflict := func(other *wire.Tenant) bool {
			return getTitle(other) == getTitle(added.Tenants[0]) && !slices.Contains(imported.TitleSharers, other.Name)
		}
		writer.Header().Set("X-Certkv", "1")
		f.gateway.edit(func() {
			for _, edit := range beforeImport {
				edit()
			}
			if imported.RequiresUniqueTitles && slices.ContainsFunc(directory.Tenants, isConflict) {
				writer.Header().Set("X-Certkv-Error", "conflict")
				writer.WriteHeader(http.StatusConflict)
				_, _ = io.WriteString(writer, `{"error": {"code": "conflict", "message": "the title exists"}}`)
				return
			}
			directory.Tenants = append(directory.Tenants, added.Tenants...)
			writer.WriteHeader(http.StatusNoContent)
		})
	})
}

func TestRestoreReplacesOnlyATitleThatWasReusedSinceTheBackup(t *testing.T) {
	for savedOtherTitle, expected := range map[string]string{"Other": "shop (restored)", "Site": "Site"} {
		f := newRestorableFixture(t)
		other := &wire.Tenant{Id: 2, Name: "other", Title: savedOtherTitle}
		directory := &wire.TenantDelta{Tenants: []*wire.Tenant{{Id: 1, Name: "shop", Title: "Site"}, other}}
		f.serveDirectory(directory)
		f.createBackup(nil)
		f.gateway.edit(func() { directory.Tenants, other.Title = directory.Tenants[1:], "Site" })
		_, err := f.repository.Restore(t.Context(), f.cluster, RestoreOptions{Tenant: "shop", Part: 1, PartCount: 1})
		require.NoError(t, err)
		f.gateway.edit(func() { require.Equal(t, expected, directory.Tenants[1].Title) })
	}
}

func TestRestoreIntoANewTenantSelectsAnUnusedTitle(t *testing.T) {
	for expected, otherTitles := range map[string][]string{
		"staging":              {"Other", "Another"},
		"staging (restored)":   {"staging", "Another"},
		"staging (restored 2)": {"staging", "staging (restored)"},
	} {
		f := newRestorableFixture(t)
		directory := &wire.TenantDelta{Tenants: []*wire.Tenant{
			{Id: 1, Name: "shop"}, {Id: 2, Name: "second", Title: otherTitles[0]}, {Id: 3, Name: "third", Title: otherTitles[1]},
		}}
		f.serveDirectory(directory)
		f.createBackup(nil)
		_, err := f.repository.Restore(t.Context(), f.cluster, RestoreOptions{Tenant: "shop", TargetTenant: "staging", Part: 1, PartCount: 1})
		require.NoError(t, err)
		f.gateway.edit(func() { require.Equal(t, expected, getTitle(directory.Tenants[3])) })
	}
}

func TestReplacedTitleDiffersFromThoseOfOtherRestoredTenants(t *testing.T) {
	f := newRestorableFixture(t)
	directory := &wire.TenantDelta{Tenants: []*wire.Tenant{{Id: 1, Name: "shop", Title: "Site"}, {Id: 2, Name: "second", Title: "shop (restored)"}}}
	f.serveDirectory(directory)
	f.createBackup(nil)
	f.gateway.edit(func() { directory.Tenants = []*wire.Tenant{{Id: 3, Name: "third", Title: "Site"}} })
	_, err := f.repository.Restore(t.Context(), f.cluster, RestoreOptions{Part: 1, PartCount: 1})
	require.NoError(t, err)
	titles := map[string]string{}
	f.gateway.edit(func() {
		for _, tenant := range directory.Tenants {
			titles[tenant.Name] = tenant.Title
		}
	})
	require.Equal(t, map[string]string{"shop": "shop (restored 2)", "second": "shop (restored)", "third": "Site"}, titles)
}

func TestRestoreReplacesATitleThatIsTakenDuringTheRestore(t *testing.T) {
	f := newRestorableFixture(t)
	other := &wire.Tenant{Id: 2, Name: "other"}
	directory := &wire.TenantDelta{Tenants: []*wire.Tenant{{Id: 1, Name: "shop", Title: "Site"}, other}}
	f.serveDirectory(directory, func() { other.Title = "Site" })
	f.createBackup(nil)
	f.gateway.edit(func() { directory.Tenants = directory.Tenants[1:] })
	_, err := f.repository.Restore(t.Context(), f.cluster, RestoreOptions{Tenant: "shop", Part: 1, PartCount: 1})
	require.NoError(t, err)
	f.gateway.edit(func() { require.Equal(t, "shop (restored)", directory.Tenants[1].Title) })
}
