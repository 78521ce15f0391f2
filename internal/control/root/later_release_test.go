package root

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
)

var laterField = protowire.AppendBytes(protowire.AppendTag(nil, 900, protowire.BytesType), nil)

func TestApplyFailsOnEntryOfLaterRelease(t *testing.T) {
	command, token := &Command{}, &wire.Token{}
	require.NoError(t, errors.Join(command.UnmarshalVT(laterField), token.UnmarshalVT(laterField)))
	for expectedText, later := range map[string]*Command{
		"Command has field 900":   command,
		"Token has field 900":     {Kind: &Command_AddToken{AddToken: &AddToken{Token: token}}},
		"NodeState has value 900": {Kind: &Command_SetNodeState{SetNodeState: &SetNodeState{State: 900}}},
	} {
		data, err := (&Entry{Commands: []*Command{{Kind: &Command_AdvanceEpoch{AdvanceEpoch: &wire.Empty{}}}, later}}).MarshalVT()
		require.NoError(t, err)
		batch := &pebble.Batch{}
		_, err = NewMachine(func(*State) {}).Apply(batch, consensus.Entry{Index: 2, Data: data})
		require.ErrorIs(t, err, errors.ErrUnsupported)
		require.ErrorContains(t, err, expectedText)
		require.True(t, batch.Empty())
	}
}

func TestRestoreFailsOnRecordOfLaterRelease(t *testing.T) {
	for _, kind := range []byte{kindHeader, kindNode, kindGroup, kindPlacementGroup, kindProgress, kindRoutes, kindMoves, kindTenant, 200} {
		store, err := consensus.NewMemoryStore()
		require.NoError(t, err)
		require.NoError(t, store.DB.Set(makeKey(kind, 0), laterField, pebble.NoSync))
		require.ErrorIs(t, NewMachine(func(*State) {}).Restore(store), errors.ErrUnsupported, "kind=%d", kind)
		store.Release()
	}
}
