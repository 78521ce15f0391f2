package admin

import (
	"net/http"
	"testing"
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
