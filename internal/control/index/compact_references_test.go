package index

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/state"
	"github.com/corvane/certkv/internal/control/index/store"
)

func newCompactHarness(t *testing.T) *harness {
	h := newHarness(t)
	h.setFeatureLevel(release.FeatureLevel3)
	return h
}

func (h *harness) countRecords(prefix byte) int {
	return len(dumpRecords(h.t, h.replicas[firstGroup].store, prefix))
}

func (h *harness) requireListed(groupID uint32, omitsUnownedKeys bool, values ...string) {
	request := &wire.ListReferencesRequest{GroupId: groupID, Prefixes: []uint32{body.Prefix{}.Encode()}, OmitsUnownedKeys: omitsUnownedKeys}
	require.Equal(h.t, encodeReferences(values...), h.expandFingerprints(call(h, h.service.ListReferences, request)).References[0])
}

func TestEachKeyHasItsOwnCompactReferenceAndALargeBodyAFullOne(t *testing.T) {
	h, large := newCompactHarness(t), strings.Repeat("x", store.MinFullReferenceSize)
	h.commitAll([]*wire.Write{h.newPut("a", "shared"), h.newPut("b", "shared"), h.newPut("c", large), h.newPut("d", large[1:])})
	require.Equal(t, 3, h.countRecords(store.CompactReferencePrefix))
	require.Equal(t, 1, h.countRecords(store.ReferencePrefix))
	h.requireListed(firstGroup, false, "shared", large, large[1:])
	require.EqualValues(t, len(large), h.findHash(firstGroup, testTenant, large).Size)
	require.EqualValues(t, len(large)-1, h.findHash(firstGroup, testTenant, large[1:]).Size)

	h.commitAll([]*wire.Write{h.newDelete("a"), h.newPut("b", "shared"), h.newPut("c", "small"), h.newPut("d", large)})
	h.requireListed(firstGroup, false, "shared", "small", large)
	checkDerivedState(t, h.replicas[firstGroup])
}

func TestCompactReferencesAreSplitByPrefixAndSkipTheKeysThatShareABody(t *testing.T) {
	h := newCompactHarness(t)
	valuesByPrefix := map[uint32][]string{}
	var writes []*wire.Write
	for index, name := range makeKeyNames(3000) {
		value := string(rune('a' + index%20))
		if writes = append(writes, h.newPut(name, value)); index < 20 {
			prefix := body.ComputeStorageID([]byte(value)).Prefix(2).Encode()
			valuesByPrefix[prefix] = append(valuesByPrefix[prefix], value)
		}
	}
	h.commitAll(writes)
	request := &wire.ListReferencesRequest{GroupId: firstGroup, Prefixes: []uint32{7, 4, 5, 6}}
	response := h.expandFingerprints(call(h, h.service.ListReferences, request))
	for index, prefix := range request.Prefixes {
		require.Equal(t, encodeReferences(valuesByPrefix[prefix]...), response.References[index])
	}
	require.NoError(t, h.replicas[firstGroup].machine.ReadSnapshot(func(read *state.Snapshot) error {
		h.readReferences(read)
		require.Less(t, read.Iterator.Stats().ForwardStepCount[pebble.InterfaceCall], 400)
		return nil
	}))
}

func TestFingerprintKeyNeverChanges(t *testing.T) {
	h := newCompactHarness(t)
	h.putKeys("a", "m")
	other := &wire.IndexEntry{FeatureLevel: release.FeatureLevel3, FingerprintKey: make([]byte, body.FingerprintKeySize)}
	h.service.getGroup(firstGroup).propose(other, func(any, error) {})
	h.beginMove(1, firstGroup, secondGroup, "m", "n").finish()
	h.restart(firstGroup)
	require.Equal(t, h.getFingerprintKey()[:], h.listReferences(firstGroup).FingerprintKey)
	h.requireListed(firstGroup, false, "a")
	h.requireListed(secondGroup, false, "m")
}

