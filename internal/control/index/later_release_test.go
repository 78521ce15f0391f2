package index

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/index/state"
)

var laterField = protowire.AppendBytes(protowire.AppendTag(nil, 900, protowire.BytesType), nil)

func TestApplyFailsOnEntryOfLaterRelease(t *testing.T) {
	condition := &wire.Condition{}
	require.NoError(t, condition.UnmarshalVT(laterField))
	for expectedText, data := range map[string][]byte{
		"IndexEntry has field 900": laterField,
		"Condition has field 900":  state.EncodeEntry(&wire.IndexEntry{Writes: []*wire.LoggedWrite{{Condition: condition}}}),
		"Head has field 900":       state.EncodeEntry(&wire.IndexEntry{Writes: []*wire.LoggedWrite{{Head: laterField}}}),
		"MovePhase has value 900":  state.EncodeEntry(&wire.IndexEntry{MoveStep: &wire.StepMoveRequest{Phase: 900}}),
	} {
		batch := &pebble.Batch{}
		_, err := newHarness(t).replicas[firstGroup].machine.Apply(batch, consensus.Entry{Index: 100, Data: data})
		require.ErrorIs(t, err, errors.ErrUnsupported)
		require.ErrorContains(t, err, expectedText)
		require.True(t, batch.Empty())
	}
}

func TestLeaderRefusesChunkWithHeadOfLaterRelease(t *testing.T) {
	h := newHarness(t)
	chunk := &wire.MoveChunk{Keys: [][]byte{makeKey("a")}, Heads: [][]byte{laterField}}
	request := &wire.StepMoveRequest{GroupId: secondGroup, Number: 1, Span: &wire.Span{}, Phase: state.PhaseImporting, Chunk: chunk}
	require.Equal(t, rpc.CodeInvalid, rpc.Classify(startCall(h, h.service.StepMove, request).waitForError()).Code)
}
