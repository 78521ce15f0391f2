package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/internal/cli/display"
	"github.com/corvane/certkv/internal/encoding/attribute"
)

const asOfUsage = "a time in the tenant's history: Unix seconds, RFC 3339, or an age such as 10m"

// pastTime is the value of --as-of.
type pastTime time.Time

func (p *pastTime) Type() string { return "time" }

func (p *pastTime) String() string {
	if time.Time(*p).IsZero() {
		return ""
	}
	return attribute.FormatUnixMs(time.Time(*p).UnixMilli())
}

func (p *pastTime) Set(text string) error {
	var age period
	if unixMs, ok := attribute.ParseUnixMs(text); ok {
		*p = pastTime(time.UnixMilli(unixMs))
	} else if instant, err := time.Parse(time.RFC3339, text); err == nil && instant.Unix() >= 0 {
		*p = pastTime(instant)
	} else if age.Set(text) == nil {
		*p = pastTime(time.Now().Add(-time.Duration(age)))
	} else {
		return errors.New("expected Unix seconds, a time in RFC 3339, or an age such as 10m")
	}
	return nil
}

func newVersionsCommand() *cobra.Command {
	var limit uint64
	command := newTenantCommand("versions KEY", "List the versions in a key's history, newest first", expectArguments(1, 1), func(call *tenantCall) error {
		return display.WriteVersions(call.command.OutOrStdout(), call.client.ListVersions(call.ctx, call.arguments[0]), call.isJSON, limit)
	})
	command.Flags().Uint64Var(&limit, "limit", 0, "stop after this many versions (default: all)")
	return command
}

func newRevertCommand() *cobra.Command {
	var asOf pastTime
	var options client.RevertOptions
	command := newTenantCommand("revert PREFIX", "Make the keys with a prefix what they were at an earlier time", expectArguments(1, 1), func(call *tenantCall) error {
		actions := bufio.NewWriter(call.command.OutOrStdout())
		options.OnAction = func(key string, action client.RevertAction) {
			if action == client.RevertConflict {
				fmt.Fprintln(call.command.ErrOrStderr(), "changed during the revert:", display.Quote(key))
			} else if options.IsDryRun && !call.isJSON {
				fmt.Fprintf(actions, "%-7s  %s\n", action, display.Quote(key))
			}
		}
		result, err := call.client.Revert(call.ctx, call.arguments[0], time.Time(asOf), options)
		if err = errors.Join(err, actions.Flush()); err != nil && (options.IsDryRun || result == client.RevertResult{}) {
			return err
		} else if err != nil {
			return fmt.Errorf("after %d restored and %d deleted keys; repeat the command with --as-of %s: %w", result.RestoredCount, result.DeletedCount, &asOf, err)
		}
		summary := display.Revert{RevertResult: result, AsOf: json.Number(asOf.String()), IsDryRun: options.IsDryRun}
		if err := show(call, display.AddRevert)(&summary, nil); err != nil || result.ConflictCount == 0 {
			return err
		}
		return fmt.Errorf("%d keys changed during the revert, and were left; to revert them too, repeat the command with --as-of %s", result.ConflictCount, &asOf)
	})
	command.Long = command.Short + ".\nIt restores the keys that were changed or deleted since, and deletes the newer ones. Each is a new write, so a revert can be reverted."
	command.Example = "  certkv revert www/ --as-of 10m --dry-run"
	command.Flags().Var(&asOf, "as-of", asOfUsage)
	command.Flags().BoolVar(&options.IsDryRun, "dry-run", false, "list the changes, and make none")
	_ = command.MarkFlagRequired("as-of") // The flag exists.
	return command
}
