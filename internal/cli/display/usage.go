package display

import (
	"cmp"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/corvane/certkv/client/admin"
)

var requestHeadings = []any{"READS", "WRITES", "LISTS", "RECEIVED", "SENT", "KEYS READ", "KEYS WRITTEN"}

func listRequestCells(counts admin.RequestCounts) []any {
	return []any{
		counts.ReadCount, counts.WriteCount, counts.ListCount, humanize.IBytes(counts.ReceivedBytes), humanize.IBytes(counts.SentBytes),
		counts.ReadKeyCount, counts.WrittenKeyCount,
	}
}

func formatByteHours(byteHours uint64) string { return humanize.IBytes(byteHours) + "-hours" }

// AddTenantUsage shows one row per tenant, ordered by name.
func AddTenantUsage(table *Table, page *admin.UsagePage) {
	table.AddRow(slices.Concat([]any{"NAME", "STATE", "KEYS", "SIZE"}, requestHeadings, []any{"STORED"})...)
	compareNames := func(a, b admin.TenantUsage) int { return cmp.Compare(a.Name, b.Name) }
	for _, tenant := range slices.SortedFunc(slices.Values(page.Tenants), compareNames) {
		cells := []any{tenant.Name, tenant.State, unknownText, unknownText}
		if tenant.Storage != nil {
			cells[2], cells[3] = tenant.Storage.KeyCount, humanize.IBytes(tenant.Storage.ValueBytes)
		}
		table.AddRow(slices.Concat(cells, listRequestCells(tenant.Requests), []any{formatByteHours(tenant.ByteHours)})...)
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
