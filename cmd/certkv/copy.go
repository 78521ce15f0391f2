package main

import (
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/internal/cli/display"
)

func newCopyKeyCommand() *cobra.Command {
	var options client.PutOptions
	var metadata string
	var isHash bool
	var asOf pastTime
	command := newTenantCommand("copy SOURCE KEY", "Store a value that the tenant already has, without an upload", expectArguments(2, 2), func(call *tenantCall) error {
		options.Metadata = []byte(metadata)
		if isHash {
			return show(call, display.AddWriteResult)(call.client.PutByHash(call.ctx, call.arguments[1], call.arguments[0], &options))
		} else if call.command.Flags().Changed("as-of") {
			return show(call, display.AddWriteResult)(call.client.CopyAsOf(call.ctx, call.arguments[0], time.Time(asOf), call.arguments[1], &options))
		}
		return show(call, display.AddWriteResult)(call.client.Copy(call.ctx, call.arguments[0], call.arguments[1], &options))
	})
	command.Flags().BoolVar(&isHash, "hash", false, "SOURCE is the hash of a value, not a key")
	command.Flags().Var(&asOf, "as-of", "copy SOURCE as it was at "+asOfUsage)
	command.MarkFlagsMutuallyExclusive("hash", "as-of")
	addPutFlags(command, &options, &metadata)
	return command
}

func newRenewExpiryCommand() *cobra.Command {
	var options client.RenewOptions
	command := newTenantCommand("renew KEY", "Change a key's expiry without sending its value", expectArguments(1, 1), func(call *tenantCall) error {
		return show(call, display.AddWriteResult)(call.client.RenewExpiry(call.ctx, call.arguments[0], options))
	})
	flags := command.Flags()
	flags.Var((*timeToLive)(&options.TTL), "ttl", ttlUsage)
	flags.Var((*unixTime)(&options.ExpiresAt), "expires-at", expiresAtUsage)
	flags.Var(keyVersion{&options.IfVersion}, "if-version", ifVersionUsage)
	addRepetitionFlags(command, &options.IdempotencyKey, &options.RetryToken)
	command.MarkFlagsOneRequired("ttl", "expires-at")
	return command
}

func newDeletePrefixCommand() *cobra.Command {
	var isAll bool
	command := newTenantCommand("delete-prefix [PREFIX]", "Delete all keys with a prefix, not atomically", expectArguments(0, 1), func(call *tenantCall) (err error) {
		var result display.Deletion
		switch {
		case isAll == (len(call.arguments) == 1):
			return errors.New("expected exactly one of PREFIX and --all")
		case isAll:
			result.DeletedCount, err = call.client.DeleteAll(call.ctx)
		default:
			result.DeletedCount, err = call.client.DeletePrefix(call.ctx, call.arguments[0])
		}
		return show(call, display.AddDeletion)(&result, err)
	})
	command.Flags().BoolVar(&isAll, "all", false, "delete every key of the tenant")
	return command
}
