package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/corvane/certkv/internal/cli/discovery"
	"github.com/corvane/certkv/internal/cli/localcluster"
	"github.com/corvane/certkv/internal/cluster/credentials"
)

func newClusterCommand() *cobra.Command {
	cluster := &localcluster.Cluster{}
	command := newParentCommand("cluster", "Run a cluster on this machine, one process per node",
		newClusterUpCommand(cluster), newAddNodeCommand(cluster),
		&cobra.Command{
			Use: "down", Short: "Stop all nodes and keep the data", Args: cobra.NoArgs,
			RunE: func(command *cobra.Command, _ []string) error { return cluster.Down(command.Context()) },
		},
		&cobra.Command{
			Use: "start-node NAME...", Short: "Start stopped nodes from whatever their data directories hold", Args: expectArguments(1, math.MaxInt),
			RunE: func(command *cobra.Command, names []string) error {
				return cluster.StartNodes(command.Context(), names...)
			},
		},
		&cobra.Command{
			Use: "stop-node NAME...", Short: "Stop nodes gracefully", Args: expectArguments(1, math.MaxInt),
			RunE: func(command *cobra.Command, names []string) error {
				return cluster.StopNodes(command.Context(), names...)
			},
		},
	)
	command.PersistentFlags().StringVar(&cluster.Directory, "dir", cmp.Or(os.Getenv(discovery.ClusterDirectoryVariable), localcluster.DefaultDirectory),
		"directory of the cluster's data, credentials and logs (environment: "+discovery.ClusterDirectoryVariable+")")
	return command
}

func newClusterUpCommand(cluster *localcluster.Cluster) *cobra.Command {
	options := localcluster.DefaultOptions()
	creationFlags := newCreationFlags(&options)
	var isDetached bool
	command := &cobra.Command{
		Use: "up", Short: "Create or restart a cluster and wait until it serves", Args: cobra.NoArgs,
		Long: "Create a cluster, or restart the one in --dir with its data, and wait until it serves.\n" +
			"Ctrl-C stops it, unless --detach is given. Nothing restarts a node that was killed.",
		RunE: func(command *cobra.Command, _ []string) error {
			if cluster.Exists() {
				reportIgnoredFlags(command.ErrOrStderr(), creationFlags)
			}
			ctx, stop := signal.NotifyContext(command.Context(), syscall.SIGHUP)
			defer stop()
			startTime := time.Now()
			cluster.OnWait = newWaitReporter(command.ErrOrStderr())
			description, err := cluster.Up(ctx, options)
			if err != nil {
				return err
			}
			printClusterSummary(command.OutOrStdout(), cluster.Directory, description, time.Since(startTime))
			if isDetached {
				return nil
			}
			fmt.Fprintln(command.OutOrStdout(), "\nCtrl-C stops the cluster and keeps its data.")
			if cluster.WaitForDown(ctx) {
				return nil
			}
			return cluster.Down(context.WithoutCancel(ctx))
		},
	}
	command.Flags().AddFlagSet(creationFlags)
	command.Flags().IntVar(&options.EdgeCount, "edges", 0, "number of edge processes, also for an existing cluster")
	command.Flags().BoolVar(&isDetached, "detach", false, "return when the cluster serves, and leave it running")
	command.Flags().DurationVar(&cluster.ReadyTimeout, "timeout", localcluster.DefaultReadyTimeout, "how long to wait until the cluster serves")
	return command
}

func newCreationFlags(options *localcluster.Options) *pflag.FlagSet {
	flags := pflag.NewFlagSet("creation", pflag.ContinueOnError)
	flags.IntVar(&options.DomainCount, "domains", options.DomainCount, "number of failure domains")
	flags.IntVar(&options.ControlNodeCount, "control-nodes", options.ControlNodeCount, "number of control nodes")
	flags.IntVar(&options.StorageNodeCount, "storage-nodes", options.StorageNodeCount, "number of storage nodes")
	flags.IntVar(&options.GatewayCount, "gateways", options.GatewayCount, "number of gateways")
	flags.IntVar(&options.Port, "port", options.Port, "port of the first gateway; clusters with ports 1000 apart run side by side")
	flags.DurationVar(&options.RepairDelay, "repair-delay", options.RepairDelay, repairDelayUsage)
	flags.DurationVar(&options.ReconcileInterval, "reconcile-interval", options.ReconcileInterval, reconcileIntervalUsage)
	flags.IntVar(&options.IndexGroupCount, "index-groups", 0, indexGroupsUsage)
	flags.IntVar(&options.PlacementGroupCount, "placement-groups", 0, placementGroupsUsage)
	flags.Var((*byteSize)(&options.StorageCapacityBytes), "storage-capacity", "capacity of each storage node (default: the size of the filesystem)")
	return flags
}

func reportIgnoredFlags(output io.Writer, flags *pflag.FlagSet) {
	flags.VisitAll(func(flag *pflag.Flag) {
		if flag.Changed {
			fmt.Fprintf(output, "--%s has no effect: the existing cluster keeps the value that it was created with\n", flag.Name)
		}
	})
}

// newWaitReporter stays silent during a start of normal length.
func newWaitReporter(output io.Writer) func(string) {
	const reportInterval = 5 * time.Second
	lastReport := time.Now()
	return func(condition string) {
		if time.Since(lastReport) >= reportInterval {
			lastReport = time.Now()
			fmt.Fprintln(output, "waiting:", condition)
		}
	}
}

func printClusterSummary(output io.Writer, directory string, description *localcluster.Description, elapsed time.Duration) {
	fmt.Fprintf(output, "Cluster in %s is ready after %.1f s (control nodes: %d, storage nodes: %d, gateways: %d).\n\n", directory, elapsed.Seconds(),
		len(description.SelectRole(credentials.RoleControl)), len(description.SelectRole(credentials.RoleStorage)), len(description.Gateways))
	fmt.Fprintf(output, "  curl -sS -w '\\n' -H 'Authorization: Bearer %s' -X PUT --data-binary 'hello, world' %s/v1/keys/greeting\n", description.Token, description.Gateways[0])
	fmt.Fprintf(output, "  curl -sS -w '\\n' -H 'Authorization: Bearer %s' %s/v1/keys/greeting\n", description.Token, description.Gateways[0])
	if len(description.Edges) > 0 {
		fmt.Fprintf(output, "\nThe edge process serves workerd's KV binding at %s, and the same API at http://%s.\n", description.Edges[0].Address, description.Edges[0].APIAddress)
	}
}

func newAddNodeCommand(cluster *localcluster.Cluster) *cobra.Command {
	var role, domain string
	command := &cobra.Command{
		Use: "add-node", Short: "Start a new, empty node and print its name", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			node, err := cluster.AddNode(command.Context(), credentials.Role(role), domain)
			if err == nil {
				fmt.Fprintln(command.OutOrStdout(), node.Name)
			}
			return err
		},
	}
	command.Flags().StringVar(&role, "role", "storage", "control, storage or gateway")
	command.Flags().StringVar(&domain, "domain", "", "failure domain (default: the one with the fewest nodes of the role)")
	return command
}
