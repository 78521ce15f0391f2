package control

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	adminapi "github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/control/root"
	"github.com/corvane/certkv/internal/control/scheduler"
)

// clusterCollector exports its node's disk usage, and the state of the whole cluster while that node leads the root group.
// A root replica that knows no leader exports the placement groups of its stale status.
type clusterCollector struct{ node *controlNode }

// Describe declares nothing, because the metrics exist only on the leader.
func (clusterCollector) Describe(chan<- *prometheus.Desc) {}

func (c clusterCollector) Collect(metrics chan<- prometheus.Metric) {
	export := func(name, help string, value float64, labels prometheus.Labels) {
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc("certkv_"+name, help, nil, labels), prometheus.GaugeValue, value)
	}
	if usage := c.node.diskUsage.Load(); usage != nil {
		export("control_free_bytes", "Free space on the filesystem of the data directory.", float64(usage.AvailBytes), nil)
		export("control_filesystem_bytes", "Size of the filesystem of the data directory.", float64(usage.TotalBytes), nil)
	}
	export("control_background_share", "Fraction of their full rates at which scans, snapshots, scrubs, sweeps and moves run.", c.node.budget.ObserveShare(time.Now()), nil)
	exportPlacement := func(status *adminapi.Status, state *root.State) {
		export("cluster_placement_groups", "Placement groups.", float64(status.PlacementGroups.Total), nil)
		export("cluster_degraded_placement_groups", "Placement groups with a member that is not up or not reconciled.", float64(status.PlacementGroups.Degraded), nil)
		export("cluster_unwritable_placement_groups", "Placement groups with fewer than 2 writable members.", float64(status.PlacementGroups.Unwritable), nil)
		export("cluster_unconfirmed_placement_groups", "Placement groups in which a loss can be neither confirmed nor excluded.", float64(status.PlacementGroups.Unconfirmed), nil)
		export("cluster_is_collection_paused", "1 while garbage collection is paused.", convertBool(state.Map.Settings.GetIsCollectionPaused()), nil)
	}
	leader, err := c.node.getLeader()
	export("root_is_leader", "1 if this node leads the root group.", convertBool(err == nil), nil)
	if err != nil {
		if replica := c.node.root.Load(); replica != nil && replica.Status().LeaderNode == 0 {
			if state := replica.machine.GetState(); state.Map.Epoch > 0 {
				exportPlacement(c.node.admin.BuildStaleStatus(context.Background(), state), state)
			}
		}
		return
	}
	status := c.node.admin.BuildStatus(context.Background(), &witnessedLeader{leader: leader})
	exportPlacement(status, leader.GetState())
	leaderlessCount := callScheduler(leader, func(s *scheduler.Scheduler, _ *root.State, _ time.Time) int { return s.CountLeaderlessGroups() })
	export("cluster_epoch_floor", "The published epoch floor. It stops rising while an index group is unavailable.", float64(status.EpochFloor), nil)
	export("cluster_problems", "Problems that the cluster and its nodes report in the status.", float64(len(status.ListReportedProblems())), nil)
	export("cluster_leaderless_groups", "Raft groups that no live node reports leading.", float64(leaderlessCount), nil)
	export("cluster_missing_bodies", "Referenced bodies that no reachable node holds.", float64(status.MissingBodyCount), nil)
	export("cluster_repair_backlog_bytes", "Estimate of the bytes that repairs and moves have yet to copy.", float64(status.Repair.BacklogBytes), nil)

	counts, maxFill := map[[2]string]int{}, 0.0
	for _, member := range status.Nodes {
		counts[[2]string{member.Role, member.State}]++
		maxFill = max(maxFill, float64(member.DiskBytes)/float64(max(member.DiskBytes+member.FreeBytes, 1)))
	}
	export("cluster_max_disk_fill_ratio", "Used fraction of the fullest storage node.", maxFill, nil)
	for _, role := range []credentials.Role{credentials.RoleControl, credentials.RoleStorage, credentials.RoleGateway} {
		for _, state := range []string{adminapi.NodeUp, adminapi.NodeRecovering, adminapi.NodeSuspect, adminapi.NodeDead, adminapi.NodeDraining, adminapi.NodeUnknown} {
			export("cluster_nodes", "Nodes by role and state.", float64(counts[[2]string{string(role), state}]), prometheus.Labels{"role": string(role), "state": state})
		}
	}
}

func convertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}
