package root

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/consensus/salvage"
)

// salvageWithout removes span from the fixture's store, and replays one entry per command.
func (f *fixture) salvageWithout(span *wire.Span, kinds ...isCommand_Kind) (state *State, losses string) {
	database, salvager, unknown := f.store.DB, NewSalvager(), &salvage.UnknownKeys{}
	require.NoError(f.t, database.DeleteRange(span.Start, span.End, pebble.NoSync))
	unknown.AddSpan(span)
	require.NoError(f.t, salvager.LoadState(database, unknown))
	for _, kind := range kinds {
		batch, entry := database.NewBatch(), consensus.Entry{Data: mustMarshal(&Entry{Commands: []*Command{{Kind: kind}}})}
		require.NoError(f.t, salvager.ReplayEntry(batch, entry, func() error { return batch.Commit(pebble.NoSync) }))
	}
	lines, err := salvager.CompleteState()
	require.NoError(f.t, err)
	state, err = readState(database)
	require.NoError(f.t, err)
	return state, strings.Join(lines, "\n")
}

func TestSalvageReplaysTheMapWithoutATenant(t *testing.T) {
	f := newFixture(t)
	f.apply(newCreation(1, "unreadable"))
	f.apply(newCreation(2, "unchanged"))
	f.apply(newCreation(3, "changed"))
	state, losses := f.salvageWithout(getRecordSpan(kindTenant, 1), newRegistration(16, 1), newAddRequestCounts(7, 1, newReadRow(2, 1)),
		&Command_AddToken{&AddToken{TenantId: 3, Token: newToken("second")}}, newCreation(4, "unreadable"), &Command_SaveMoveState{&SaveMoveState{}})
	require.NotNil(t, state.Map.Nodes[16])
	require.Len(t, state.Tenants.FindByID(2).Tokens, 1)
	require.Empty(t, state.Tenants.FindByID(3).Tokens)
	require.Empty(t, state.Tenants.FindByID(4).Tokens, "the replicas refused this creation")
	require.Contains(t, losses, "tenant changed has only an outdated record")
}

func TestSalvageReportsUnreadableTotalsAndResults(t *testing.T) {
	for kind, expected := range map[byte]string{
		kindRequestTotals: "request totals", kindLastReport: "request totals",
		kindRecentTotals: "request totals", kindTotalsCheckpoint: "request totals", kindRequestResult: "results of admin",
	} {
		_, losses := newFixture(t).salvageWithout(getRecordSpan(kind, 1))
		require.Contains(t, losses, expected)
	}
}

func TestSalvageReplaysTheMapWithoutProgress(t *testing.T) {
	f := newFixture(t)
	f.setMembers(0, 11, 12, 14)
	report := &ReportDone{NodeId: 14, Incarnation: 1, Prefixes: []uint32{f.getPlacementGroup(0).Prefix}, Floors: []uint64{f.fence()}}
	state, losses := f.salvageWithout(getRecordSpan(kindProgress, 0), newRegistration(16, 1), &Command_ReportDone{report})
	require.NotNil(t, state.Map.Nodes[16])
	require.Equal(t, []uint32{13}, state.Map.PlacementGroups[0].PreviousMembers)
	require.Len(t, state.Progress, 2)
	require.True(t, state.IsDegraded(0))
	require.Contains(t, losses, "the latest changes of the cluster map may be lost")

	_, losses = newFixture(t).salvageWithout(getRecordSpan(kindProgress, 0))
	require.Empty(t, losses, "no entry was replayed")
}
