// Command certkv runs the nodes of a certkv cluster and is its command-line client.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/internal/cli/display"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/platform/interrupt"
	"github.com/corvane/certkv/internal/platform/logwriter"
)

// logFlushTimeout lets a node exit although nobody reads its standard error.
const logFlushTimeout = 5 * time.Second

func main() {
	ctx := interrupt.NewContext(context.Background())
	if command, err := newRootCommand(os.Args[1:]).ExecuteContextC(ctx); err != nil {
		fmt.Fprintln(command.ErrOrStderr(), "certkv:", display.Escape(strings.Replace(err.Error(), context.Canceled.Error(), "interrupted", 1)))
		if log, ok := command.ErrOrStderr().(*logwriter.Writer); ok {
			log.Flush(logFlushTimeout)
		}
		os.Exit(getExitStatus(err))
	}
}

// getExitStatus lets a script tell the results that it may act on from other failures. Go uses 2 for a panic.
func getExitStatus(err error) int {
	switch {
	case rpc.Classify(err).Code == rpc.CodeConflict:
		return 6 // The units in deploy/ name it in RestartPreventExitStatus.
	case errors.Is(err, client.ErrOutcomeUnknown), errors.Is(err, errResultLost):
		return 5
	case errors.Is(err, client.ErrPreconditionFailed), errors.Is(err, client.ErrNotModified):
		return 4
	case errors.Is(err, client.ErrNotFound):
		return 3
	}
	return 1
}

// newRootCommand omits the other groups if arguments select a command for keys, because scripts run those in loops.
func newRootCommand(arguments []string) *cobra.Command {
	root := &cobra.Command{
		Use: "certkv", Short: "A replicated key-value store with certified writes", Version: release.GetVersion(),
		SilenceUsage: true, SilenceErrors: true, PersistentPreRunE: refuseEmptyFlags,
	}
	addGroup(root, "Keys", newPutCommand(), newGetCommand(), newHeadCommand(), newCopyKeyCommand(), newRenewExpiryCommand(), newDeleteCommand(), newDeletePrefixCommand(),
		newIncrementCommand(), newAtomicCommand(),
		newListCommand(), newWatchCommand(), newVersionsCommand(), newRevertCommand(),
		newScopedTokenCommand(), newUsageCommand(), newImportCommand(), newExportCommand())
	if selected, _, _ := root.Find(arguments); selected != root {
		return root
	}
	addGroup(root, "Administration", newStatusCommand(), newTenantsCommand(), newAdminTokenCommand(), newLocateCommand(), newReconcileCommand(),
		newMissingCommand(), newNodeCommand(), newMaintenanceCommand(), newSettingsCommand(), newPlacementGroupsCommand(), newGroupCommand(), newRangeCommand())
	addGroup(root, "Backup", newBackupCommand(), newRestoreCommand())
	addGroup(root, "Development", newClusterCommand(), newBenchCommand())
	addGroup(root, "Deployment", newInitCommand(), newCredentialsCommand(), newControlCommand(), newStorageCommand(), newGatewayCommand(), newEdgeCommand())
	return root
}

func addGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
	for _, command := range commands {
		command.GroupID = title
		makeIntegerFlagsDecimal(command)
		root.AddCommand(command)
	}
}
