package main

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cli/discovery"
	"github.com/corvane/certkv/internal/cli/display"
	"github.com/corvane/certkv/internal/platform/tuning"
)

// invocation is one run of a command that calls the API through a client of type Client.
type invocation[Client any] struct {
	command   *cobra.Command
	ctx       context.Context
	arguments []string
	client    Client
	target    *discovery.Target
	config    client.Config
	isJSON    bool
}

type (
	tenantCall = invocation[*client.Client]
	adminCall  = invocation[*admin.Client]
)

func newTenantCommand(use, summary string, arguments cobra.PositionalArgs, run func(*tenantCall) error) *cobra.Command {
	return newAPICommand(&cobra.Command{Use: use, Short: summary, Args: arguments}, &discovery.Target{}, client.New, run)
}

func newAdminCommand(use, summary string, arguments cobra.PositionalArgs, run func(*adminCall) error) *cobra.Command {
	return newAPICommand(&cobra.Command{Use: use, Short: summary, Args: arguments}, &discovery.Target{IsAdmin: true}, admin.New, run)
}

func newAPICommand[Client interface{ Close() }](
	command *cobra.Command, target *discovery.Target, connect func(client.Config) (Client, error), run func(*invocation[Client]) error,
) *cobra.Command {
	flags := command.Flags()
	flags.StringSliceVar(&target.Endpoints, "endpoints", nil, "gateway URLs (environment: "+discovery.EndpointsVariable+")")
	flags.StringVar(&target.ClusterDirectory, "cluster-dir", "", "directory of a local cluster (environment: "+discovery.ClusterDirectoryVariable+"; default: that of make up)")
	flags.StringVar(&target.TokenFile, "token-file", "", "file with the token (default: the value of "+target.GetTokenVariable()+", or the local cluster's)")
	flags.StringVar(&target.AuthorityFile, "ca-file", "", "PEM certificates to trust for HTTPS (environment: "+discovery.AuthorityFileVariable+")")
	// The default exceeds the stall timeout, so that a silent gateway is followed by another.
	flags.DurationVar(&target.RetryTimeout, "retry-timeout", 30*time.Second, "how long to retry a request, up to 50s; 0 makes one attempt")
	isJSON := flags.Bool("json", false, "write the result as JSON")
	command.MarkFlagsMutuallyExclusive("endpoints", "cluster-dir")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		tuning.SetHeadroom(50, 64<<20) // Most commands then end before the first collection, which starts a thread per core.
		call := &invocation[Client]{command: command, ctx: command.Context(), arguments: arguments, target: target, isJSON: *isJSON}
		if call.config, err = target.Resolve(); err != nil {
			return err
		}
		var firstRetry sync.Once
		call.config.OnRetry = func(err error) {
			firstRetry.Do(func() { fmt.Fprintln(command.ErrOrStderr(), "retrying:", display.Escape(err.Error())) })
		}
		if call.client, err = connect(call.config); err != nil {
			return err
		}
		defer call.client.Close()
		return addRetryAdvice(command, run(call))
	}
	return command
}

// addRetryAdvice ends an unknown outcome's message with its token, if the command can repeat its write.
func addRetryAdvice(command *cobra.Command, err error) error {
	switch unknown, isUnknown := errors.AsType[*client.OutcomeUnknownError](err); {
	case !isUnknown || command.Flags().Lookup("retry-token") == nil:
		return err
	case unknown.IsFinal:
		return fmt.Errorf("%w; no repetition can tell the outcome, so read the key", err)
	default:
		return fmt.Errorf("%w; to repeat the write without a second effect, add --retry-token=%s", err, unknown.RetryToken)
	}
}

// show returns a function that writes the result of an API call as a table or as JSON, or passes its error on.
func show[Client, Result any](call *invocation[Client], addRows func(*display.Table, *Result)) func(*Result, error) error {
	return func(result *Result, err error) error {
		if err != nil {
			return err
		}
		if call.isJSON {
			return call.classifyOutputError(display.WriteJSON(call.command.OutOrStdout(), result))
		}
		table := display.NewTable(call.command.OutOrStdout())
		addRows(table, result)
		return call.classifyOutputError(table.Flush())
	}
}

// confirm reports the success of an API call that has no result, or passes its error on.
func (i *invocation[Client]) confirm(err error, format string, values ...any) error {
	if err != nil {
		return err
	}
	if i.isJSON {
		return i.classifyOutputError(display.WriteJSON(i.command.OutOrStdout(), struct{}{}))
	}
	_, err = fmt.Fprintln(i.command.OutOrStdout(), display.Escape(fmt.Sprintf(format, values...)))
	return i.classifyOutputError(err)
}

// selectIfChanged returns value if the named flag was given, and nil otherwise.
func selectIfChanged[Value any](command *cobra.Command, flagName string, value Value) *Value {
	if command.Flags().Changed(flagName) {
		return &value
	}
	return nil
}
