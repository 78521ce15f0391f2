package main

import (
	"errors"
	"fmt"
	"math"
	"strings"

	"github.com/spf13/cobra"

	"github.com/corvane/certkv/internal/cli/deployment"
	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/control"
)

const (
	repairDelayUsage       = "how long a storage node may be silent before its copies are rebuilt"
	reconcileIntervalUsage = "interval at which every placement group is audited and collected"
	indexGroupsUsage       = "number of index groups (default: by the number of control nodes)"
	placementGroupsUsage   = "number of placement groups, a power of 2 (default: by the number of storage nodes)"
)

func newInitCommand() *cobra.Command {
	var directory string
	var options control.GenesisOptions
	command := &cobra.Command{
		Use: "init NAME,DOMAIN,HOST:PORT...", Short: "Create a new cluster's authority, genesis and admin token", Args: expectArguments(1, math.MaxInt),
		Long: "Create a new cluster's certificate authority, genesis and admin token, and the credentials of its first control nodes.\n" +
			"Each argument is one of those nodes. They must span at least 3 failure domains.",
		Example: "  certkv init --dir secrets --storage-nodes 6 c1,rack-a,10.0.0.1:7500 c2,rack-b,10.0.0.2:7500 c3,rack-c,10.0.0.3:7500",
		RunE: func(command *cobra.Command, arguments []string) error {
			nodes, err := parseNodeSpecs(arguments, credentials.RoleControl, "NAME,DOMAIN,HOST:PORT")
			if err != nil {
				return err
			}
			files := deployment.Directory(directory)
			genesis, _, err := files.Initialize(nodes, options)
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Created cluster %s.\n\n"+
				"  %s: issues credentials; keep it secret, and back it up\n  %s: the admin token\n  %s: copy it to each control node\n  %s: copy each file to its node\n\n"+
				"Next, run `certkv control init` once on each control node.\n",
				genesis.ClusterID, files.GetAuthorityPath(), files.GetAdminTokenPath(), files.GetGenesisPath(), files.GetCredentialsDirectory())
			return nil
		},
	}
	flags := command.Flags()
	flags.StringVar(&directory, "dir", "", "directory to create the files in")
	flags.IntVar(&options.StorageNodeCount, "storage-nodes", 0, "number of storage nodes that must register before the first placement")
	flags.IntVar(&options.IndexGroupCount, "index-groups", 0, indexGroupsUsage)
	flags.IntVar(&options.PlacementGroupCount, "placement-groups", 0, placementGroupsUsage)
	flags.DurationVar(&options.RepairDelay, "repair-delay", 0, repairDelayUsage+" (default 30s)")
	flags.DurationVar(&options.ReconcileInterval, "reconcile-interval", 0, reconcileIntervalUsage+" (default 1h)")
	markRequired(command, "dir")
	return command
}

// parseNodeSpecs parses arguments of the given format, which is NAME,DOMAIN with an optional address.
func parseNodeSpecs(arguments []string, role credentials.Role, format string) (nodes []deployment.NodeSpec, err error) {
	for _, argument := range arguments {
		if strings.Count(argument, ",") != strings.Count(format, ",") {
			return nil, fmt.Errorf("node is %q; expected %s", argument, format)
		}
		fields := strings.Split(argument+",", ",")
		nodes = append(nodes, deployment.NodeSpec{Name: fields[0], Role: role, Domain: fields[1], Address: fields[2]})
	}
	return nodes, nil
}

func newCredentialsCommand() *cobra.Command {
	var files deployment.Directory
	command := newParentCommand("credentials", "Issue and renew node credentials",
		newIssueCommand(&files), newRenewCommand(&files), newRotateReceiptKeyCommand(&files), newRotateAuthorityCommand(&files))
	command.PersistentFlags().StringVar((*string)(&files), "dir", "", "directory that certkv init created")
	cobra.CheckErr(command.MarkPersistentFlagRequired("dir"))
	return command
}

