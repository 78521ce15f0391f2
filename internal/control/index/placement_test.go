package index

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/store"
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
	h.bodySizes[id] = write.Size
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

// findHash returns nil only if the search has covered all that the group owns.
func (h *harness) findHash(groupID uint32, tenantID uint64, value string) *wire.Head {
	return h.findHeadByHash(groupID, tenantID, body.Sum([]byte(value)))
}

func (h *harness) findHeadByHash(groupID uint32, tenantID uint64, hash body.Hash) *wire.Head {
	start, end := wire.AppendIndexKey(nil, tenantID, nil), wire.AppendIndexKey(nil, tenantID, []byte{0xff})
	response := call(h, h.service.ListKeys, &wire.ListKeysRequest{GroupId: groupID, Start: start, End: end, Limit: 1, Hash: hash[:]})
	if len(response.MatchingHead) == 0 {
		require.NotEmpty(h.t, response.SearchedSpans)
	}
	return decodeHead(h.t, response.MatchingHead)
}

func TestStorageIDWithAChosenPrefixIsNoHashOfAValue(t *testing.T) {
	h := newHarness(t)
	h.setFeatureLevel(release.FeatureLevel3)
	write := h.newPut("key", "value")
	require.Equal(t, committed, h.putChosen(firstGroup, write, 7))
	tenantID := store.GetTenantID(write.Key)
	require.NotNil(t, h.findHash(firstGroup, tenantID, "value"))
	require.Empty(t, h.findHeadByHash(firstGroup, tenantID, body.Hash(getChosenID("value", 7))).GetHash())
}

func (h *harness) countHints(groupID uint32) (count int) {
	iterator, err := h.replicas[groupID].store.DB.NewIter(nil)
	require.NoError(h.t, err)
	defer iterator.Close()
	require.NoError(h.t, store.ScanBounds(iterator, store.GetPrefixBounds(store.HintPrefix), func(_, value []byte) bool {
		require.Empty(h.t, value)
		count++
		return true
	}))
	return count
}

func TestSearchByHashFindsChosenPlacementsOfOnlyItsTenant(t *testing.T) {
	h := newHarness(t)
	h.setFeatureLevel(release.FeatureLevel3)
	prefixes := map[string]uint16{"a": 0, "b": 9, "c": 9, "d": 0xffff}
	for name, prefix := range prefixes {
		require.Equal(t, committed, h.putChosen(firstGroup, h.newPut(name, "value"), prefix))
	}
	// Even a hint whose fingerprint collides gives another tenant no answer.
	foreignKey, hash := wire.AppendIndexKey(nil, testTenant+1, []byte("a")), body.Sum([]byte("value"))
	collision := store.AppendHintKey(nil, h.getFingerprintKey(), foreignKey, store.HeadSummary{Hash: hash[:], Placement: body.ChoosePlacement(9)})
	require.NoError(t, h.replicas[firstGroup].store.DB.Set(collision, nil, pebble.NoSync))
	for _, name := range []string{"a", "b", "c", "d"} {
		require.Equal(t, getChosenID("value", prefixes[name]), h.findHash(firstGroup, testTenant, "value").GetBodyRef().StorageID)
		require.Nil(t, h.findHash(firstGroup, testTenant+1, "value"))
		h.requireStatus(committed, firstGroup, h.newDelete(name))
	}
	require.Nil(t, h.findHash(firstGroup, testTenant, "value"))
	require.Equal(t, 1, h.countHints(firstGroup))
}

func TestHintsFollowExpiryMovesAndPurges(t *testing.T) {
	h := newHarness(t)
	h.setFeatureLevel(release.FeatureLevel3)
	for _, write := range []*wire.Write{h.newExpiringPut("a", time.Second), h.newPut("b", "b"), h.newPut("m", "m")} {
		require.Equal(t, committed, h.putChosen(firstGroup, write, 1))
	}
	h.putKeys("c") // It is placed by its hash.
	require.Equal(t, 3, h.countHints(firstGroup))
	h.advanceClock(5 * time.Second)
	require.Nil(t, h.findHash(firstGroup, testTenant, "a"))
	require.Equal(t, 2, h.countHints(firstGroup))

	h.beginMove(1, firstGroup, secondGroup, "m", "n").finish()
	require.Nil(t, h.findHash(firstGroup, testTenant, "m"))
	require.Equal(t, getChosenID("m", 1), h.findHash(secondGroup, testTenant, "m").GetBodyRef().StorageID)
	for _, groupID := range []uint32{firstGroup, secondGroup} {
		require.Equal(t, 1, h.countHints(groupID))
		call(h, h.service.PurgeTenant, &wire.PurgeTenantRequest{GroupId: groupID, TenantId: testTenant})
		h.advanceClock(5 * time.Second)
		require.Zero(t, h.countHints(groupID))
	}
}

func TestImportOfAChosenPlacementWaitsForLevel3(t *testing.T) {
	h := newHarness(t)
	h.setFeatureLevel(release.FeatureLevel3)
	require.Equal(t, committed, h.putChosen(firstGroup, h.newPut("m", "m"), 1))
	h.setFeatureLevel(release.FeatureLevel2) // The map of the target's leader is behind.
	move := h.beginMove(1, firstGroup, secondGroup, "m", "n")
	chunk := call(h, h.service.ExportMove, &wire.ExportMoveRequest{GroupId: firstGroup, Number: move.number})
	step := &wire.StepMoveRequest{GroupId: secondGroup, Number: move.number, Span: move.span, Phase: wire.MovePhase_MOVE_PHASE_IMPORTING, Chunk: chunk}
	require.ErrorContains(t, startCall(h, h.service.StepMove, step).waitForError(), "needs feature level 3")
	h.setFeatureLevel(release.FeatureLevel3)
	move.finish()
	require.NotNil(t, h.findHash(secondGroup, testTenant, "m"))
	require.Equal(t, 1, h.countHints(secondGroup))
}

func TestAuditFindsWrongHintsAndARebuildCorrectsThem(t *testing.T) {
	h := newHarness(t)
	h.setFeatureLevel(release.FeatureLevel3)
	require.Equal(t, committed, h.putChosen(firstGroup, h.newPut("key", "value"), 1))
	replica, hash := h.replicas[firstGroup], body.Sum([]byte("value"))
	database := replica.store.DB
	isConsistent := func() bool {
		audit := replica.machine.StartAudit()
		iterator, err := database.NewIter(nil)
		require.NoError(t, err)
		defer iterator.Close()
		for iterator.SeekGE([]byte{store.OwnershipPrefix}); iterator.Valid(); iterator.Next() {
			audit.AddRecord(iterator.Key(), iterator.Value())
		}
		return audit.IsConsistent()
	}
	head := store.HeadSummary{Hash: hash[:], Placement: body.ChoosePlacement(1)}
	for _, damage := range []func() error{
		func() error {
			return database.Delete(store.AppendHintKey(nil, h.getFingerprintKey(), makeKey("key"), head), pebble.NoSync)
		},
		func() error {
			return database.Set(store.AppendHintKey(nil, h.getFingerprintKey(), makeKey("absent"), head), nil, pebble.NoSync)
		},
	} {
		require.True(t, isConsistent())
		require.NoError(t, damage())
		require.False(t, isConsistent())
		batch := database.NewBatch()
		require.NoError(t, replica.machine.RebuildDerived(batch, replica.machine.GetSummary().AppliedIndex))
		require.NoError(t, batch.Close())
		require.Equal(t, 1, h.countHints(firstGroup))
		require.NotNil(t, h.findHash(firstGroup, testTenant, "value"))
	}
	require.True(t, isConsistent())
}
