package main

import (
	"github.com/spf13/cobra"

	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cli/display"
)

const tokenNameUsage = "label of the token in lists and the audit log, up to 64 bytes"

func newTenantsCommand() *cobra.Command {
	return newParentCommand("tenant", "Manage tenants, their limits and their tokens",
		newTenantCreateCommand(),
		newTenantListCommand(),
		newAdminCommand("show NAME", "Show a tenant's usage, limits and tokens", expectArguments(1, 1), func(call *adminCall) error {
			return show(call, display.AddTenant)(call.client.GetTenant(call.ctx, call.arguments[0]))
		}),
		newAdminCommand("usage", "Show every tenant's storage, and its requests and bytes since its creation", cobra.NoArgs, func(call *adminCall) error {
			return show(call, display.AddTenantUsage)(call.client.ListUsage(call.ctx))
		}),
		newTenantSetCommand(),
		newAdminCommand("delete NAME", "Disable a tenant, and purge its data after the retention period", expectArguments(1, 1), func(call *adminCall) error {
			return show(call, display.AddTenant)(call.client.DeleteTenant(call.ctx, call.arguments[0]))
		}),
		newAdminCommand("restore NAME|ID", "Undo a deletion during the retention period", expectArguments(1, 1), func(call *adminCall) error {
			return show(call, display.AddTenant)(call.client.RestoreTenant(call.ctx, call.arguments[0]))
		}),
		newTenantPurgeCommand(),
		newTenantTokenCommand(),
	)
}

func addTenantSettingFlags(command *cobra.Command, settings *admin.CreateTenantRequest, quota *byteSize) {
	command.Flags().Uint32Var(&settings.RequestsPerSecond, "rate-limit", 0, "requests per second; 0 means unlimited")
	command.Flags().BoolVar(&settings.IsRateLimitClusterWide, "cluster-wide", false, "apply the rate limit to all gateways together, not to each")
	command.Flags().Var(quota, "quota", "total size of keys, values and metadata, such as 10GiB; 0 means unlimited")
	command.Flags().StringVar(&settings.Title, "title", "", "title of its Workers KV namespace")
	command.Flags().StringSliceVar(&settings.AllowedOrigins, "allowed-origins", nil, "origins whose pages may call the API, such as https://app.example.com, or *; empty disables CORS")
	command.Flags().BoolVar(&settings.HasAtomicWrites, "atomic-writes", false, "permit atomic writes of several keys, and wait until one index group owns the tenant")
	command.Flags().Var((*period)(&settings.History), "history", "keep replaced and deleted values this long, such as 24h or 7d; 0 discards them")
}

func newTenantCreateCommand() *cobra.Command {
	var request admin.CreateTenantRequest
	var quota byteSize
	command := newAdminCommand("create NAME", "Create a tenant and show its first token, once", expectArguments(1, 1), func(call *adminCall) error {
		request.Name, request.QuotaBytes = call.arguments[0], uint64(quota)
		return show(call, display.AddCreatedTenant)(call.client.CreateConfiguredTenant(call.ctx, request))
	})
	addTenantSettingFlags(command, &request, &quota)
	command.Flags().StringVar(&request.TokenName, "token-name", "", tokenNameUsage)
	return command
}

func newTenantListCommand() *cobra.Command {
	var cursor string
	var limit int
	command := newAdminCommand("list", "List tenants", cobra.NoArgs, func(call *adminCall) error {
		return show(call, display.AddTenants)(call.client.GetTenantPage(call.ctx, cursor, limit))
	})
	command.Flags().IntVar(&limit, "limit", 0, "show one page with this many names, up to 10000; 0 means all")
	command.Flags().StringVar(&cursor, "cursor", "", "continue after the page that had this cursor")
	return command
}