func newIssueCommand(files *deployment.Directory) *cobra.Command {
	var role string
	command := &cobra.Command{
		Use: "issue NAME,DOMAIN...", Short: "Issue credentials for new nodes", Args: expectArguments(1, math.MaxInt),
		Example: "  certkv credentials issue --dir secrets --role storage a{1..100},rack-a b{1..100},rack-b c{1..100},rack-c",
		RunE: func(command *cobra.Command, arguments []string) error {
			nodes, err := parseNodeSpecs(arguments, credentials.Role(role), "NAME,DOMAIN")
			if err != nil {
				return err
			}
			if err := files.Issue(nodes); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Issued %d credentials in %s.\n", len(nodes), files.GetCredentialsDirectory())
			return nil
		},
	}
	command.Flags().StringVar(&role, "role", "", "control, storage or gateway")
	markRequired(command, "role")
	return command
}

func newRenewCommand(files *deployment.Directory) *cobra.Command {
	var isAll bool
	command := &cobra.Command{
		Use: "renew [NAME...]", Short: "Replace the keys and certificates of nodes",
		RunE: func(command *cobra.Command, names []string) error {
			if isAll == (len(names) > 0) {
				return errors.New("expected either node names or --all")
			}
			renewedCount, err := files.Renew(names)
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Renewed %d credentials in %s. Copy each file to its node and restart the node.\n", renewedCount, files.GetCredentialsDirectory())
			return nil
		},
	}
	command.Flags().BoolVar(&isAll, "all", false, "renew every node")
	return command
}

func newRotateReceiptKeyCommand(files *deployment.Directory) *cobra.Command {
	return &cobra.Command{
		Use: "rotate-receipt-key", Short: "Renew every node with a new master key of receipts", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			renewedCount, err := files.RotateReceiptKey()
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Renewed %d credentials in %s. Install them, and restart all control nodes before any storage node.\n"+
				"Then renew and restart the control nodes once more, which retires the previous key.\n", renewedCount, files.GetCredentialsDirectory())
			return nil
		},
	}
}

func newRotateAuthorityCommand(files *deployment.Directory) *cobra.Command {
	return &cobra.Command{
		Use: "rotate-authority prepare|switch|finish", Short: "Replace the certificate authority, in three steps", Args: expectArguments(1, 1),
		Long: "Replace the certificate authority. Each step renews every node; install the files and restart all nodes before the next step.\n" +
			"After prepare, nodes also trust a new authority. After switch, it signs their certificates. After finish, they trust no other.",
		RunE: func(command *cobra.Command, arguments []string) error {
			renewedCount, err := files.RotateAuthority(credentials.RotationStep(arguments[0]))
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Renewed %d credentials in %s. Step %s is complete once every node has restarted with its file.\n",
				renewedCount, files.GetCredentialsDirectory(), arguments[0])
			return nil
		},
	}
}

func newControlInitCommand() *cobra.Command {
	var dataDirectory, credentialsPath, genesisPath string
	command := &cobra.Command{
		Use: "init", Short: "Initialize the data directory of one of a new cluster's first control nodes", Args: cobra.NoArgs,
		Long: "Initialize the data directory of one of the control nodes that `certkv init` named. Run it once, before the cluster's first start.\n" +
			"A control node that joins later, or that lost its disk, starts from an empty directory without this command.",
		RunE: func(*cobra.Command, []string) error {
			return deployment.InitializeControlNode(dataDirectory, credentialsPath, genesisPath)
		},
	}
	command.Flags().StringVar(&dataDirectory, "data-dir", "", "empty directory for the node's data")
	command.Flags().StringVar(&credentialsPath, "credentials", "", "the node's credentials file")
	command.Flags().StringVar(&genesisPath, "genesis", "", "the genesis.json that certkv init created")
	markRequired(command, "data-dir", "credentials", "genesis")
	return command
}
