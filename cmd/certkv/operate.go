package main

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cli/display"
	"github.com/corvane/certkv/internal/cli/localcluster"
)

func newStatusCommand() *cobra.Command {
	var listsAllNodes bool
	var waitTimeout time.Duration
	command := newAdminCommand("status", "Show nodes, groups, repair and traffic", cobra.NoArgs, func(call *adminCall) error {
		addStatus := func(table *display.Table, status *admin.Status) { display.AddStatus(table, status, listsAllNodes) }
		if waitTimeout > 0 {
			return show(call, addStatus)(call.client.WaitUntilHealthy(call.ctx, waitTimeout))
		}
		return show(call, addStatus)(call.client.GetStatus(call.ctx))
	})
	command.Flags().DurationVar(&waitTimeout, "wait", 0, "wait up to this long until every node is up and nothing is degraded, and fail otherwise")
	command.Flags().BoolVar(&listsAllNodes, "all", false, fmt.Sprintf("list healthy nodes even if there are more than %d nodes", display.MaxListedNodes))
	return command
}

func newLocateCommand() *cobra.Command {
	var tenant string
	command := newAdminCommand("locate KEY", "Show the nodes that hold a verified copy of a key's value", expectArguments(1, 1), func(call *adminCall) error {
		return show(call, display.AddLocation)(call.client.Locate(call.ctx, tenant, call.arguments[0]))
	})
	command.Flags().StringVar(&tenant, "tenant", localcluster.DefaultTenant, "name of the key's tenant")
	return command
}

func newReconcileCommand() *cobra.Command {
	return newAdminCommand("reconcile", "Repair and collect every placement group now, and wait for it", cobra.NoArgs, func(call *adminCall) error {
		return show(call, display.AddReconcileResult)(call.client.Reconcile(call.ctx))
	})
}

func newMissingCommand() *cobra.Command {
	return newAdminCommand("missing", "List the keys whose value no reachable node holds", cobra.NoArgs, func(call *adminCall) error {
		return show(call, display.AddMissing)(call.client.ListMissing(call.ctx))
	})
}

func newNodeCommand() *cobra.Command {
	var isCancel, isWait, isForced bool
	var directory string
	drain := newAdminCommand("drain NAME", "Move all data and replicas off a node", expectArguments(1, 1), func(call *adminCall) error {
		name := call.arguments[0]
		err := call.client.SetDraining(call.ctx, name, !isCancel)
		switch {
		case isCancel:
			return call.confirm(err, "%s is no longer draining.", name)
		case isWait && err == nil:
			return call.confirm(call.client.WaitUntilDrained(call.ctx, name), "%s is drained and can be removed.", name)
		}
		return call.confirm(err, "%s is draining. It can be removed when `certkv status` shows it in 0 groups.", name)
	})
	drain.Flags().BoolVar(&isCancel, "cancel", false, "stop draining")
	drain.Flags().BoolVar(&isWait, "wait", false, "return when the node holds nothing")
	drain.MarkFlagsMutuallyExclusive("cancel", "wait")
	remove := newAdminCommand("remove NAME", "Remove a node permanently; its credentials stop working", expectArguments(1, 1), func(call *adminCall) error {
		err := call.client.RemoveNode(call.ctx, call.arguments[0], isForced)
		if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Code == "node_not_found" {
			err = removeUnregisteredNode(call, directory, err)
		}
		if err != nil {
			return err
		}
		return call.confirm(call.target.RecordRemoval(call.arguments[0]), "Removed %s.", call.arguments[0])
	})
	remove.Flags().BoolVar(&isForced, "force", false, "remove the node even if it has not been drained or may hold a last copy, and give up its copies")
	remove.Flags().StringVar(&directory, "dir", "",
		"directory that certkv init created; needed if the node never registered (default: the local cluster's, or "+defaultSecretsDirectory+")")
	return newParentCommand("node", "Drain, move and remove nodes", drain, newAllowMoveCommand(), remove)
}

func newAllowMoveCommand() *cobra.Command {
	var isAll bool
	summary := "Let storage nodes of several domains start at new addresses; never for a copy of the cluster"
	command := newRecoveryCommand("allow-move [NAME...]", summary, cobra.ArbitraryArgs, func(call *adminCall) error {
		err := call.client.AllowMove(call.ctx, admin.AllowMoveRequest{Nodes: call.arguments, All: isAll})
		return call.confirm(err, "Each of these storage nodes may start at one new address within 24 hours, or keep the one that it took during a rollback.")
	})
	command.Flags().BoolVar(&isAll, "all", false, "every storage node")
	return command
}

