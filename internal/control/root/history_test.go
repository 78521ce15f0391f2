package root

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// newBranchedFixture applies one entry per branch id.
func newBranchedFixture(t *testing.T, branchIDs ...uint64) *fixture {
	f := newFixture(t)
	for _, f.branchID = range branchIDs {
		f.apply(&Command_ConfirmHistory{&wire.Empty{}})
	}
	return f
}

func (f *fixture) checkPoint(point *wire.HistoryPoint) error {
	f.apply(&Command_CheckHistory{&CheckHistory{NodeId: 11, NodeName: "s11", Point: point}})
	return f.getState().Map.CheckHistory()
}

func TestHistoryIsContradictedOnlyByPointsThatItLacks(t *testing.T) {
	observed := newBranchedFixture(t, 1, 2, 2).getState().Map
	for name, test := range map[string]struct {
		branchIDs  []uint64
		isMismatch bool
	}{
		"same point":                      {[]uint64{1, 2, 2}, false},
		"later leaders":                   {[]uint64{1, 2, 2, 2, 3, 4}, false},
		"restored":                        {[]uint64{1, 2}, true},
		"restored to the same epoch":      {[]uint64{1, 2, 3}, true},
		"restored with a higher epoch":    {[]uint64{1, 2, 3, 3, 3}, true},
		"initialized for the second time": {[]uint64{7, 7, 7, 7}, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newBranchedFixture(t, test.branchIDs...)
			f.branchID = 9 // The restart elects a new leader.
			require.Equal(t, test.isMismatch, f.checkPoint(observed.GetPoint()) != nil)
			f.register(11, 2)
			_, err := observed.Apply(f.getState().Map.BuildDelta(observed.Epoch))
			require.Equal(t, test.isMismatch, err != nil, "delta: %v", err)
			_, err = observed.Apply(f.getState().Map.BuildDelta(0))
			require.Equal(t, test.isMismatch, err != nil, "whole map: %v", err)
		})
	}
}

// Disks from before an upgrade are restored, and the previous release issues further epochs before a second upgrade.
func TestRepeatedUpgradeIsContradictedByPointsOfTheFirst(t *testing.T) {
	observed := newBranchedFixture(t, 1, 1).getState().Map.GetPoint()
	f := newBranchedFixture(t)
	for f.getState().Map.Epoch <= observed.Epoch {
		f.apply(&Command_AdvanceEpoch{&wire.Empty{}})
	}
	f.branchID = 2
	require.NoError(t, f.checkPoint(nil))
	require.Error(t, f.checkPoint(observed))
}

func TestUnknownNodeWithBodiesContradictsHistory(t *testing.T) {
	f := newBranchedFixture(t, 1)
	f.apply(&Command_CheckHistory{&CheckHistory{NodeId: 11, HasBodies: true}})
	f.apply(&Command_CheckHistory{&CheckHistory{NodeId: 99}})
	require.NoError(t, f.getState().Map.CheckHistory())
	f.apply(&Command_CheckHistory{&CheckHistory{NodeId: 99, NodeName: "s99", HasBodies: true}})
	require.ErrorContains(t, f.getState().Map.CheckHistory(), "s99 holds bodies")
}

func TestMismatchLastsUntilNewHistory(t *testing.T) {
	forgotten := newBranchedFixture(t, 1, 2)
	forgotten.register(16, 1)
	forgotten.apply(&Command_RecordLoss{&RecordLoss{}})
	forgotten.apply(&Command_ConfirmHistory{&wire.Empty{}})
	observed := forgotten.getState().Map

	f := newBranchedFixture(t, 1, 3)
	require.Error(t, f.checkPoint(observed.GetPoint()))
	f.branchID = 4
	for _, kind := range []isCommand_Kind{&Command_ConfirmHistory{&wire.Empty{}}, &Command_AdvanceEpoch{&wire.Empty{}}, NewLossCommand(nil).Kind} {
		require.ErrorContains(t, f.applyEntry(&Command{Kind: kind})[0], "accept-rollback")
	}

	f.apply(&Command_RecordLoss{&RecordLoss{IsRootLossAccepted: true}})
	require.NoError(t, f.checkPoint(observed.GetPoint()))
	require.True(t, f.getState().Map.Settings.IsCollectionPaused)
	require.Greater(t, f.getState().Header.TenantVersion, forgotten.getState().Header.TenantVersion)
	replaced, err := observed.Apply(f.getState().Map.BuildDelta(observed.Epoch))
	require.NoError(t, err)
	require.True(t, replaced.BuildDelta(0).EqualVT(f.getState().Map.BuildDelta(0)), "the map keeps records of the forgotten history")
}

