package main

import "github.com/spf13/cobra"

func newTenantPurgeCommand() *cobra.Command {
	var isWait bool
	command := newAdminCommand("purge ID", "Purge a deleted tenant now, irreversibly", expectArguments(1, 1), func(call *adminCall) error {
		tenantID := call.arguments[0]
		_, err := call.client.PurgeTenant(call.ctx, tenantID)
		if isWait && err == nil {
			return call.confirm(call.client.WaitUntilPurged(call.ctx, tenantID), "Tenant %s is purged: its keys are removed and its values collected.", tenantID)
		}
		return call.confirm(err, "The purge of tenant %s has started. Repeat the command with --wait to await its end.", tenantID)
	})
	command.Flags().BoolVar(&isWait, "wait", false, "return once its keys are removed, and a reconciliation has collected its values")
	return command
}
