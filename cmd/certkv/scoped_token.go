package main

import (
	"cmp"

	"github.com/spf13/cobra"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/internal/cli/display"
)

func newScopedTokenCommand() *cobra.Command {
	var scope client.Scope
	var key, prefix string
	var operations []string
	command := newTenantCommand("scoped-token", "Sign an expiring token for one key or prefix", cobra.NoArgs, func(call *tenantCall) error {
		scope.Key, scope.IsPrefix = cmp.Or(key, prefix), prefix != "" || scope.IsPrefix
		for _, operation := range operations {
			scope.Operations = append(scope.Operations, client.Operation(operation))
		}
		return show(call, display.AddScopedToken)(call.client.CreateScopedToken(call.ctx, scope))
	})
	command.Example = "  certkv scoped-token --key report.pdf --ttl 1h\n  certkv scoped-token --prefix uploads/17/ --operations write --max-bytes 5MiB"
	flags := command.Flags()
	flags.StringVar(&key, "key", "", "the token's only key")
	flags.StringVar(&prefix, "prefix", "", "the prefix of the token's keys")
	flags.BoolVar(&scope.IsPrefix, "all", false, "cover all keys")
	flags.StringSliceVar(&operations, "operations", []string{string(client.OperationRead)}, "some of read, write, delete and list")
	flags.Var((*timeToLive)(&scope.TTL), "ttl", "time until the token expires, up to 168h (default: 10m)")
	flags.Var((*byteSize)(&scope.MaxBytes), "max-bytes", "largest value that the token may write")
	command.MarkFlagsOneRequired("key", "prefix", "all")
	command.MarkFlagsMutuallyExclusive("key", "prefix", "all")
	return command
}