func TestOnlyRestoredGroupsWaitForRouteRepair(t *testing.T) {
	f := newBranchedFixture(t, 1)
	groupID := f.getState().Map.ListIndexGroups()[0]
	f.apply(NewLossCommand(nil).Kind)
	require.Zero(t, f.getState().Map.Groups[groupID].RequiredGeneration)
	f.apply(&Command_RecordLoss{&RecordLoss{RestoredGroupIds: []uint32{groupID}}})
	require.EqualValues(t, 2, f.getState().Map.Groups[groupID].RequiredGeneration)
}

func TestContradictedMapIsReplaced(t *testing.T) {
	newest := newBranchedFixture(t, 1, 2, 2, 2, 2).getState().Map
	f := newBranchedFixture(t, 1, 3)
	require.Error(t, f.checkPoint(newest.GetPoint()))
	require.Nil(t, f.getState().Map.GetTrustedPoint())
	replaced, err := f.getState().Map.Apply(newest.BuildDelta(0))
	require.NoError(t, err)
	require.True(t, replaced.BuildDelta(0).EqualVT(newest.BuildDelta(0)))
}

func TestHistoryIsBounded(t *testing.T) {
	f := newBranchedFixture(t, 1)
	first := f.getState().Map.GetPoint()
	for f.branchID = 2; f.branchID < clustermap.MaxBranchCount+3; f.branchID++ {
		f.applyEntry()
	}
	require.Len(t, f.getState().Map.History.Branches, clustermap.MaxBranchCount)
	require.NoError(t, f.checkPoint(first))
}

func TestHolderStaysUntilMembersReportAgain(t *testing.T) {
	f := newBranchedFixture(t, 1)
	prefixes := []uint32{f.getState().Map.PlacementGroups[0].Prefix}
	for _, nodeID := range []uint32{11, 15, 15} {
		f.apply(&Command_AddHolder{&AddHolder{NodeId: nodeID, Prefixes: prefixes}})
	}
	require.Equal(t, []uint32{15}, f.getState().Map.PlacementGroups[0].PreviousMembers)
	require.True(t, f.getState().IsDegraded(0))
	require.False(t, f.getState().IsDegraded(1))
}

func TestStartOfControlNodeRequestsFence(t *testing.T) {
	f := newBranchedFixture(t, 1)
	f.apply(&Command_RegisterNode{&wire.Node{Id: 1, Role: wire.Role_ROLE_CONTROL, Domain: "1", Incarnation: 5}})
	require.Equal(t, f.getState().Map.Nodes[1].RegisteredEpoch, f.getState().Header.FenceEpoch)
}

func TestLaterEvidenceOfRootRollbackSurvivesUnacceptedLoss(t *testing.T) {
	for name, test := range map[string]struct {
		data       []byte
		isAccepted bool
	}{
		"loss in an index group": {mustMarshal(&Entry{BranchId: 2, Commands: []*Command{NewLossCommand([]uint32{4})}}), false},
		"salvage":                {new(Machine).BuildLossEntry(nil), false},
		"lost root voters":       {new(Machine).BuildLossEntry([]uint32{1, 2}), true},
	} {
		t.Run(name, func(t *testing.T) {
			restored, entry := newBranchedFixture(t, 1).getState(), &Entry{}
			newest := newBranchedFixture(t, 1, 1).getState()
			require.NoError(t, entry.UnmarshalVT(test.data))
			next, results := restored.Apply(entry)
			require.NoError(t, results[0])
			require.True(t, next.Map.Extends(restored.Map.GetPoint()))
			require.Equal(t, test.isAccepted, next.Map.Extends(newest.Map.GetPoint()))
		})
	}
}

func TestLossKeepsRequiredFloorOfOtherGroups(t *testing.T) {
	f := newBranchedFixture(t, 1)
	floor := f.fence()
	f.apply(NewLossCommand([]uint32{4}).Kind)
	f.apply(&Command_AdoptGroup{&wire.ReplicaMembership{GroupId: 2, Voters: f.getState().Map.Groups[2].Voters, IsCurrent: true}})
	require.Equal(t, floor, f.getState().Map.GetRequiredFloor(2))
	f.apply(NewLossCommand([]uint32{1}).Kind)
	require.Zero(t, f.getState().Map.GetRequiredFloor(2))
}