func newTenantSetCommand() *cobra.Command {
	var settings admin.CreateTenantRequest
	var quota byteSize
	command := newAdminCommand("set NAME", "Change a tenant's limits or title", expectArguments(1, 1), func(call *adminCall) error {
		return show(call, display.AddTenant)(call.client.UpdateTenant(call.ctx, call.arguments[0], admin.UpdateTenantRequest{
			RequestsPerSecond:      selectIfChanged(call.command, "rate-limit", settings.RequestsPerSecond),
			IsRateLimitClusterWide: selectIfChanged(call.command, "cluster-wide", settings.IsRateLimitClusterWide),
			QuotaBytes:             selectIfChanged(call.command, "quota", uint64(quota)),
			Title:                  selectIfChanged(call.command, "title", settings.Title),
			History:                selectIfChanged(call.command, "history", settings.History),
			HasAtomicWrites:        selectIfChanged(call.command, "atomic-writes", settings.HasAtomicWrites),
			AllowedOrigins:         selectIfChanged(call.command, "allowed-origins", settings.AllowedOrigins),
		}))
	})
	addTenantSettingFlags(command, &settings, &quota)
	command.MarkFlagsOneRequired("allowed-origins", "atomic-writes", "history", "rate-limit", "cluster-wide", "quota", "title")
	return command
}

func newTenantTokenCommand() *cobra.Command {
	var request admin.CreateTokenRequest
	create := newAdminCommand("create TENANT", "Add a token and show it, once", expectArguments(1, 1), func(call *adminCall) error {
		return show(call, display.AddCreatedToken)(call.client.CreateTenantToken(call.ctx, call.arguments[0], request))
	})
	create.Flags().BoolVar(&request.ReadOnly, "read-only", false, "permit only get and list")
	create.Flags().StringVar(&request.Name, "name", "", tokenNameUsage)
	return newParentCommand("token", "Manage a tenant's tokens", create,
		newAdminCommand("list TENANT", "List a tenant's tokens", expectArguments(1, 1), func(call *adminCall) error {
			tenant, err := call.client.GetTenant(call.ctx, call.arguments[0])
			if err != nil {
				return err
			}
			return show(call, display.AddTokens)(&admin.TokenList{Tokens: tenant.Tokens}, nil)
		}),
		newAdminCommand("revoke TENANT TOKEN_ID", "Revoke a token", expectArguments(2, 2), func(call *adminCall) error {
			return call.confirm(call.client.RevokeTenantToken(call.ctx, call.arguments[0], call.arguments[1]), "Revoked token %s.", call.arguments[1])
		}),
	)
}

func newAdminTokenCommand() *cobra.Command {
	var request admin.CreateTokenRequest
	create := newAdminCommand("create", "Add an admin token and show it, once", cobra.NoArgs, func(call *adminCall) error {
		return show(call, display.AddCreatedToken)(call.client.CreateClusterToken(call.ctx, request))
	})
	create.Flags().StringVar(&request.Name, "name", "", tokenNameUsage)
	create.Flags().BoolVar(&request.ReadOnly, "monitoring", false, "permit only metrics, the status and usage; the token is listed as read-only")
	create.Flags().BoolVar(&request.Edge, "edge", false, "permit every tenant's routes, with that tenant's limits and bill, and no admin route")
	create.MarkFlagsMutuallyExclusive("monitoring", "edge")
	return newParentCommand("admin-token", "Manage admin tokens; to rotate, create a new one and revoke the old", create,
		newAdminCommand("list", "List admin tokens", cobra.NoArgs, func(call *adminCall) error {
			return show(call, display.AddTokens)(call.client.ListAdminTokens(call.ctx))
		}),
		newAdminCommand("revoke TOKEN_ID", "Revoke an admin token", expectArguments(1, 1), func(call *adminCall) error {
			return call.confirm(call.client.RevokeAdminToken(call.ctx, call.arguments[0]), "Revoked admin token %s.", call.arguments[0])
		}),
		newAdminCommand("rotate-secret", "Replace the secret that signs scoped tokens, which revokes all of them", cobra.NoArgs, func(call *adminCall) error {
			return call.confirm(call.client.RotateTokenSecret(call.ctx), "Revoked all scoped tokens.")
		}),
	)
}
