package root

import (
	"maps"
	"slices"
	"strings"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// CheckDrain refuses a drain that cannot finish, because the other nodes of that role span too few
// domains. Nodes that are down count, since they may return.
func CheckDrain(current *clustermap.Map, drained *wire.Node) error {
	domains := map[string]bool{}
	for _, node := range current.Nodes {
		if node.Id != drained.Id && node.Role == drained.Role && !node.IsDraining && node.State != wire.NodeState_NODE_STATE_REMOVED {
			domains[node.Domain] = true
		}
	}
	if requiredCount := countRequiredDomains(current, drained); len(domains) < requiredCount {
		role := GetRoleName(drained.Role)
		return Refuse(ReasonConflict, "without %s, %s nodes remain in the domains %v; expected %d domains, so add a %s node first",
			drained.Name, role, slices.Sorted(maps.Keys(domains)), requiredCount, role)
	}
	return nil
}

// countRequiredDomains returns the size of the largest group that node belongs to.
func countRequiredDomains(current *clustermap.Map, node *wire.Node) (count int) {
	if slices.ContainsFunc(current.PlacementGroups, func(group *wire.PlacementGroup) bool { return slices.Contains(group.Members, node.Id) }) {
		return body.Replication.MemberCount
	}
	for _, group := range current.Groups {
		if slices.Contains(ListReplicaNodes(group.Voters), node.Id) {
			count = max(count, len(group.Voters))
		}
	}
	return count
}

// GetRoleName returns the name of role in the admin API.
func GetRoleName(role wire.Role) string {
	return strings.ToLower(strings.TrimPrefix(role.String(), "ROLE_"))
}