func TestTenantStaysRestorableUntilCollectionResumes(t *testing.T) {
	f := newBranchedFixture(t, 1)
	f.createTenant(7, "shop")
	f.apply(&Command_SetTenantState{&SetTenantState{TenantId: 7, State: wire.TenantState_TENANT_STATE_DELETED}})
	purge := &Command_SetTenantState{&SetTenantState{TenantId: 7, State: wire.TenantState_TENANT_STATE_PURGING}}
	f.clockMs, f.branchID = testRetentionMs, 2
	f.applyEntry()
	f.requireRefused(ReasonConflict, purge)
	f.apply(&Command_RecordLoss{&RecordLoss{IsRootLossAccepted: true}})
	f.apply(&Command_ConfirmHistory{&wire.Empty{}})
	f.requireRefused(ReasonConflict, purge)
	f.apply(&Command_UpdateSettings{&UpdateSettings{IsCollectionPaused: new(false)}})
	f.apply(purge)
}

func TestConfirmedDirectoryReplacesOneOfARepeatedInitialization(t *testing.T) {
	newHistory := func(branchID uint64, tenantNames ...string) *fixture {
		f := newFixture(t)
		f.branchID, f.featureLevel = branchID, release.FeatureLevel3
		for _, name := range tenantNames {
			f.apply(&Command_CreateTenant{&wire.Tenant{Name: name, Tokens: []*wire.Token{newToken(name)}}})
		}
		return f
	}
	original, repeated := newHistory(1, "original"), newHistory(2, "discarded", "second", "third")
	original.apply(&Command_ConfirmHistory{&wire.Empty{}})
	follower := clustermap.NewTenants()
	requireFollowed := func(source *fixture, grantedToken, refusedToken string) {
		version, _ := follower.Watch()
		require.NoError(t, follower.Apply(source.getState().Tenants.BuildDelta(version)))
		_, isGranted := follower.FindGrant(clustermap.HashToken([]byte(grantedToken)))
		require.True(t, isGranted)
		_, isGranted = follower.FindGrant(clustermap.HashToken([]byte(refusedToken)))
		require.False(t, isGranted)
	}
	requireFollowed(repeated, "discarded", "original")
	requireFollowed(original, "original", "discarded")
	repeated.apply(&Command_RecordLoss{&RecordLoss{IsRootLossAccepted: true}})
	requireFollowed(repeated, "discarded", "original")
}

func TestTrustedHistorySupersedesADiscardedMap(t *testing.T) {
	restored := newBranchedFixture(t, 1)
	restored.branchID = 7
	for range 20 {
		restored.apply(&Command_AdvanceEpoch{&wire.Empty{}})
	}
	discarded, f := restored.getState().Map, newBranchedFixture(t, 1, 1)
	f.featureLevel, f.branchID = release.FeatureLevel3, 2
	supersede := func(epoch uint64) *clustermap.Map {
		f.apply(&Command_SupersedeEpoch{epoch})
		return f.getState().Map
	}
	require.Less(t, supersede(discarded.GetUntrustedEpoch()).Epoch, discarded.Epoch, "the history is unconfirmed")

	f.apply(&Command_ConfirmHistory{&wire.Empty{}})
	replaced, err := discarded.Apply(supersede(discarded.GetUntrustedEpoch()).BuildDelta(0))
	require.NoError(t, err)
	require.Equal(t, &wire.HistoryPoint{BranchId: 2, Epoch: discarded.Epoch + 1}, replaced.GetTrustedPoint())
	require.Equal(t, replaced.Epoch, f.getState().Header.FenceEpoch)
	for _, epoch := range []uint64{replaced.GetUntrustedEpoch(), discarded.Epoch, 1<<wire.RecoveryGenerationEpochShift - 1, math.MaxUint64} {
		require.Equal(t, replaced.Epoch, supersede(epoch).Epoch, "epoch=%d", epoch)
	}
	require.Error(t, f.checkPoint(discarded.GetPoint()), "the skipped epochs hide no other history")
}

func TestUnconfirmedDirectoryStaysBelowEveryConfirmedOne(t *testing.T) {
	f := newFixture(t)
	f.branchID, f.featureLevel = 1, release.FeatureLevel3
	f.createTenant(1, "first")
	state := f.getState()
	baseVersion := state.Header.TenantVersion
	state.Header.TenantVersion = minConfirmedTenantVersion - 1
	state.Tenants.merge(state.Header, baseVersion, nil)
	f.requireRefused(ReasonConflict, newCreation(2, "second"))
	f.apply(&Command_ConfirmHistory{&wire.Empty{}})
	f.createTenant(2, "second")
}
