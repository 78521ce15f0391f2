package wire

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

func addUnknownField[M proto.Message](message M) M {
	message.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 900, protowire.VarintType), 1))
	return message
}

func TestDecodeKnownFindsUnknownDataAtAnyDepth(t *testing.T) {
	for expectedText, entry := range map[string]*IndexEntry{
		"IndexEntry has field 900":  addUnknownField(&IndexEntry{}),
		"LoggedWrite has field 900": {Writes: []*LoggedWrite{{}, addUnknownField(&LoggedWrite{}), {}}},
		"Condition has field 900":   {Writes: []*LoggedWrite{{Condition: addUnknownField(&Condition{})}}},
		"MoveChunk has field 900":   {MoveStep: &StepMoveRequest{Chunk: addUnknownField(&MoveChunk{})}},
		"MovePhase has value 900":   {MoveStep: &StepMoveRequest{Phase: 900}},
	} {
		encoded, err := entry.MarshalVT()
		require.NoError(t, err)
		err = DecodeKnown(&IndexEntry{}, encoded)
		require.ErrorIs(t, err, errors.ErrUnsupported)
		require.ErrorContains(t, err, expectedText)
	}
	require.NoError(t, CheckKnown(&IndexEntry{MoveStep: &StepMoveRequest{Phase: MovePhase_MOVE_PHASE_DISCARDED, Span: &Span{}}}))
}

func TestCheckKnownHeads(t *testing.T) {
	head := &Head{Version: 1, Hash: make([]byte, 32), ReceiptNodeIds: []uint32{1, 2}}
	encoded, err := head.MarshalVT()
	require.NoError(t, err)
	require.NoError(t, CheckKnownHeads(encoded))
	require.ErrorContains(t, CheckKnownHeads(encoded[:10]), "decode head")
	encoded, err = addUnknownField(head).MarshalVT()
	require.NoError(t, err)
	require.ErrorContains(t, CheckKnownHeads(encoded), "Head has field 900")
}

func BenchmarkCheckEntryOf256Writes(b *testing.B) {
	head, err := (&Head{Hash: make([]byte, 32), Size: 200, ReceiptNodeIds: []uint32{1, 2}}).MarshalVT()
	require.NoError(b, err)
	entry := &IndexEntry{}
	for range 256 {
		entry.Writes = append(entry.Writes, &LoggedWrite{Head: head})
	}
	for b.Loop() {
		err = CheckKnown(entry)
		for _, write := range entry.Writes {
			err = errors.Join(err, CheckKnownHeads(write.Head))
		}
	}
	require.NoError(b, err)
}
