package workerskv

import (
	"cmp"
	"encoding/json"
	"net/http"
	"net/url"
	"slices"

	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/httpio"
	"github.com/corvane/certkv/internal/gateway/tenants"
	"github.com/corvane/certkv/internal/wire"
)

const (
	tenantsPath           = "/v1/admin/tenants"
	maxNamespaceBodyBytes = 4 << 10
	defaultPageSize       = 20
	maxPageSize           = 1000
)

type namespace struct {
	ID                  string `json:"id"`
	Title               string `json:"title"`
	SupportsURLEncoding bool   `json:"supports_url_encoding"`
	// Token is the new tenant's token, which Workers KV does not have. Only creation returns it.
	Token string `json:"token,omitempty"`
}

func newNamespace(name string) namespace {
	return namespace{ID: name, Title: name, SupportsURLEncoding: true}
}

func (r *request) serveNamespaces() error {
	switch {
	case r.IsGet():
		return r.listNamespaces()
	case r.IsPost():
		return r.createNamespace()
	}
	return r.refuseMethod()
}

func (r *request) serveNamespace() error {
	tenant, err := r.findTenant()
	if err != nil {
		return err
	}
	switch {
	case r.IsGet():
		return writeSuccess(r.Exchange, newNamespace(tenant.Name), nil)
	case r.IsPut():
		return r.renameNamespace(tenant.Name)
	case r.IsDelete():
		return r.deleteNamespace(tenant.Name)
	}
	return r.refuseMethod()
}

func (r *request) listNamespaces() error {
	query, queryErr := httpio.ParseQuery(r.Exchange)
	page, pageErr := httpio.ParsePositive(query, "page", 1)
	pageSize, sizeErr := httpio.ParsePositive(query, "per_page", defaultPageSize)
	if err := cmp.Or(queryErr, pageErr, sizeErr); err != nil {
		return err
	}
	if pageSize > maxPageSize {
		return apierror.Invalidf("per_page_invalid", "per_page is %d; the limit is %d", pageSize, maxPageSize)
	}
	names, err := r.listVisibleNames()
	if err != nil {
		return err
	}
	if query.Get("direction") == "desc" {
		slices.Reverse(names)
	}
	totalCount := int64(len(names))
	first := min(min(page-1, totalCount)*pageSize, totalCount)
	namespaces := []namespace{}
	for _, name := range names[first:min(first+pageSize, totalCount)] {
		namespaces = append(namespaces, newNamespace(name))
	}
	return writeSuccess(r.Exchange, namespaces, map[string]int64{
		"count": int64(len(namespaces)), "page": page, "per_page": pageSize, "total_count": totalCount, "total_pages": (totalCount + pageSize - 1) / pageSize,
	})
}

// listVisibleNames reads the gateway's copy of the directory, so that a page does not make the root group encode every tenant.
func (r *request) listVisibleNames() (names []string, err error) {
	if !r.grant.IsAdmin() {
		return []string{r.grant.Tenant.Name}, nil
	}
	directory, err := r.operation.ReadTenants()
	if err != nil {
		return nil, err
	}
	r.Task.Detach()
	for _, tenant := range directory.BuildDelta(0).Tenants {
		if tenant.State == wire.TenantState_TENANT_STATE_ACTIVE {
			names = append(names, tenant.Name)
		}
	}
	slices.Sort(names)
	return names, nil
}

func (r *request) readTitle() (string, error) {
	content, err := httpio.ReadBody(r.Exchange, maxNamespaceBodyBytes)
	if err != nil {
		return "", err
	}
	var requested namespace
	if err := json.Unmarshal(content, &requested); err != nil {
		return "", apierror.Invalidf("body_invalid", `the request body is %.100q; expected {"title": NAME}`, content)
	}
	return requested.Title, nil
}

func (r *request) createNamespace() error {
	title, err := r.readTitle()
	if err != nil {
		return err
	}
	content, _ := json.Marshal(admin.CreateTenantRequest{Name: title}) // strings always encode
	var tenant admin.CreateTenantResponse
	if err := r.callAdmin(http.MethodPost, tenantsPath, content, &tenant); err != nil {
		if failure := apierror.Classify(err); failure.Status == http.StatusConflict {
			return apierror.Invalidf("tenant_exists", "%s", failure.Message)
		}
		return err
	}
	created := newNamespace(tenant.Name)
	created.Token = tenant.Token
	return writeSuccess(r.Exchange, created, nil)
}

func (r *request) renameNamespace(name string) error {
	title, err := r.readTitle()
	if err != nil {
		return err
	}
	if title != name {
		return apierror.Invalidf("title_immutable", "title is %.100q, but namespace %q cannot be renamed: its title is its id", title, name)
	}
	return writeSuccess(r.Exchange, newNamespace(name), nil)
}

func (r *request) deleteNamespace(name string) error {
	if err := r.callAdmin(http.MethodDelete, tenantsPath+"/"+url.PathEscape(name), nil, &admin.Tenant{}); err != nil {
		return err
	}
	// The caller's next request should not find the namespace. After a failure, the directory follows by itself.
	_, _ = r.operation.ReadTenants()
	writeEmptySuccess(r.Exchange)
	return nil
}

func (r *request) callAdmin(method, target string, content []byte, result any) error {
	if err := tenants.CheckAdmin(r.grant); err != nil {
		return err
	}
	forwarded := &wire.AdminRequest{Method: method, Target: target, Body: content, Token: string(r.token)}
	response, err := r.operation.CallAdmin(forwarded)
	if err != nil {
		return err
	}
	if response.Status < http.StatusBadRequest {
		return json.Unmarshal(response.Body, result)
	}
	var failure admin.ErrorResponse
	if err := json.Unmarshal(response.Body, &failure); err != nil {
		return err
	}
	return apierror.Errorf(int(response.Status), failure.Error.Code, "%s", failure.Error.Message)
}
