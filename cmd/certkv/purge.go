package main

import "github.com/spf13/cobra"

func newTenantPurgeCommand() *cobra.Command {
	var isWait bool
	command := newAdminCommand("purge ID", "Purge a deleted tenant now, irreversibly", expectArguments(1, 1), func(call *adminCall) error {
		tenantID := call.arguments[0]
		purge, err := call.client.PurgeTenant(call.ctx, tenantID)
		if isWait && err == nil {
			err = call.client.WaitUntilPurged(call.ctx, tenantID)
		}
		switch {
		case err != nil:
			return err
		case purge.TenantName == "" && isWait:
			return call.confirm(nil, "An earlier purge has ended: its keys are removed and its values collected. This command started no purge, because no tenant has the id %s; if you expected one, see `certkv tenant list`.", tenantID)
		case purge.TenantName == "": // A tombstone has only a part of the id.
			return call.confirm(nil, "No tenant has the id %s, so this command started no purge. Either an earlier one did, or the id is wrong: see `certkv tenant list`.", tenantID)
		case isWait:
			return call.confirm(nil, "Tenant %s (%s) is purged: its keys are removed and its values collected.", tenantID, purge.TenantName)
		}
		return call.confirm(nil, "The purge of tenant %s (%s) has started. Repeat the command with --wait to await its end.", tenantID, purge.TenantName)
	})
	command.Flags().BoolVar(&isWait, "wait", false, "return once its keys are removed, and a reconciliation has collected its values")
	return command
}
