package admin

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"

	api "github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/cluster/routing"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/root"
	"github.com/corvane/certkv/internal/platform/pace"
)

const (
	// registrationTimeout covers a heartbeat, and the leader's wait for the process at the recorded address.
	registrationTimeout      = 4 * routing.HeartbeatInterval
	registrationPollInterval = routing.HeartbeatInterval / 10
	// newLeaderPeriod covers the heartbeats that confirm each new term, and a status request's wait for the index groups.
	newLeaderPeriod = 5 * routing.HeartbeatInterval
)

const rollbackWarning = "The control layer continues from its current state. The puts, deletes, tenants and tokens that it lacks are lost: " +
	"deleted keys and revoked tokens return, and keys whose old values were collected get 503. " +
	"Garbage collection is paused until an operator resumes it, and then deletes the bodies of the lost puts " +
	"and the tenants whose restore was lost."

// listIndexRollbacks returns the cause and remedy for each index group that has lost committed entries.
func listIndexRollbacks(groups []api.Group) (rollbacks []string) {
	for _, group := range groups {
		if group.IsRolledBack {
			rollbacks = append(rollbacks, fmt.Sprintf("index group %d has lost committed entries, as after a restore of its voters' disks; "+
				"start the nodes %v on their newest disks, or run `certkv group accept-rollback`", group.ID, group.Voters))
		}
	}
	return rollbacks
}

func (c *call) fetchGroups() []api.Group {
	groupIDs := c.state.Map.ListIndexGroups()
	return c.describeGroups(groupIDs, c.fetchGroupStats(groupIDs))
}

// listRollbacks returns the cause and remedy of each known rollback.
func (c *call) listRollbacks(groups []api.Group) []string {
	rollbacks := listIndexRollbacks(groups)
	if err := c.state.Map.CheckHistory(); err != nil {
		rollbacks = append(rollbacks, err.Error())
	}
	return rollbacks
}

func (c *call) listHistoryProblems(groups []api.Group) []string {
	problems, current := listIndexRollbacks(groups), c.state.Map
	switch {
	case len(problems) > 0 || current.CheckHistory() != nil || !current.AwaitsConfirmation():
		return problems
	case c.leader != nil && !c.leader.MayBeRestored() && c.leader.GetTermAge() < newLeaderPeriod:
		return []string{api.NewLeaderProblem}
	}
	return []string{"too few storage nodes have confirmed the history of the root group's leader; start the storage nodes"}
}

// acceptRollback changes nothing in a cluster without a rollback, so it can be repeated.
func acceptRollback(c *call) (int, any, error) {
	var request api.AcceptRollbackRequest
	if err := c.decodeBody(&request); err != nil {
		return 0, nil, err
	}
	c.waitForConfirmation() // One acceptance then covers a whole restore.
	groups := c.fetchGroups()
	rollbacks := c.listRollbacks(groups)
	if len(rollbacks) == 0 {
		return http.StatusOK, api.AcceptRollbackResponse{Rollbacks: []string{}, Warning: "No rollback is known, or it is already accepted."}, nil
	}
	response := api.AcceptRollbackResponse{Rollbacks: rollbacks, Warning: rollbackWarning, IsApplied: request.Confirm}
	if !request.Confirm {
		return http.StatusOK, response, nil
	}
	loss := &root.RecordLoss{IsRootLossAccepted: c.state.Map.CheckHistory() != nil}
	if loss.IsRootLossAccepted {
		c.waitForStorageNodes()
	}
	for _, group := range groups {
		if group.IsRolledBack {
			loss.RestoredGroupIds = append(loss.RestoredGroupIds, group.ID)
		}
	}
	return http.StatusOK, response, c.propose(&root.Command{Kind: &root.Command_RecordLoss{RecordLoss: loss}})
}

// waitForStorageNodes lets running nodes register addresses that a restored root group lacks, so that one approval covers
// them. The acceptance restores the limit on moves, so a later registration can be refused.
func (c *call) waitForStorageNodes() {
	ctx, cancel := context.WithTimeout(c.Context(), min(registrationTimeout, c.leader.GetRemainingTime()/2))
	defer cancel()
	isSilent := func(node api.Node) bool { return node.Role == string(credentials.RoleStorage) && !node.IsReporting }
	for slices.ContainsFunc(c.leader.BuildStatus().Nodes, isSilent) {
		if !pace.Sleep(ctx, registrationPollInterval) {
			return
		}
	}
}

// skipWitnesses needs to reach one voter of each group, which passes it on. It records nothing, so the next restart waits again.
func skipWitnesses(c *call) (int, any, error) {
	if err := c.checkSignature(); err != nil {
		return 0, nil, err
	}
	var reachedCount atomic.Int32
	callNode := func(ctx context.Context, nodeID uint32) error {
		_, err := wire.SkipWitnesses.Call(ctx, c.router.Client, c.state.Map.GetTarget(nodeID), &wire.Empty{})
		if err == nil {
			reachedCount.Add(1)
		}
		return err
	}
	err := pace.CallAll(c.Context(), pace.SystemRuntime{}, nodeProbeTimeout, c.listNodeIDs(wire.Role_ROLE_CONTROL), callNode)
	if reachedCount.Load() == 0 {
		return 0, nil, err
	}
	return http.StatusNoContent, nil, nil
}