func TestUnownedKeysAreListedButAnswerNoSearch(t *testing.T) {
	h := newCompactHarness(t)
	h.runtime.setPaused("index maintenance", true)
	h.commitAll([]*wire.Write{h.newPut("m", "moved"), h.newPut("m2", "both"), h.newPut("z", "both")})
	var fillers []*wire.Write
	for _, name := range makeKeyNames(state.MaxListScanCount + 10) { // The scan takes two steps to reach z.
		fillers = append(fillers, h.newPut(name, "filler"))
	}
	h.commitAll(fillers)
	move := h.beginMove(1, firstGroup, secondGroup, "m", "n")
	move.freezeAndCopy()
	h.requireListed(secondGroup, false, "moved", "both")
	h.requireListed(secondGroup, true)
	hash := body.Sum([]byte("moved"))
	request := &wire.ListKeysRequest{GroupId: secondGroup, Start: makeKey(""), End: makeKey("\xff"), Limit: 1, Hash: hash[:]}
	require.Empty(t, call(h, h.service.ListKeys, request).MatchingHead)
	require.NotNil(t, h.findHash(firstGroup, testTenant, "moved"))

	move.requirePhase(firstGroup, state.PhaseReleased)
	h.requireListed(firstGroup, false, "moved", "both", "filler")
	h.requireListed(firstGroup, true, "both", "filler")
	require.Nil(t, h.findHash(firstGroup, testTenant, "moved"))
	require.Equal(t, h.getHead(firstGroup, "z"), h.findHash(firstGroup, testTenant, "both"))
}

func TestSearchByCompactReferenceFollowsTheTenantTheSpanAndTheExpiry(t *testing.T) {
	h := newCompactHarness(t)
	h.runtime.setPaused("index maintenance", true)
	h.commitAll([]*wire.Write{h.newPut("a", "value"), h.newExpiringPut("b", time.Second), h.newExpiringPut("c", time.Second)})
	require.Nil(t, h.findHash(firstGroup, testTenant+1, "value"))
	hash := body.Sum([]byte("value"))
	request := &wire.ListKeysRequest{GroupId: firstGroup, Start: makeKey("b"), End: makeKey("z"), Limit: 1, Hash: hash[:]}
	require.Empty(t, call(h, h.service.ListKeys, request).MatchingHead)

	renewal := h.newDelete("c")
	renewal.IsExpiryUpdate, renewal.TtlMs = true, time.Hour.Milliseconds()
	h.requireStatus(committed, firstGroup, renewal)
	require.NotNil(t, h.findHash(firstGroup, testTenant, "b"))
	h.advanceClock(5 * time.Second)
	h.putKeys("d") // It commits the time.
	require.Equal(t, 4, h.countRecords(store.CompactReferencePrefix))
	require.Nil(t, h.findHash(firstGroup, testTenant, "b"))
	require.NotNil(t, h.findHash(firstGroup, testTenant, "c"))
}

func TestFindKeysScansOnlyTheTenantsOfAFingerprintInPages(t *testing.T) {
	h := newCompactHarness(t)
	writes := []*wire.Write{h.newPut("a", "lost"), h.newPut("b", "other"), h.newPut("y", "named"), h.newPut("z", "lost")}
	for _, name := range makeKeyNames(100) {
		foreign := h.newPut(name, "foreign")
		foreign.Key = wire.AppendIndexKey(nil, testTenant-1, []byte(name))
		writes = append(writes, foreign)
	}
	h.commitAll(writes)
	lost, named := body.Sum([]byte("lost")), body.Sum([]byte("named"))
	opaqueID := h.getFingerprintKey().ComputeFingerprint(lost.GetDefaultStorageID()).GetOpaqueID()
	search := state.KeySearch{IDs: []body.StorageID{opaqueID, named.GetDefaultStorageID()}, Limit: 10, MaxScanCount: 2}
	var keys, hashes [][]byte
	for pageCount := 1; pageCount == 1 || search.StartKey != nil; pageCount++ {
		require.LessOrEqual(t, pageCount, 3)
		require.NoError(t, h.replicas[firstGroup].machine.ReadSnapshot(func(read *state.Snapshot) error {
			response, err := read.FindKeys(search)
			keys, hashes, search.StartKey = append(keys, response.Keys...), append(hashes, response.Hashes...), response.NextKey
			return err
		}))
	}
	require.Equal(t, [][]byte{makeKey("a"), makeKey("y"), makeKey("z")}, keys)
	require.Equal(t, [][]byte{lost[:], named[:], lost[:]}, hashes)
}

