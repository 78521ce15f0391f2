package display

import (
	"cmp"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/corvane/certkv/client/admin"
)

// AddCreatedTenant shows a new tenant and its token.
func AddCreatedTenant(table *Table, tenant *admin.CreateTenantResponse) {
	table.AddRow("name", tenant.Name)
	table.AddRow("token id", tenant.TokenID)
	table.AddRow("token", tenant.Token)
}

// AddTenants shows one row per tenant.
func AddTenants(table *Table, list *admin.TenantList) {
	table.AddRow("NAME", "STATE", "TOKENS", "QUOTA", "RATE LIMIT")
	for _, tenant := range list.Tenants {
		table.AddRow(tenant.Name, describeTenantState(&tenant), len(tenant.Tokens), formatQuota(tenant.QuotaBytes), describeRateLimit(&tenant))
	}
	if list.Cursor != "" {
		table.AddRow()
		table.AddRow("next page: --cursor " + list.Cursor)
	}
}

func describeRateLimit(tenant *admin.Tenant) string {
	if tenant.RequestsPerSecond > 0 && tenant.IsRateLimitClusterWide {
		return formatRateLimit(tenant.RequestsPerSecond) + " cluster-wide"
	}
	return formatRateLimit(tenant.RequestsPerSecond)
}

// AddTenant shows one tenant and its tokens.
func AddTenant(table *Table, tenant *admin.Tenant) {
	table.AddRow("name", tenant.Name)
	if tenant.Title != "" {
		table.AddRow("title", tenant.Title)
	}
	table.AddRow("id", tenant.ID)
	table.AddRow("state", describeTenantState(tenant))
	if tenant.Usage != nil {
		table.AddRow("keys", tenant.Usage.KeyCount)
		table.AddRow("size", humanize.IBytes(tenant.Usage.ValueBytes))
	}
	table.AddRow("quota", formatQuota(tenant.QuotaBytes))
	table.AddRow("rate limit", describeRateLimit(tenant))
	if tenant.History != 0 {
		table.AddRow("history", tenant.History)
	}
	if tenant.Usage != nil && tenant.Usage.HistoryBytes > 0 {
		table.AddRow("history size", humanize.IBytes(tenant.Usage.HistoryBytes))
	}
	if tenant.HasAtomicWrites {
		table.AddRow("atomic writes", "enabled")
	}
	if len(tenant.AllowedOrigins) > 0 {
		table.AddRow("allowed origins", strings.Join(tenant.AllowedOrigins, ","))
	}
	table.AddRow()
	AddTokens(table, &admin.TokenList{Tokens: tenant.Tokens})
}

func describeTenantState(tenant *admin.Tenant) string {
	switch {
	case tenant.State == admin.TenantDeleted:
		return "deleted, purged in " + time.Duration(tenant.RetentionRemaining).Round(time.Second).String()
	case tenant.IsOverQuota:
		return tenant.State + ", over quota"
	}
	return tenant.State
}

// AddTokens shows one row per token.
func AddTokens(table *Table, list *admin.TokenList) {
	table.AddRow("TOKEN ID", "ACCESS", "CREATED", "NAME")
	for _, token := range list.Tokens {
		table.AddRow(token.ID, describeAccess(&token), formatTime(token.CreatedAt), cmp.Or(token.Name, "-"))
	}
}

// AddCreatedToken shows a new token.
func AddCreatedToken(table *Table, token *admin.Token) {
	table.AddRow("token id", token.ID)
	if token.Name != "" {
		table.AddRow("name", token.Name)
	}
	table.AddRow("access", describeAccess(token))
	table.AddRow("token", token.Token)
}

func describeAccess(token *admin.Token) string {
	if token.Edge {
		return "edge"
	}
	if token.ReadOnly {
		return "read-only"
	}
	return "read-write"
}
