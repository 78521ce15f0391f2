package root

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestGenerationReissuesNoIdentifier(t *testing.T) {
	survivor, lost := newBranchedFixture(t, 1), newBranchedFixture(t, 1)
	issueIdentifiers := func(f *fixture) []uint64 {
		f.apply(&Command_AddGroup{&SetVoters{NodeIds: []uint32{2, 3, 4}}})
		f.createTenant(0, "shop")
		state := f.getState()
		group, tenant := state.Map.Groups[state.GetNewestGroupID()], state.Tenants.FindByName("shop")
		return []uint64{uint64(group.Id), group.Voters[0], wire.GetTenantSerial(tenant.Id), state.Header.TenantVersion}
	}
	lostIdentifiers := issueIdentifiers(lost)
	// The follower saw the lost entries; applyEntry checks that it drops their group and tenant.
	survivor.maps, survivor.tenants = lost.maps, lost.tenants
	survivor.apply(&Command_RecordLoss{&RecordLoss{NodeIds: []uint32{1}, IsRootLossAccepted: true}})
	for index, identifier := range issueIdentifiers(survivor) {
		require.Greater(t, identifier, lostIdentifiers[index], "index=%d", index)
	}
}

func TestVotersChangeOnlyAfterTheGroupHasConfirmedThem(t *testing.T) {
	f := newBranchedFixture(t, 1)
	f.apply(NewLossCommand([]uint32{1}).Kind)
	setVoters := func() *Command_SetVoters {
		return &Command_SetVoters{&SetVoters{GroupId: 2, NodeIds: []uint32{2, 3, 4}, ChangedEpoch: f.getState().Map.Groups[2].ChangedEpoch}}
	}
	reported := &wire.ReplicaMembership{GroupId: 2, Voters: []uint64{1<<32 | 1, 1<<32 | 2, 50<<32 | 4}}
	f.apply(&Command_AdoptGroup{reported})
	f.requireRefused(ReasonConflict, setVoters())
	reported.IsCurrent = true
	f.apply(&Command_AdoptGroup{reported})
	require.Equal(t, reported.Voters[1:], f.getState().Map.Groups[2].Voters)
	f.apply(setVoters())
}
