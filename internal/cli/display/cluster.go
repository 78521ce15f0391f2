package display

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/credentials"
)

// MaxListedNodes is the size of the largest cluster whose status lists healthy nodes by default.
const MaxListedNodes = 50

const unknownText = "unknown"

// AddStatus shows a summary, the nodes and the groups. Unless listsAllNodes is set, a large cluster gets a row per
// domain, and only the nodes that need attention are listed.
func AddStatus(table *Table, status *admin.Status, listsAllNodes bool) {
	addSummary(table, status)
	nodes := status.Nodes
	if len(nodes) > MaxListedNodes && !listsAllNodes {
		table.AddRow()
		addDomains(table, nodes)
		nodes = slices.DeleteFunc(slices.Clone(nodes), func(node admin.Node) bool { return describeNodeState(node) == admin.NodeUp })
	}
	if len(nodes) > 0 {
		table.AddRow()
		addNodes(table, nodes)
	}
	table.AddRow()
	AddGroups(table, &status.Groups)
	addBusiestTenants(table, status.BusiestTenants)
	addRefusedTenants(table, status.RefusedTenants)
	addHotKeys(table, status.HotKeys)
}

func addSummary(table *Table, status *admin.Status) {
	health := status.AssessHealth()
	table.AddRow("health", health.Level)
	for _, reason := range health.Reasons {
		table.AddRow("reason", reason)
	}
	addField := func(label, field string, value any) { table.AddRow(label, selectKnown(status.IsKnown(field), value)) }
	stateCounts := map[string]int{}
	for _, node := range status.Nodes {
		stateCounts[node.State]++
	}
	var states []string
	for _, state := range slices.Backward(slices.Sorted(maps.Keys(stateCounts))) {
		states = append(states, fmt.Sprintf("%d %s", stateCounts[state], state))
	}
	traffic := status.Traffic
	table.AddRow("nodes", strings.Join(states, ", "))
	table.AddRow("releases", describeReleases(status))
	addField("placement groups", admin.FieldPlacementGroups, describePlacementGroups(&status.PlacementGroups))
	addField("missing bodies", admin.FieldMissingBodyCount, admin.FormatMissingCount(status.MissingBodyCount, status.PlacementGroups.Unconfirmed))
	addField("repair", admin.FieldRepair, describeRepair(&status.Repair))
	if status.Settings.IsCollectionPaused {
		table.AddRow("collection", "paused")
	}
	var unmigratedKeyCount uint64
	for _, group := range status.Groups {
		unmigratedKeyCount += group.UnmigratedKeyCount
	}
	if unmigratedKeyCount > 0 {
		table.AddRow("index migration", fmt.Sprintf("about %d keys to convert", unmigratedKeyCount))
	}
	addField("traffic", admin.FieldTraffic, fmt.Sprintf("%s reads/s%s, %s writes/s%s, %s errors/s",
		formatRate(traffic.ReadsPerSecond), formatP99(traffic.ReadP99Seconds),
		formatRate(traffic.WritesPerSecond), formatP99(traffic.WriteP99Seconds), formatRate(traffic.ErrorsPerSecond)))
	table.AddRow("tenants", status.TenantCount)
	table.AddRow("epoch", fmt.Sprintf("%d (floor %d)", status.Epoch, status.EpochFloor))
}

func selectKnown(isKnown bool, value any) any {
	if isKnown {
		return value
	}
	return unknownText
}

// formatRate shows 0 only for 0.
func formatRate(perSecond float64) string {
	if perSecond < 10 {
		return fmt.Sprintf("%.2g", perSecond)
	}
	return fmt.Sprintf("%.0f", perSecond)
}

func formatP99(seconds float64) string {
	if seconds == 0 {
		return ""
	}
	return fmt.Sprintf(" (p99 %.1f ms)", 1000*seconds)
}