// removeUnregisteredNode returns errNotFound unless the authority has issued the name.
func removeUnregisteredNode(call *adminCall, directory string, errNotFound error) error {
	authority, err := loadAuthority(call, directory)
	if err != nil {
		return fmt.Errorf("%w; if it was issued and never registered, its removal needs --dir: %s", errNotFound, err.Error())
	}
	identity, isIssued := authority.FindIdentity(call.arguments[0])
	if !isIssued {
		return errNotFound
	}
	return call.client.RemoveUnregisteredNode(call.ctx, identity.Name, identity.ClusterID.String(), identity.NodeID)
}

func newMaintenanceCommand() *cobra.Command {
	return newParentCommand("maintenance", "Keep a planned reboot of a node or domain from starting repair",
		newSetMaintenanceCommand("start", "Start maintenance", true), newSetMaintenanceCommand("end", "End maintenance", false))
}

func newSetMaintenanceCommand(name, summary string, isEnabled bool) *cobra.Command {
	request := admin.MaintenanceRequest{Enabled: isEnabled}
	command := newRecoveryCommand(name, summary, cobra.NoArgs, func(call *adminCall) error {
		return call.confirm(call.client.SetMaintenance(call.ctx, request), "Maintenance of %s has %sed.", cmp.Or(request.Node, request.Domain), name)
	})
	command.Flags().StringVar(&request.Node, "node", "", "name of a node")
	command.Flags().StringVar(&request.Domain, "domain", "", "name of a failure domain")
	command.MarkFlagsOneRequired("node", "domain")
	command.MarkFlagsMutuallyExclusive("node", "domain")
	return command
}

func newSettingsCommand() *cobra.Command {
	var repairDelay, reconcileInterval, tenantRetention, erasurePeriod time.Duration
	var repairRate byteSize
	var isCollectionPaused bool
	command := newRecoveryCommand("settings", "Show the cluster's settings, or change those given as flags", cobra.NoArgs, func(call *adminCall) error {
		request := admin.UpdateSettingsRequest{
			RepairDelay:          selectIfChanged(call.command, "repair-delay", admin.Duration(repairDelay)),
			ReconcileInterval:    selectIfChanged(call.command, "reconcile-interval", admin.Duration(reconcileInterval)),
			TenantRetention:      selectIfChanged(call.command, "tenant-retention", admin.Duration(tenantRetention)),
			RepairBytesPerSecond: selectIfChanged(call.command, "repair-rate", uint64(repairRate)),
			IsCollectionPaused:   selectIfChanged(call.command, "pause-collection", isCollectionPaused),
			ErasurePeriod:        selectIfChanged(call.command, "erasure-period", admin.Duration(erasurePeriod)),
		}
		if request == (admin.UpdateSettingsRequest{}) {
			return show(call, display.AddSettings)(call.client.GetSettings(call.ctx))
		}
		return show(call, display.AddSettings)(call.client.UpdateSettings(call.ctx, request))
	})
	flags := command.Flags()
	flags.DurationVar(&repairDelay, "repair-delay", 0, repairDelayUsage)
	flags.DurationVar(&reconcileInterval, "reconcile-interval", 0, reconcileIntervalUsage)
	flags.DurationVar(&tenantRetention, "tenant-retention", 0, "how long a deleted tenant can be restored")
	flags.Var((*period)(&erasurePeriod), "erasure-period", "rewrite the files that hold deleted data within this time, such as 7d; 0 disables that")
	flags.Var(&repairRate, "repair-rate", "bytes per second for each storage node and direction, such as 50MiB; 0 selects the default")
	flags.BoolVar(&isCollectionPaused, "pause-collection", false, "delete no unreferenced bodies; =false resumes")
	return command
}

func newPlacementGroupsCommand() *cobra.Command {
	return newParentCommand("placement-groups", "Manage placement groups",
		newAdminCommand("double", "Split every placement group in two; this cannot be undone", cobra.NoArgs, func(call *adminCall) error {
			return show(call, display.AddPlacementGroups)(call.client.DoublePlacementGroups(call.ctx))
		}))
}
