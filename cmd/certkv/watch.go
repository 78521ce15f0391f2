package main

import (
	"github.com/spf13/cobra"

	"github.com/corvane/certkv/internal/cli/display"
)

func newWatchCommand() *cobra.Command {
	var cursor string
	command := newTenantCommand("watch [PREFIX]", "Print the changes of keys until interrupted", expectArguments(0, 1), func(call *tenantCall) error {
		prefix := append(call.arguments, "")[0]
		for page, err := range call.client.FollowChanges(call.ctx, prefix, cursor) {
			if err == nil {
				err = display.WriteChanges(call.command.OutOrStdout(), page, call.isJSON)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	command.Flags().StringVar(&cursor, "cursor", "", "continue after the line of --json that has this cursor (default: start now)")
	return command
}
