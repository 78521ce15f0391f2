package control

import (
	"context"
	"time"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/routing"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/admin"
	"github.com/corvane/certkv/internal/platform/pace"
)

const (
	confirmationTimeout    = time.Second
	confirmationRetryDelay = 100 * time.Millisecond
)

// confirmTenants sets areTenantsConfirmed once the tenant directory has every revocation for which an earlier process of
// this node may have counted. Until then gateways do not count the node.
func (n *controlNode) confirmTenants(ctx context.Context) {
	// Before this time such a revocation may still be on its way to the other nodes.
	surveyTime := time.Now().Add(admin.RevocationTimeout)
	for pace.Sleep(ctx, confirmationRetryDelay) {
		version, _ := n.tenants.Watch()
		if version == 0 {
			continue // followTenants fetches the whole directory.
		}
		if n.readTenantsFromRoot(ctx, version) || time.Now().After(surveyTime) && n.readTenantsFromIndexGroup(ctx) {
			n.areTenantsConfirmed.Store(true)
			return
		}
	}
}

func (n *controlNode) applyTenants(response *wire.WatchTenantsResponse) error {
	if response.Delta == nil {
		return nil
	}
	return n.tenants.Apply(response.Delta)
}

func (n *controlNode) readTenantsFromRoot(ctx context.Context, version uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	request := &wire.WatchTenantsRequest{KnownVersion: version, IsLinearizable: true}
	response, err := routing.CallLeader(ctx, n.Router, clustermap.RootGroupID, wire.WatchTenants, request, confirmationTimeout)
	return err == nil && n.applyTenants(response) == nil
}

// readTenantsFromIndexGroup reports whether a majority of some index group has answered with a confirmed directory.
func (n *controlNode) readTenantsFromIndexGroup(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	for confirmedCount := range n.Router.ConfirmTenants(ctx, n.tenants, n.applyTenants) {
		if confirmedCount > 0 {
			return true
		}
	}
	return false
}

// describeVoter returns a response that names the groups in whose majorities this process may count.
func (n *controlNode) describeVoter() *wire.WatchTenantsResponse {
	response := &wire.WatchTenantsResponse{Incarnations: n.Incarnations.DescribeIncarnations()}
	isConfirmed := n.areTenantsConfirmed.Load() && n.Maps.Get().CheckHistory() == nil
	for _, groupID := range n.Maps.Get().ListIndexGroups() {
		replica := n.host.Replica(groupID)
		if replica == nil {
			continue
		}
		if status := replica.Status(); status.IsCaughtUp {
			response.RejoinedGroupIds = append(response.RejoinedGroupIds, groupID)
			if isConfirmed && !status.HasPendingChange && len(status.Membership.Outgoing) == 0 {
				response.Groups = append(response.Groups, &wire.GroupVoters{GroupId: groupID, Voters: status.Membership.Voters})
			}
		}
	}
	return response
}