func TestRebuildCorrectsCompactReferences(t *testing.T) {
	h := newCompactHarness(t)
	h.commitAll([]*wire.Write{h.newPut("a", "shared"), h.newPut("b", "shared"), h.newExpiringPut("c", time.Hour)})
	replica, id := h.replicas[firstGroup], body.ComputeStorageID([]byte("shared"))
	database := replica.store.DB
	makeReference := func(name string) []byte {
		return store.AppendCompactReferenceKey(nil, h.getFingerprintKey(), id, makeKey(name))
	}
	require.NoError(t, database.Delete(makeReference("a"), pebble.NoSync))
	require.NoError(t, database.Set(makeReference("b"), []byte{9}, pebble.NoSync))
	require.NoError(t, database.Set(makeReference("absent"), []byte{6}, pebble.NoSync))
	require.NoError(t, database.Set(store.AppendReferenceKey(nil, id, makeKey("a")), make([]byte, 4), pebble.NoSync))
	batch := database.NewBatch()
	require.NoError(t, replica.machine.RebuildDerived(batch, replica.machine.GetSummary().AppliedIndex))
	require.NoError(t, batch.Close())
	checkDerivedState(t, replica)
}

func TestBothFormatsAnswerDuringTheMigration(t *testing.T) {
	h, names := newHarnessBeforeMigration(t)
	h.setFeatureLevel(release.FeatureLevel3)
	h.advanceToNextStep()
	converted, old, rewritten := names[0], names[len(names)-1], names[len(names)-2]
	h.putKeys(rewritten)
	checkDerivedState(t, h.replicas[firstGroup])
	for _, name := range []string{converted, old, rewritten} {
		hash := body.Sum([]byte(name))
		require.NotNil(t, h.findHash(firstGroup, testTenant, name))
		found := call(h, h.service.FindKeys, &wire.FindKeysRequest{GroupId: firstGroup, StorageIds: [][]byte{hash[:]}})
		require.Equal(t, [][]byte{makeKey(name)}, found.Keys)
		h.requireStatus(committed, firstGroup, h.newDelete(name))
		names = slices.DeleteFunc(names, func(other string) bool { return other == name })
		h.requireListed(firstGroup, false, names...)
	}
}

func TestScanUnderAnotherFingerprintKeyIsNotShared(t *testing.T) {
	h := newCompactHarness(t)
	h.putKeys("a")
	h.raiseFloor(firstGroup, h.maps.Get().Epoch)
	floor := h.maps.Get().Epoch
	h.startSharedList(floor, floor).waitForResponse()

	// A salvage replaces the store by one whose references have a new key.
	replica := h.replicas[firstGroup]
	ownership := replica.machine.GetSummary().Ownership.CloneVT()
	ownership.FingerprintKey[0]++
	encoded, err := ownership.MarshalVT()
	require.NoError(t, err)
	require.NoError(t, replica.store.DB.Set([]byte{store.OwnershipPrefix}, encoded, pebble.NoSync))
	h.restart(firstGroup)
	batch := replica.store.DB.NewBatch()
	require.NoError(t, replica.machine.RebuildDerived(batch, replica.machine.GetSummary().AppliedIndex))
	require.NoError(t, batch.Close())
	require.Equal(t, encodeReferences("a"), h.expandFingerprints(h.startSharedList(floor, floor).waitForResponse()).References[0])
}
