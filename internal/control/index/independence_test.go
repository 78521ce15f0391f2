package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
)

func TestUnconfirmedCopyPermitsNoDeletion(t *testing.T) {
	h := newHarness(t)
	h.putKeys("key")
	h.beginMove(1, firstGroup, secondGroup, "a", "z")
	chunk := call(h, h.service.ExportMove, &wire.ExportMoveRequest{GroupId: firstGroup, Number: 1})
	h.replicas[firstGroup].independenceErr = consensus.ErrUnavailable
	list := startCall(h, h.service.ListReferences, &wire.ListReferencesRequest{GroupId: firstGroup, Prefixes: []uint32{1}})
	require.ErrorContains(t, list.waitForError(), consensus.ErrUnavailable.Error())
	verification := startCall(h, h.service.VerifyExport, &wire.VerifyExportRequest{GroupId: firstGroup, Number: 1, Chunk: chunk})
	require.ErrorContains(t, verification.waitForError(), consensus.ErrUnavailable.Error())
}
