package root

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/consensus/salvage"
)

func TestSalvageNeedsTheMapButNoProgressOrCurrentTenant(t *testing.T) {
	store, err := consensus.NewMemoryStore()
	require.NoError(t, err)
	defer store.Release()
	for key, value := range map[string][]byte{
		string(makeKey(kindHeader, 0)):         mustMarshal(&Header{Epoch: 1, TenantVersion: 1, Settings: &wire.Settings{}}),
		string(makeKey(kindNode, 1)):           mustMarshal(&wire.Node{Id: 1}),
		string(makeKey(kindPlacementGroup, 0)): mustMarshal(&wire.PlacementGroup{Prefix: 1, Members: []uint32{1}}),
		string(makeKey(kindTenant, 7)):         mustMarshal(&wire.Tenant{Id: 7, Name: "shop", ModifiedVersion: 1, Tokens: []*wire.Token{{Hash: make([]byte, 32)}}}),
	} {
		require.NoError(t, store.DB.Set([]byte(key), value, pebble.NoSync))
	}
	salvager, unknown := NewSalvager(), &salvage.UnknownKeys{}
	unknown.AddSpan(getRecordSpan(kindProgress, 0))
	unknown.AddSpan(getRecordSpan(kindTenant, 7))
	require.NoError(t, salvager.LoadState(store.DB, unknown))
	losses, err := salvager.CompleteState()
	require.NoError(t, err)
	require.Contains(t, losses[0], "tenant shop has only an outdated record")
	state, err := readState(store.DB)
	require.NoError(t, err)
	require.Equal(t, []uint64{0}, state.Progress[0].ReconciledFloors)
	require.Empty(t, state.Tenants.FindByID(7).Tokens)

	unknown.AddSpan(getRecordSpan(kindNode, 2))
	require.NoError(t, salvager.LoadState(store.DB, unknown))
	_, err = salvager.CompleteState()
	require.ErrorContains(t, err, "the cluster map is incomplete")
}
