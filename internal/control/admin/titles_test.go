package admin

import (
	"encoding/json"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	api "github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestRootGroupRefusesTheTitleOfAnotherTenant(t *testing.T) {
	c := newLocalCluster(t)
	c.sendRequest(http.StatusCreated, "POST /tenants", `{"name": "shop"}`)
	c.sendRequest(http.StatusCreated, "POST /tenants", `{"name": "blog", "title": "Cache"}`)
	c.sendRequest(http.StatusConflict, "PATCH /tenants/shop", `{"title": "Cache"}`)
	c.sendRequest(http.StatusConflict, "PATCH /tenants/blog", `{"title": "shop"}`)
	c.sendRequest(http.StatusConflict, "POST /tenants", `{"name": "wiki", "title": "Cache"}`)
	c.sendRequest(http.StatusOK, "PATCH /tenants/blog", `{"title": "Cache"}`)
	c.sendRequest(http.StatusOK, "PATCH /tenants/shop", `{"title": "shop"}`)
	c.sendRequest(http.StatusOK, "DELETE /tenants/blog", "")
	c.sendRequest(http.StatusOK, "PATCH /tenants/shop", `{"title": "Cache"}`)
	c.sendRequest(http.StatusCreated, "POST /tenants", `{"name": "wiki", "title": "shop"}`)
}

func TestRestoreAndDefaultTitlesDuplicateNoTitle(t *testing.T) {
	c := newLocalCluster(t)
	c.sendRequest(http.StatusCreated, "POST /tenants", `{"name": "shop", "title": "cache"}`)
	c.sendRequest(http.StatusOK, "DELETE /tenants/shop", "")
	c.sendRequest(http.StatusCreated, "POST /tenants", `{"name": "blog", "title": "cache"}`)
	c.sendRequest(http.StatusConflict, "POST /tenants/shop/restore", "")
	c.sendRequest(http.StatusConflict, "POST /tenants", `{"name": "cache"}`)
	c.sendRequest(http.StatusOK, "PATCH /tenants/blog", `{"title": "shop"}`)
	c.sendRequest(http.StatusOK, "POST /tenants/shop/restore", "")
	c.sendRequest(http.StatusOK, "POST /tenants/shop/restore", "")
	c.sendRequest(http.StatusConflict, "PATCH /tenants/shop", `{"title": ""}`)
}

func TestImportSharesATitleOnlyWithTheNamedTenants(t *testing.T) {
	c := newLocalCluster(t)
	importTenant := func(expectedStatus int, name string, request api.ImportDirectoryRequest) {
		t.Helper()
		var err error
		request.Directory, err = (&wire.TenantDelta{Tenants: []*wire.Tenant{{Name: name, Title: "site", Nonce: 7}}}).MarshalVT()
		require.NoError(t, err)
		body, err := json.Marshal(request)
		require.NoError(t, err)
		c.sendRequest(expectedStatus, "POST /catalog/directory", string(body))
	}
	shareWith := func(names ...string) api.ImportDirectoryRequest {
		return api.ImportDirectoryRequest{RequiresUniqueTitles: true, TitleSharers: names}
	}
	importTenant(http.StatusConflict, "shop", shareWith()) // The feature level is too low.
	c.state.Map.Settings.FeatureLevel = release.FeatureLevel3
	c.sendRequest(http.StatusCreated, "POST /tenants", `{"name": "site"}`)
	c.sendRequest(http.StatusCreated, "POST /tenants", `{"name": "other"}`)
	importTenant(http.StatusConflict, "shop", shareWith("shop", "other"))
	importTenant(http.StatusBadRequest, "shop", api.ImportDirectoryRequest{TitleSharers: []string{"site"}})
	importTenant(http.StatusNoContent, "shop", shareWith("shop", "site"))
	importTenant(http.StatusNoContent, "shop", shareWith()) // A repetition finds its tenant.
	importTenant(http.StatusConflict, "blog", shareWith("site", "site"))
	importTenant(http.StatusNoContent, "blog", shareWith("site", "shop"))
	importTenant(http.StatusNoContent, "wiki", api.ImportDirectoryRequest{}) // The request of release 33871786.
}
