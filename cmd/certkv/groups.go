package main

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"al.essio.dev/pkg/shellescape"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cli/display"
	"github.com/corvane/certkv/internal/platform/fileutil"
)

var errNotConfirmed = errors.New("nothing was changed; answer yes at a terminal, or pass --yes")

func newGroupCommand() *cobra.Command {
	return newParentCommand("group", "Manage the Raft groups of the control layer",
		newAdminCommand("list", "List groups with their leaders and voters", cobra.NoArgs, func(call *adminCall) error {
			status, err := call.client.GetStatus(call.ctx)
			if err != nil {
				return err
			}
			return show(call, display.AddGroups)(&status.Groups, nil)
		}),
		newAdminCommand("add", "Add an index group", cobra.NoArgs, func(call *adminCall) error {
			addGroup := func(table *display.Table, group *admin.Group) { display.AddGroups(table, &[]admin.Group{*group}) }
			return show(call, addGroup)(call.client.AddIndexGroup(call.ctx))
		}),
		newAdminCommand("confirm-time TIME", "Accept a step of the clocks, if they show TIME", expectArguments(1, 1), func(call *adminCall) error {
			now, err := time.Parse(time.RFC3339, call.arguments[0])
			if err != nil {
				return fmt.Errorf("TIME is %q, expected the current time in the form 2027-01-31T23:59:00Z", call.arguments[0])
			}
			return call.confirm(call.client.ConfirmTime(call.ctx, now), "Every index group has accepted the time.")
		}),
		newDeclareLostCommand(),
		newAcceptRollbackCommand(),
		newSkipWitnessesCommand(),
	)
}

func newSkipWitnessesCommand() *cobra.Command {
	var isConfirmed bool
	summary := "Serve without the storage nodes that could show a rollback; only if no control disk was restored"
	command := newRecoveryCommand("skip-witnesses", summary, cobra.NoArgs, func(call *adminCall) error {
		if !isConfirmed && !askForConfirmation(call, "confirm that no control node runs on a restored disk") {
			return errNotConfirmed
		}
		return call.confirm(call.client.SkipWitnesses(call.ctx), "The control nodes no longer wait for silent witnesses.")
	})
	command.Flags().BoolVar(&isConfirmed, "yes", false, "do not ask for confirmation")
	return command
}

func newAcceptRollbackCommand() *cobra.Command {
	var isConfirmed bool
	summary := "Continue from control disks that are older than the storage nodes; loses the changes that they lack"
	command := newRecoveryCommand("accept-rollback", summary, cobra.NoArgs, func(call *adminCall) error {
		accept := func(confirm bool) error {
			return show(call, display.AddAcceptedRollback)(call.client.AcceptRollback(call.ctx, admin.AcceptRollbackRequest{Confirm: confirm}))
		}
		if !isConfirmed {
			if err := accept(false); err != nil {
				return err
			}
			if !askForConfirmation(call, "accept the rollback") {
				return errNotConfirmed
			}
		}
		return accept(true)
	})
	command.Flags().BoolVar(&isConfirmed, "yes", false, "do not ask for confirmation")
	return command
}

func newDeclareLostCommand() *cobra.Command {
	var isConfirmed bool
	var directory string
	var stoppedNodes []string
	summary := "Continue groups without control nodes that will never return; may lose acknowledged writes"
	command := newAdminCommand("declare-lost NODE...", summary, expectArguments(1, math.MaxInt), func(call *adminCall) error {
		signature, err := signLossDeclaration(call, directory)
		if err != nil {
			return err
		}
		declare := func(confirm bool) (*admin.DeclareLostResponse, error) {
			request := admin.DeclareLostRequest{Nodes: call.arguments, StoppedNodes: stoppedNodes, Confirm: confirm, Signature: signature}
			response, err := call.client.DeclareLost(call.ctx, request)
			return response, completeSuggestedCommand(call.command, err)
		}
		if !isConfirmed {
			if err := show(call, display.AddDeclaredLost)(declare(false)); err != nil {
				return err
			}
			if !askForConfirmation(call, "declare these nodes lost") {
				return errNotConfirmed
			}
		}
		response, err := declare(true)
		if err != nil {
			return err
		}
		return show(call, display.AddDeclaredLost)(response, call.target.RecordRemoval(call.arguments...))
	})
	command.Flags().StringSliceVar(&stoppedNodes, "stopped", nil, "storage nodes and gateways that do not answer, and that you know to be stopped")
	command.Flags().BoolVar(&isConfirmed, "yes", false, "do not ask for confirmation")
	command.Flags().StringVar(&directory, "dir", "", authorityUsage)
	return command
}

// completeSuggestedCommand appends the flags of command to the command line that ends a refusal for silent nodes.
func completeSuggestedCommand(command *cobra.Command, err error) error {
	refusal, ok := errors.AsType[*client.Error](err)
	if !ok || refusal.Code != admin.CodeNodesSilent {
		return err
	}
	words := []string{refusal.Message}
	command.Flags().Visit(func(flag *pflag.Flag) {
		value := flag.Value.String()
		if list, ok := flag.Value.(pflag.SliceValue); ok {
			value = strings.Join(list.GetSlice(), ",")
		}
		if flag.Name != "stopped" {
			words = append(words, "--"+flag.Name+"="+shellescape.Quote(value))
		}
	})
	return errors.New(strings.Join(words, " "))
}

// signLossDeclaration returns no signature if the default directory has no readable authority, because the cluster may need none.
func signLossDeclaration(call *adminCall, directory string) ([]byte, error) {
	authority, err := loadAuthority(call, directory)
	switch {
	case err == nil:
		return authority.SignLossDeclaration(call.config.Token, call.arguments)
	case directory != "":
		return nil, fmt.Errorf("--dir: %w", err)
	}
	return nil, nil
}

func askForConfirmation(call *adminCall, action string) bool {
	if !display.IsTerminal(call.command.InOrStdin()) {
		return false
	}
	fmt.Fprintf(call.command.ErrOrStderr(), "Type yes to %s: ", action)
	var answer string
	_, err := fmt.Fscanln(fileutil.NewCancelableReader(call.ctx, call.command.InOrStdin()), &answer)
	return err == nil && answer == "yes"
}

func newRangeCommand() *cobra.Command {
	var request admin.MoveRangeRequest
	move := newAdminCommand("move", "Move keys to another index group, and wait for it", cobra.NoArgs, func(call *adminCall) error {
		return call.confirm(call.client.MoveRange(call.ctx, request), "Moved the range to group %d.", request.GroupID)
	})
	move.Flags().StringVar(&request.Tenant, "tenant", "", "tenant whose keys --start and --end are; without it they are index keys in hexadecimal")
	move.Flags().StringVar(&request.Start, "start", "", "first key to move")
	move.Flags().StringVar(&request.End, "end", "", "first key not to move (default: the end)")
	move.Flags().Uint32Var(&request.GroupID, "group", 0, "id of the target group")
	move.Flags().BoolVar(&request.AcceptLoss, "accept-loss", false,
		"take only keys without an owner after a loss, or those that the group stores without owning them; keys may be absent, and deleted ones may return")
	markRequired(move, "group")
	move.MarkFlagsOneRequired("tenant", "start", "end")
	return newParentCommand("range", "List and move key ranges", move,
		newAdminCommand("list", "List key ranges and their groups", cobra.NoArgs, func(call *adminCall) error {
			return show(call, display.AddRanges)(call.client.ListRanges(call.ctx))
		}))
}
