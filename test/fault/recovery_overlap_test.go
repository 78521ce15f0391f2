package fault

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/test/testcluster"
)

// recoveryDowntime is a step of group time, which cancels a range move.
const recoveryDowntime = 7 * time.Second

// overlapScenario recovers the group that owns every key while an operation is in progress. No recovery here loses
// an acknowledged write, so the whole history is checked.
type overlapScenario struct {
	*scenario
	affected, other admin.Group
	spareNodes      []string
	// pausedNodes keep the operation from finishing.
	pausedNodes []string
}

func TestRecoveryCommandDuringAnOperation(t *testing.T) {
	testcluster.RequireFullSuite(t)
	t.Parallel()
	operations := map[string]func(*overlapScenario){
		"range_move": (*overlapScenario).beginRangeMove, "repeated_moves": (*overlapScenario).beginRepeatedMoves,
		"storage_drain": (*overlapScenario).beginStorageDrain, "voter_change": (*overlapScenario).beginVoterChange,
	}
	recoveries := map[string]func(*overlapScenario){
		"declare_lost": (*overlapScenario).recoverByDeclaration, "salvage": (*overlapScenario).recoverBySalvage,
		"accept_rollback": (*overlapScenario).recoverFromRollback,
	}
	for recoveryName, runRecovery := range recoveries {
		for operationName, beginOperation := range operations {
			t.Run(recoveryName+"_during_"+operationName, func(t *testing.T) {
				runScenario(t, func(s *scenario) {
					o := newOverlapScenario(s)
					o.startLoad()
					beginOperation(o)
					runRecovery(o)
					o.requireOperationsEnd()
					o.resumeCollectionAndRemoveDrainedNodes()
					o.requireFullRepair()
				}, disableValueCaches, useDisjointGroups)
			})
		}
	}
}

// useDisjointGroups leaves one control node of each domain without a replica.
func useDisjointGroups(options *testcluster.Options) {
	options.DomainCount, options.ControlNodeCount, options.StorageNodeCount, options.IndexGroupCount = 3, 12, 6, 2
}

func newOverlapScenario(s *scenario) *overlapScenario {
	o := &overlapScenario{scenario: s}
	s.WaitForStatus("the groups share no node", func(status *admin.Status) error {
		o.affected, o.other = status.Groups[1], status.Groups[2]
		o.spareNodes = testcluster.Subtract(s.ListNodes(testcluster.Control), slices.Concat(status.Groups[0].Voters, o.affected.Voters, o.other.Voters)...)
		if len(o.spareNodes) != 3 {
			return fmt.Errorf("the nodes without a replica are %v", o.spareNodes)
		}
		return nil
	})
	s.postUntilAccepted("/ranges/move", admin.MoveRangeRequest{GroupID: o.affected.ID}, nil)
	return o
}

// beginRangeMove leaves the source in its export.
func (o *overlapScenario) beginRangeMove() {
	o.pausedNodes = o.other.Voters
	o.PauseNodes(o.pausedNodes...)
	ctx, cancel := context.WithTimeout(o.t.Context(), 2*time.Second)
	defer cancel()
	move := admin.MoveRangeRequest{Tenant: o.recorder.GetTenants()[0], GroupID: o.other.ID}
	require.ErrorIs(o.t, o.Admin.Call(ctx, http.MethodPost, "/v1/admin/ranges/move", move, nil), context.DeadlineExceeded)
}

// beginRepeatedMoves lets the fault find the group as a source or a target, in any phase.
func (o *overlapScenario) beginRepeatedMoves() {
	groupIDs := []uint32{o.affected.ID, o.other.ID}
	o.startRepeatedCall("/v1/admin/ranges/move", func() any {
		slices.Reverse(groupIDs)
		return admin.MoveRangeRequest{GroupID: groupIDs[0]}
	})
	time.Sleep(faultDuration)
}

