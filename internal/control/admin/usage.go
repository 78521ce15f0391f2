package admin

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strconv"

	api "github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/broadcast"
	"github.com/corvane/certkv/internal/control/root"
)

const (
	maxPageSize        = 10_000
	busiestTenantCount = 10
)

// parseLimit returns the size of a page.
func (c *call) parseLimit(defaultLimit int) (int, error) {
	text := c.URL.Query().Get("limit")
	if text == "" {
		return defaultLimit, nil
	}
	limit, err := strconv.Atoi(text)
	if err != nil || limit < 1 || limit > maxPageSize {
		return 0, root.Refuse(root.ReasonInvalid, "limit is %.40q, expected 1 to %d", text, maxPageSize)
	}
	return limit, nil
}

func newCursorError(cursor string) error {
	return root.Refuse(root.ReasonInvalid, "cursor is %.40q, expected the cursor of the previous page", cursor)
}

func listUsage(c *call) (int, any, error) {
	limit, err := c.parseLimit(maxPageSize)
	if err != nil {
		return 0, nil, err
	}
	cursor := c.URL.Query().Get("cursor")
	lastID, err := strconv.ParseUint(cmp.Or(cursor, "0"), 16, 64)
	if err != nil {
		return 0, nil, newCursorError(cursor)
	}
	remainingIDs := slices.DeleteFunc(c.state.Tenants.ListIDs(), func(tenantID uint64) bool { return tenantID <= lastID })
	slices.Sort(remainingIDs)
	page := api.UsagePage{Tenants: c.describeUsage(remainingIDs[:min(limit, len(remainingIDs))])}
	if len(remainingIDs) > limit {
		page.Cursor = new(fmt.Sprintf("%016x", remainingIDs[limit-1]))
	}
	return http.StatusOK, page, nil
}

func (c *call) describeUsage(tenantIDs []uint64) []api.TenantUsage {
	storage := broadcast.MeasureUsage(c.Context(), c.router, tenantIDs, usageTimeout)
	rows := make([]api.TenantUsage, 0, len(tenantIDs))
	for _, tenantID := range tenantIDs {
		requests, tenant := c.state.Requests.Get(tenantID), c.state.Tenants.FindByID(tenantID)
		if tenant == nil { // It was purged meanwhile.
			continue
		}
		described := c.describeTenant(tenant)
		row := api.TenantUsage{ID: described.ID, Name: described.Name, State: described.State, Requests: requests.DescribeRequests(), ByteHours: requests.ByteHours}
		if stored := storage[tenantID]; stored.IsComplete {
			row.Storage = &api.Usage{KeyCount: stored.KeyCount, ValueBytes: stored.ValueBytes, HistoryBytes: stored.HistoryBytes}
		}
		rows = append(rows, row)
	}
	return rows
}

func (c *call) listBusiestTenants() (busiest []api.BusyTenant) {
	for _, row := range c.state.Requests.ListBusiest(c.leader.GetClockMs(), busiestTenantCount) {
		if tenant := c.state.Tenants.FindByID(row.TenantID); tenant != nil {
			busiest = append(busiest, api.BusyTenant{Name: tenant.Name, Requests: row.DescribeRequests()})
		}
	}
	return busiest
}