func describeReleases(status *admin.Status) string {
	nodeCounts := map[string]int{}
	for _, node := range status.Nodes {
		nodeCounts[cmp.Or(node.Release, unknownText)]++
	}
	var releases []string
	for _, release := range slices.Sorted(maps.Keys(nodeCounts)) {
		releases = append(releases, fmt.Sprintf("%s on %d nodes", release, nodeCounts[release]))
	}
	return fmt.Sprintf("%s; feature level %d", strings.Join(releases, ", "), status.FeatureLevel)
}

func addDomains(table *Table, nodes []admin.Node) {
	domains := map[string][]admin.Node{}
	for _, node := range nodes {
		domains[node.Domain] = append(domains[node.Domain], node)
	}
	table.AddRow("DOMAIN", "NODES", "UP", "BODIES", "SIZE")
	for _, domain := range slices.Sorted(maps.Keys(domains)) {
		var upCount, unknownCount, bodyCount, bodyBytes uint64
		isComplete := true
		for _, node := range domains[domain] {
			bodyCount, bodyBytes = bodyCount+node.BodyCount, bodyBytes+node.BodyBytes
			isComplete = isComplete && (node.IsReporting || node.Role != string(credentials.RoleStorage))
			switch node.State {
			case admin.NodeUp:
				upCount++
			case admin.NodeUnknown:
				unknownCount++
			}
		}
		table.AddRow(domain, len(domains[domain]), selectKnown(unknownCount == 0, upCount),
			selectKnown(isComplete, bodyCount), selectKnown(isComplete, humanize.IBytes(bodyBytes)))
	}
}

func addNodes(table *Table, nodes []admin.Node) {
	table.AddRow("NODE", "ROLE", "DOMAIN", "ADDRESS", "STATE", "GROUPS", "BODIES", "SIZE", "FREE", "RELEASE")
	for _, node := range slices.SortedStableFunc(slices.Values(nodes), func(left, right admin.Node) int { return cmp.Compare(left.Role, right.Role) }) {
		load := []any{"", "", "", ""}
		switch credentials.Role(node.Role) {
		case credentials.RoleStorage:
			load = []any{node.PlacementGroupCount, unknownText, unknownText, unknownText}
			if node.IsReporting {
				load = []any{node.PlacementGroupCount, node.BodyCount, humanize.IBytes(node.BodyBytes), humanize.IBytes(node.FreeBytes)}
			}
		case credentials.RoleControl:
			load[0] = node.ReplicaCount
		case credentials.RoleGateway:
		}
		load = append(load, cmp.Or(node.Release, unknownText))
		table.AddRow(append([]any{node.Name, node.Role, node.Domain, node.Address, describeNodeState(node)}, load...)...)
	}
}

func describeNodeState(node admin.Node) string {
	state := node.State
	if node.IsDraining && state != admin.NodeDraining {
		state += ", draining"
	}
	if node.IsInMaintenance {
		state += ", maintenance"
	}
	if node.IsFull {
		state += ", full"
	}
	if node.IsDiskFailed {
		state += ", disk failed"
	}
	return state
}

// AddGroups shows one row per Raft group.
func AddGroups(table *Table, groups *[]admin.Group) {
	table.AddRow("GROUP", "KIND", "LEADER", "KEYS", "VOTERS")
	for _, group := range *groups {
		keyCount := selectKnown(group.Leader != "", group.KeyCount)
		table.AddRow(group.ID, group.Kind, cmp.Or(group.Leader, "none"), keyCount, strings.Join(group.Voters, " "))
	}
}

// AddPlacementGroups shows the counts of placement groups.
func AddPlacementGroups(table *Table, groups *admin.PlacementGroups) {
	table.AddRow("placement groups", describePlacementGroups(groups))
}

func describeRepair(repair *admin.Repair) string {
	description := fmt.Sprintf("%d bodies (%s) to copy, at %s/s",
		repair.BacklogBodies, humanize.IBytes(repair.BacklogBytes), humanize.IBytes(uint64(repair.BytesPerSecond)))
	if repair.BacklogBodies == 0 || repair.BodiesPerSecond < 1 {
		return description
	}
	return fmt.Sprintf("%s; about %s left", description, time.Duration(1+float64(repair.BacklogBodies)/repair.BodiesPerSecond)*time.Second)
}

