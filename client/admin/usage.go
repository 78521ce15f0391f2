package admin

import (
	"context"
	"net/url"

	"github.com/corvane/certkv/client"
)

// RequestCounts counts a tenant's requests and their bytes.
type RequestCounts = client.RequestCounts

// BusyTenant is an element of Status.BusiestTenants.
type BusyTenant struct {
	Name     string        `json:"name"`
	Requests RequestCounts `json:"requests"`
}

// TenantUsage is what a tenant is billed for.
type TenantUsage struct {
	ID    string `json:"id"`
	Name  string `json:"name"`
	State string `json:"state"`
	// Requests has totals since the tenant's creation.
	Requests RequestCounts `json:"requests"`
	// ByteHours is the sum of the value and history bytes over time.
	ByteHours uint64 `json:"byte_hours"`
	// Storage is nil if one of the tenant's index groups did not answer.
	Storage *Usage `json:"storage"`
}

// UsagePage answers GET /usage: the tenants that are not purged, ordered by id.
type UsagePage struct {
	Tenants []TenantUsage `json:"tenants"`
	// Cursor selects the next page. It is nil on the last one.
	Cursor *string `json:"cursor"`
}

// GetUsagePage returns the usage of up to 10,000 tenants. An empty cursor selects the first page.
func (c *Client) GetUsagePage(ctx context.Context, cursor string) (*UsagePage, error) {
	return get[UsagePage](ctx, c, "/usage?cursor="+url.QueryEscape(cursor))
}

// ListUsage returns all pages as one.
func (c *Client) ListUsage(ctx context.Context) (*UsagePage, error) {
	all := &UsagePage{Tenants: []TenantUsage{}, Cursor: new("")}
	for all.Cursor != nil {
		page, err := c.GetUsagePage(ctx, *all.Cursor)
		if err != nil {
			return nil, err
		}
		all.Tenants, all.Cursor = append(all.Tenants, page.Tenants...), page.Cursor
	}
	return all, nil
}
