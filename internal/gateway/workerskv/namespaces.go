package workerskv

import (
	"cmp"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"slices"

	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/httpio"
	"github.com/corvane/certkv/internal/gateway/writepath"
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

func newNamespace(name, title string) namespace {
	return namespace{ID: name, Title: cmp.Or(title, name), SupportsURLEncoding: true}
}

func (r *request) serveNamespaces() error {
	if r.IsGet() {
		return r.listNamespaces()
	}
	return r.createNamespace()
}

func (r *request) serveNamespace() error {
	tenant, err := r.findTenant()
	if err != nil {
		return err
	}
	switch {
	case r.IsGet():
		described, err := r.describeNamespace(tenant)
		if err != nil {
			return err
		}
		return writeSuccess(r.Exchange, described, nil)
	case r.IsPut():
		return r.renameNamespace(tenant.Name)
	}
	return r.deleteNamespace(tenant.Name)
}

func (r *request) listNamespaces() error {
	page, pageErr := httpio.ParsePositive(r.query, "page", 1)
	pageSize, sizeErr := httpio.ParsePositive(r.query, "per_page", defaultPageSize)
	if err := cmp.Or(pageErr, sizeErr); err != nil {
		return err
	}
	if pageSize > maxPageSize {
		return apierror.Invalidf("per_page_invalid", "per_page is %d; the limit is %d", pageSize, maxPageSize)
	}
	namespaces, err := r.listVisibleNamespaces()
	if err != nil {
		return err
	}
	if r.query.Get("order") == "title" {
		slices.SortStableFunc(namespaces, func(a, b namespace) int { return cmp.Compare(a.Title, b.Title) })
	}
	if r.query.Get("direction") == "desc" {
		slices.Reverse(namespaces)
	}
	totalCount := int64(len(namespaces))
	first := min(min(page-1, totalCount)*pageSize, totalCount)
	namespaces = namespaces[first:min(first+pageSize, totalCount)]
	return writeSuccess(r.Exchange, namespaces, map[string]int64{
		"count": int64(len(namespaces)), "page": page, "per_page": pageSize, "total_count": totalCount, "total_pages": (totalCount + pageSize - 1) / pageSize,
	})
}

func (r *request) describeNamespace(tenant clustermap.Account) (namespace, error) {
	directory, err := r.operation.ReadTenants()
	if err != nil {
		return namespace{}, err
	}
	return newNamespace(tenant.Name, directory.FindByID(tenant.ID).GetTitle()), nil
}

// listVisibleNamespaces reads the gateway's copy of the directory, so that a page does not make the root group encode every tenant.
func (r *request) listVisibleNamespaces() ([]namespace, error) {
	if !r.grant.IsAdmin() {
		own, err := r.describeNamespace(r.grant.Tenant)
		return []namespace{own}, err
	}
	directory, err := r.operation.ReadTenants()
	if err != nil {
		return nil, err
	}
	r.Task.Detach()
	namespaces := []namespace{}
	for _, tenant := range directory.BuildDelta(0).Tenants {
		if tenant.State == wire.TenantState_TENANT_STATE_ACTIVE {
			namespaces = append(namespaces, newNamespace(tenant.Name, tenant.Title))
		}
	}
	slices.SortFunc(namespaces, func(a, b namespace) int { return cmp.Compare(a.ID, b.ID) })
	return namespaces, nil
}

func (r *request) readTitle() (string, error) {
	content, err := httpio.ReadBody(r.Exchange, maxNamespaceBodyBytes)
	if err != nil {
		return "", err
	}
	var requested struct {
		Title string `json:"title"`
		// An SDK may send an unset option as null.
		Jurisdiction any `json:"jurisdiction"`
		Mode         any `json:"mode"`
	}
	if httpio.DecodeFields(content, &requested) != nil || requested.Title == "" || requested.Jurisdiction != nil || requested.Mode != nil {
		return "", apierror.Invalidf("body_invalid", `the request body is %.100q; expected only {"title": TEXT}, `+
			"because all namespaces have the same jurisdiction and mode", content)
	}
	return requested.Title, nil
}

func (r *request) createNamespace() error {
	title, err := r.readTitle()
	if err != nil {
		return err
	}
	others, err := r.checkTitleUnused(title, "")
	if err != nil {
		return err
	}
	content, _ := json.Marshal(admin.CreateTenantRequest{Name: deriveName(title, others), Title: title}) // strings always encode
	var tenant admin.CreateTenantResponse
	if err := r.callAdmin(http.MethodPost, tenantsPath, content, &tenant); err != nil {
		return convertConflict(err)
	}
	created := newNamespace(tenant.Name, title)
	created.Token = tenant.Token
	return writeSuccess(r.Exchange, created, nil)
}

func (r *request) renameNamespace(name string) error {
	title, err := r.readTitle()
	if err != nil {
		return err
	}
	if _, err := r.checkTitleUnused(title, name); err != nil {
		return err
	}
	content, _ := json.Marshal(admin.UpdateTenantRequest{Title: &title}) // strings always encode
	if err := r.callAdmin(http.MethodPatch, tenantsPath+"/"+url.PathEscape(name), content, &admin.Tenant{}); err != nil {
		return convertConflict(err)
	}
	return writeSuccess(r.Exchange, newNamespace(name, title), nil)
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
	if err := r.operation.AuthorizeAdmin(); err != nil {
		return err
	}
	if r.attempt >= writepath.AttemptRetry {
		return apierror.NewWriteFailure(true, errors.New("this retry was not applied, because it could undo a later change; check the namespace, and repeat the call"))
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
	return apierror.Errorf(httpio.FindKind(int(response.Status)), failure.Error.Code, "%s", failure.Error.Message)
}
