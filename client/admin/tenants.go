package admin

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"github.com/corvane/certkv/client"
)

func buildTenantPath(name string) string { return "/tenants/" + url.PathEscape(name) }

// CreateTenant creates a tenant with one read-write token. It returns client.ErrConflict if the name is taken.
func (c *Client) CreateTenant(ctx context.Context, name string) (*CreateTenantResponse, error) {
	return c.CreateConfiguredTenant(ctx, CreateTenantRequest{Name: name})
}

// CreateConfiguredTenant is CreateTenant with settings, which hold from the tenant's first request.
func (c *Client) CreateConfiguredTenant(ctx context.Context, request CreateTenantRequest) (*CreateTenantResponse, error) {
	return post[CreateTenantResponse](ctx, c, "/tenants", request)
}

// GetTenantPage returns the tenants of up to limit names, or of all remaining names if limit is 0. An empty cursor
// selects the first page.
func (c *Client) GetTenantPage(ctx context.Context, cursor string, limit int) (*TenantList, error) {
	query := url.Values{}
	if cursor != "" {
		query.Set("cursor", cursor)
	}
	if limit != 0 {
		query.Set("limit", strconv.Itoa(limit))
	}
	return get[TenantList](ctx, c, strings.TrimSuffix("/tenants?"+query.Encode(), "?"))
}

// ListTenants returns the active and deleted tenants.
func (c *Client) ListTenants(ctx context.Context) (*TenantList, error) {
	return c.GetTenantPage(ctx, "", 0)
}

// GetTenant returns a tenant with its usage.
func (c *Client) GetTenant(ctx context.Context, name string) (*Tenant, error) {
	return get[Tenant](ctx, c, buildTenantPath(name))
}

// UpdateTenant changes the limits that request names.
// If it enables atomic writes, it returns once one index group owns the tenant.
func (c *Client) UpdateTenant(ctx context.Context, name string, request UpdateTenantRequest) (*Tenant, error) {
	tenant, err := call[Tenant](ctx, c, route{method: http.MethodPatch, path: buildTenantPath(name)}, request)
	if err != nil || request.HasAtomicWrites == nil || !*request.HasAtomicWrites {
		return tenant, err
	}
	if err := c.MoveRange(ctx, MoveRangeRequest{Tenant: name}); err != nil {
		return nil, fmt.Errorf("%w: atomic writes are enabled, but may get 503 until the cluster has moved the tenant to one index group: %s", client.ErrOutcomeUnknown, err.Error())
	}
	return tenant, nil
}

// DeleteTenant disables a tenant. Its data is purged after the retention period.
func (c *Client) DeleteTenant(ctx context.Context, name string) (*Tenant, error) {
	return call[Tenant](ctx, c, route{method: http.MethodDelete, path: buildTenantPath(name)}, nil)
}

// RestoreTenant undoes DeleteTenant during the retention period.
func (c *Client) RestoreTenant(ctx context.Context, name string) (*Tenant, error) {
	return post[Tenant](ctx, c, buildTenantPath(name)+"/restore", nil)
}

// CreateTenantToken adds a token to a tenant.
func (c *Client) CreateTenantToken(ctx context.Context, tenant string, request CreateTokenRequest) (*Token, error) {
	return post[Token](ctx, c, buildTenantPath(tenant)+"/tokens", request)
}

// RevokeTenantToken revokes one of a tenant's tokens.
func (c *Client) RevokeTenantToken(ctx context.Context, tenant, tokenID string) error {
	return c.remove(ctx, buildTenantPath(tenant)+"/tokens/"+url.PathEscape(tokenID))
}

// ListAdminTokens returns the ids of the admin tokens, the monitoring tokens (ReadOnly) and the edge tokens (Edge).
func (c *Client) ListAdminTokens(ctx context.Context) (*TokenList, error) {
	return get[TokenList](ctx, c, "/tokens")
}

// CreateClusterToken adds the admin, monitoring or edge token that request describes.
func (c *Client) CreateClusterToken(ctx context.Context, request CreateTokenRequest) (*Token, error) {
	return post[Token](ctx, c, "/tokens", request)
}

// CreateAdminToken adds an admin token.
func (c *Client) CreateAdminToken(ctx context.Context) (*Token, error) {
	return c.CreateClusterToken(ctx, CreateTokenRequest{})
}

// CreateMonitoringToken adds a token that permits only metrics, the status and usage.
func (c *Client) CreateMonitoringToken(ctx context.Context) (*Token, error) {
	return c.CreateClusterToken(ctx, CreateTokenRequest{ReadOnly: true})
}

// CreateEdgeToken adds a token that opens every tenant's routes, with that tenant's limits and bill, and no admin route.
func (c *Client) CreateEdgeToken(ctx context.Context) (*Token, error) {
	return c.CreateClusterToken(ctx, CreateTokenRequest{Edge: true})
}

// RevokeAdminToken revokes an admin, monitoring or edge token.
func (c *Client) RevokeAdminToken(ctx context.Context, tokenID string) error {
	return c.remove(ctx, "/tokens/"+url.PathEscape(tokenID))
}

// RotateTokenSecret replaces the secret that signs scoped tokens, which revokes all of them.
func (c *Client) RotateTokenSecret(ctx context.Context) error {
	return c.send(ctx, route{method: http.MethodPost, path: "/token-secret/rotate"}, nil, nil)
}