func (o *overlapScenario) beginStorageDrain() {
	storageNodes := o.ListNodes(testcluster.Storage)
	domain := slices.DeleteFunc(o.ListDomain(storageNodes[0]), func(name string) bool { return !slices.Contains(storageNodes, name) })
	o.beginDrain(domain[:1], domain[1:])
}

// beginVoterChange leaves the group with learners that have no state.
func (o *overlapScenario) beginVoterChange() { o.beginDrain(o.affected.Voters, o.spareNodes) }

func (o *overlapScenario) beginDrain(drained, successors []string) {
	o.pausedNodes = successors
	o.PauseNodes(successors...)
	for _, name := range drained {
		o.postUntilAccepted("/nodes/"+name+"/drain", map[string]bool{"enabled": true}, nil)
	}
	time.Sleep(2 * time.Second)
}

// recoverByDeclaration restarts a second voter, which cannot rejoin without the lost one.
func (o *overlapScenario) recoverByDeclaration() {
	o.KillNodes(o.affected.Voters[:2]...)
	o.StartNodes(o.affected.Voters[1])
	time.Sleep(recoveryDowntime)
	o.ResumeNodes(o.pausedNodes...)
	o.declareLost(o.affected.Voters[0])
}

func (o *overlapScenario) recoverBySalvage() {
	o.KillNodes(o.affected.Voters...)
	o.ResumeNodes(o.pausedNodes...)
	time.Sleep(recoveryDowntime)
	report, _ := o.salvageGroup(o.affected)
	require.Contains(o.t, report, "Nothing is lost.")
	o.StartNodes(o.affected.Voters...)
}

// recoverFromRollback restores copies of all control disks from the middle of the operation, after its end.
func (o *overlapScenario) recoverFromRollback() {
	o.stopBackground()
	controlNodes, copies := o.ListNodes(testcluster.Control), map[string]string{}
	o.KillNodes(controlNodes...)
	for _, name := range controlNodes {
		copies[name] = o.CopyDirectory(name)
	}
	o.StartNodes(controlNodes...)
	o.ResumeNodes(o.pausedNodes...)
	o.requireOperationsEnd()
	o.Reconcile()
	cluster := rollbackCluster{o.Cluster, o.t}
	cluster.replaceDisks(controlNodes, func(name string) { o.RestoreDirectory(name, copies[name]) })
	cluster.waitForRollbackReport()
	o.WaitUntil("accept-rollback succeeds", cluster.sendAcceptance)
}

// requireOperationsEnd waits for every drain, and for a move that follows those in progress.
func (o *overlapScenario) requireOperationsEnd() {
	o.postUntilAccepted("/ranges/move", admin.MoveRangeRequest{Tenant: o.recorder.GetTenants()[0], GroupID: o.other.ID}, nil)
	o.WaitForStatus("the drained nodes hold nothing", func(status *admin.Status) error {
		for _, node := range status.Nodes {
			isVoter := slices.ContainsFunc(status.Groups, func(group admin.Group) bool { return slices.Contains(group.Voters, node.Name) })
			if node.IsDraining && (isVoter || node.PlacementGroupCount > 0) {
				return fmt.Errorf("%s has is_voter=%t and %d placement groups", node.Name, isVoter, node.PlacementGroupCount)
			}
		}
		return nil
	})
}

func (o *overlapScenario) resumeCollectionAndRemoveDrainedNodes() {
	o.waitForService()
	status := o.GetStatus()
	require.True(o.t, status.Settings.IsCollectionPaused)
	o.WaitUntil("collection resumes", func(ctx context.Context) error {
		return o.Admin.Call(ctx, http.MethodPatch, "/v1/admin/settings", admin.UpdateSettingsRequest{IsCollectionPaused: new(false)}, nil)
	})
	for _, node := range status.Nodes {
		if node.IsDraining {
			o.StopNodes(node.Name)
			o.WaitUntil(node.Name+" is removed", func(ctx context.Context) error {
				return o.Admin.Call(ctx, http.MethodDelete, "/v1/admin/nodes/"+node.Name, nil, nil)
			})
		}
	}
}