func describePlacementGroups(groups *admin.PlacementGroups) string {
	return fmt.Sprintf("%d (%d degraded, %d unwritable, %d moving)", groups.Total, groups.Degraded, groups.Unwritable, groups.Moving)
}

// AddSettings shows the settings under the names of their flags.
func AddSettings(table *Table, settings *admin.Settings) {
	repairRate := "default"
	if settings.RepairBytesPerSecond != 0 {
		repairRate = humanize.IBytes(settings.RepairBytesPerSecond) + "/s"
	}
	table.AddRow("repair-delay", settings.RepairDelay)
	table.AddRow("repair-rate", repairRate)
	table.AddRow("reconcile-interval", settings.ReconcileInterval)
	table.AddRow("tenant-retention", settings.TenantRetention)
	table.AddRow("erasure-period", settings.ErasurePeriod)
	table.AddRow("pause-collection", settings.IsCollectionPaused)
}

// AddLocation shows the verified copies of a body.
func AddLocation(table *Table, location *admin.Location) {
	table.AddRow("hash", location.Hash)
	if len(location.UnresponsiveNodes) > 0 {
		table.AddRow("unresponsive nodes", strings.Join(location.UnresponsiveNodes, " "))
	}
	table.AddRow()
	table.AddRow("NODE", "DOMAIN")
	for _, verified := range location.Copies {
		table.AddRow(verified.Node, verified.Domain)
	}
}

// AddMissing shows the keys whose body is missing, and those whose body may be.
func AddMissing(table *Table, list *admin.MissingList) {
	table.AddRow("missing bodies", admin.FormatMissingCount(list.MissingBodyCount, list.UnconfirmedGroupCount))
	if list.UnconfirmedGroupCount > 0 {
		table.AddRow("warning", fmt.Sprintf("%d placement groups have no confirmed copy of some bodies, so more may be missing", list.UnconfirmedGroupCount))
		table.AddRow("unresponsive nodes", cmp.Or(strings.Join(list.UnresponsiveNodes, " "), "none"))
	}
	if list.IsTruncated {
		table.AddRow("warning", "more keys are affected than are listed")
	}
	addMissingKeys(table, "KEY", list.Keys)
	addMissingKeys(table, "UNCONFIRMED KEY", list.UnconfirmedKeys)
}

func addMissingKeys(table *Table, heading string, keys []admin.MissingKey) {
	if len(keys) > 0 {
		table.AddRow()
		table.AddRow("TENANT", "HASH", heading)
	}
	for _, key := range keys {
		if key.IsInHistory {
			table.AddRow(key.Tenant, key.Hash, key.Key, "an earlier version")
		} else {
			table.AddRow(key.Tenant, key.Hash, key.Key)
		}
	}
}

// AddReconcileResult shows the outcome of a reconciliation pass.
func AddReconcileResult(table *Table, result *admin.ReconcileResult) {
	table.AddRow("epoch floor", result.EpochFloor)
	table.AddRow("missing bodies", result.MissingBodyCount)
	table.AddRow("skipped nodes", cmp.Or(strings.Join(result.SkippedNodes, " "), "none"))
}

// AddDeclaredLost shows the groups that lose voters, and what may be lost.
func AddDeclaredLost(table *Table, response *admin.DeclareLostResponse) {
	table.AddRow("GROUP", "KIND", "MAY LOSE WRITES", "LOST", "SURVIVORS")
	for _, group := range response.Groups {
		table.AddRow(group.ID, group.Kind, group.MayLoseWrites, strings.Join(group.Lost, " "), strings.Join(group.Survivors, " "))
	}
	table.AddRow()
	table.AddRow("applied", response.IsApplied)
	table.AddRow("warning", response.Warning)
}

// AddRanges shows one row per key range.
func AddRanges(table *Table, list *admin.RangeList) {
	table.AddRow("GROUP", "START")
	for _, keyRange := range list.Ranges {
		table.AddRow(keyRange.GroupID, keyRange.Start)
	}
}
