package index

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
)

func getChosenID(value string, prefix uint16) body.StorageID {
	return body.Sum([]byte(value)).GetStorageID(body.ChoosePlacement(prefix))
}

// newChosenPut returns a request with write, a put, under prefix. Its receipts are those of signedID.
func (h *harness) newChosenPut(groupID uint32, write *wire.Write, prefix uint16, signedID body.StorageID) *wire.ExecuteRequest {
	var command wire.CommandBuffer
	command.SetWrite(write)
	command.GetFirstPut().Body.Placement = uint32(body.ChoosePlacement(prefix))
	submission := &wire.Submission{Receipts: h.signWrite(&wire.Write{Hash: signedID[:], Size: write.Size}, write.Epoch, 1, 2).Receipts}
	submission.Seal(&command.Command)
	return &wire.ExecuteRequest{GroupId: groupID, Submissions: []*wire.Submission{submission}}
}

func (h *harness) putChosen(groupID uint32, write *wire.Write, prefix uint16) wire.WriteStatus {
	id := body.Hash(write.Hash).GetStorageID(body.ChoosePlacement(prefix))
	return call(h, h.service.Execute, h.newChosenPut(groupID, write, prefix, id)).Results[0].Status
}

func TestChosenPlacementNeedsLevel3AndReceiptsForItsID(t *testing.T) {
	h := newHarness(t)
	require.Equal(t, wire.WriteStatus_WRITE_STATUS_MAP_BEHIND, h.putChosen(firstGroup, h.newPut("key", "value"), 1))
	h.setFeatureLevel(release.FeatureLevel3)
	request := h.newChosenPut(firstGroup, h.newPut("key", "value"), 1, getChosenID("value", 2))
	require.Equal(t, wire.WriteStatus_WRITE_STATUS_STALE_EPOCH, call(h, h.service.Execute, request).Results[0].Status)
	large := h.newPut("key", string(make([]byte, body.MaxChosenSize+1)))
	err := startCall(h, h.service.Execute, h.newChosenPut(firstGroup, large, 1, body.StorageID{})).waitForError()
	require.ErrorContains(t, err, "placement=2 is invalid for size=8193")
	require.Zero(t, h.getKeyCount(firstGroup))
}

func TestEqualBytesUnderANewPrefixReplaceTheReference(t *testing.T) {
	h := newHarness(t)
	h.setFeatureLevel(release.FeatureLevel3)
	hash := body.Sum([]byte("value"))
	for _, prefix := range []uint16{0, 0xffff, 0xffff, binary.BigEndian.Uint16(hash[:]), 7} {
		require.Equal(t, committed, h.putChosen(firstGroup, h.newPut("key", "value"), prefix))
		id := getChosenID("value", prefix)
		require.Equal(t, body.Ref{Hash: hash, Size: 5, StorageID: id}, h.getHead(firstGroup, "key").GetBodyRef())
		require.Equal(t, binary.BigEndian.AppendUint32(id[:], 5), h.listReferences(firstGroup).References[0])
		found := call(h, h.service.FindKeys, &wire.FindKeysRequest{GroupId: firstGroup, StorageIds: [][]byte{id[:]}})
		require.Equal(t, [][]byte{hash[:]}, found.Hashes)
	}
	h.requireStatus(committed, firstGroup, h.newDelete("key"))
	require.Empty(t, h.listReferences(firstGroup).References[0])
}
