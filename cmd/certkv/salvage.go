package main

import (
	"fmt"
	"io"
	"math"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/control"
	"github.com/corvane/certkv/internal/control/consensus/salvage"
)

func newSalvageCommand() *cobra.Command {
	var options control.SalvageOptions
	var credentialsPath string
	command := &cobra.Command{
		Use: "salvage DATA_DIR...", Short: "Rebuild a group whose replicas are all damaged", Args: expectArguments(1, math.MaxInt),
		Long: "Rebuild a group from the data directories of its stopped voters, or copies of them, and report what none of them holds.\n" +
			"It changes no replica. `certkv control install-salvage` installs the result.",
		RunE: func(command *cobra.Command, dataDirectories []string) error {
			node, err := credentials.LoadNode(credentialsPath)
			if err != nil {
				return fmt.Errorf("--credentials: %w", err)
			}
			options.DataDirectories = dataDirectories
			result, err := control.SalvageGroup(command.Context(), node.Identity.ClusterID, options)
			if result != nil {
				printStores(command.OutOrStdout(), result.Stores)
			}
			if err == nil {
				printLosses(command.OutOrStdout(), result.Losses, options.OutputDirectory)
			}
			return err
		},
	}
	flags := command.Flags()
	flags.Uint32Var(&options.GroupID, "group", 0, "id of the group; the root group has 1")
	flags.StringVar(&options.OutputDirectory, "output", "", "new directory for the result")
	flags.StringVar(&credentialsPath, "credentials", "", "credentials file of any node of the cluster")
	flags.StringArrayVar(&options.ExcludedStorePaths, "exclude", nil, "store to ignore, as this command prints it; repeatable")
	flags.BoolVar(&options.IgnoresManifests, "ignore-manifests", false, "use stores whose MANIFEST is damaged; older values may return")
	flags.BoolVar(&options.AcceptsRollback, "accept-rollback", false, "continue although committed log entries or newer records may be missing; older values may return")
	markRequired(command, "group", "output", "credentials")
	return command
}

func printStores(output io.Writer, stores []*salvage.Store) {
	for _, store := range stores {
		if store.SkipReason != "" {
			fmt.Fprintf(output, "skipped %s: %s\n", store.Path, store.SkipReason)
		} else {
			fmt.Fprintf(output, "used %s: log index %d, %d unreadable ranges\n", store.Path, store.Applied.Index, store.GapCount)
		}
	}
}

func printLosses(output io.Writer, losses []string, outputDirectory string) {
	if len(losses) == 0 {
		fmt.Fprintln(output, "Nothing is lost.")
		return
	}
	for _, loss := range losses {
		fmt.Fprintln(output, "loss:", loss)
	}
	fmt.Fprintf(output, "%s lists the lost keys whose names are readable.\n", filepath.Join(outputDirectory, control.LostKeysName))
}

func newInstallSalvageCommand() *cobra.Command {
	var dataDirectory, credentialsPath string
	var acceptsLoss bool
	command := &cobra.Command{
		Use: "install-salvage OUTPUT_DIR", Short: "Replace a stopped voter's replica by the output of `certkv control salvage`",
		Args: expectArguments(1, 1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			node, err := credentials.LoadNode(credentialsPath)
			if err != nil {
				return fmt.Errorf("--credentials: %w", err)
			}
			return control.InstallSalvage(dataDirectory, node.Identity, arguments[0], acceptsLoss)
		},
	}
	command.Flags().StringVar(&dataDirectory, "data-dir", "", "the node's data directory")
	command.Flags().StringVar(&credentialsPath, "credentials", "", "the node's credentials file")
	command.Flags().BoolVar(&acceptsLoss, "accept-loss", false, "install a result for which salvage has reported losses")
	markRequired(command, "data-dir", "credentials")
	return command
}
