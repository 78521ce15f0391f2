package display

import (
	"cmp"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/corvane/certkv/client/admin"
)

var requestHeadings = []any{"READS", "WRITES", "LISTS", "RECEIVED", "SENT"}

func listRequestCells(counts admin.RequestCounts) []any {
	return []any{counts.ReadCount, counts.WriteCount, counts.ListCount, humanize.IBytes(counts.ReceivedBytes), humanize.IBytes(counts.SentBytes)}
}

// AddTenantUsage shows one row per tenant, ordered by name.
func AddTenantUsage(table *Table, page *admin.UsagePage) {
	table.AddRow(append([]any{"NAME", "STATE", "KEYS", "SIZE"}, requestHeadings...)...)
	compareNames := func(a, b admin.TenantUsage) int { return cmp.Compare(a.Name, b.Name) }
	for _, tenant := range slices.SortedFunc(slices.Values(page.Tenants), compareNames) {
		cells := []any{tenant.Name, tenant.State, unknownText, unknownText}
		if tenant.Storage != nil {
			cells[2], cells[3] = tenant.Storage.KeyCount, humanize.IBytes(tenant.Storage.ValueBytes)
		}
		table.AddRow(append(cells, listRequestCells(tenant.Requests)...)...)
	}
}

func addBusiestTenants(table *Table, tenants []admin.BusyTenant) {
	if len(tenants) > 0 {
		table.AddRow()
		table.AddRow(append([]any{"BUSIEST TENANTS (1 MIN)"}, requestHeadings...)...)
	}
	for _, tenant := range tenants {
		table.AddRow(append([]any{tenant.Name}, listRequestCells(tenant.Requests)...)...)
	}
}
