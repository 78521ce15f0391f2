package display

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/corvane/certkv/client/admin"
)

func addRefusedTenants(table *Table, tenants []admin.RefusedTenant) {
	if len(tenants) > 0 {
		table.AddRow()
		table.AddRow("REFUSED TENANTS (1 MIN)", "REQUESTS BY STATUS")
	}
	for _, tenant := range tenants {
		var counts []string
		for _, status := range slices.Sorted(maps.Keys(tenant.RefusalCounts)) {
			counts = append(counts, fmt.Sprintf("%d: %d", status, tenant.RefusalCounts[status]))
		}
		table.AddRow(tenant.Name, strings.Join(counts, ", "))
	}
}

func addHotKeys(table *Table, keys []admin.HotKey) {
	if len(keys) > 0 {
		table.AddRow()
		table.AddRow("HOT KEYS (1 MIN)", "REQUESTS", "KEY")
	}
	for _, key := range keys {
		table.AddRow(key.Tenant, key.RequestCount, cmp.Or(key.Key, "(needs an admin token)"))
	}
}
