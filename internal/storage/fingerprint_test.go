package storage

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/storage/segment"
)

func TestPassesWithFingerprints(t *testing.T) {
	for name, test := range map[string]func(*testing.T){
		"CollectionKeepsCommittedCopy":                              TestCollectionKeepsCommittedCopy,
		"CollectionDeletesOverwrittenDeletedAndAbandonedBodies":     TestCollectionDeletesOverwrittenDeletedAndAbandonedBodies,
		"StaleCopiesOfAReturningNodeAreCollectedAndNotCopied":       TestStaleCopiesOfAReturningNodeAreCollectedAndNotCopied,
		"UncoveredRangeIsListedAgain":                               TestUncoveredRangeIsListedAgain,
		"RepairPullsBeforeTheFenceAndIsDoneAfterIt":                 TestRepairPullsBeforeTheFenceAndIsDoneAfterIt,
		"RepairUsesBatchesAndEverySource":                           TestRepairUsesBatchesAndEverySource,
		"UnreachableIndexGroupStopsDeletionButNotCopying":           TestUnreachableIndexGroupStopsDeletionButNotCopying,
		"RepairRejectsCorruptBodiesAndTriesAnotherSource":           TestRepairRejectsCorruptBodiesAndTriesAnotherSource,
		"MissingBodyIsReportedUntilASourceReturns":                  TestMissingBodyIsReportedUntilASourceReturns,
		"BodyCollectedDuringThePassIsNotMissing":                    TestBodyCollectedDuringThePassIsNotMissing,
		"FullDiskCollectsGarbageAndIsNotDone":                       TestFullDiskCollectsGarbageAndIsNotDone,
		"RepairRateIsLimitedAtBothEnds":                             TestRepairRateIsLimitedAtBothEnds,
		"PreviousMemberCollectsWithoutPullingOrReporting":           TestPreviousMemberCollectsWithoutPullingOrReporting,
		"DamagedReplicaDeletesNoReferencedBody":                     TestDamagedReplicaDeletesNoReferencedBody,
		"DamagedReplicaHidesNoBodyFromRepair":                       TestDamagedReplicaHidesNoBodyFromRepair,
		"DamagedReplicaHidesNoMissingBodyFromReport":                TestDamagedReplicaHidesNoMissingBodyFromReport,
		"SingleReplicaPermitsRepairButNoDeletion":                   TestSingleReplicaPermitsRepairButNoDeletion,
		"RangeThatOneNodeListsThroughTwoGroupsPermitsNoDeletion":    TestRangeThatOneNodeListsThroughTwoGroupsPermitsNoDeletion,
		"DeduplicationRaceLosesNothingInAnyInterleaving":            TestDeduplicationRaceLosesNothingInAnyInterleaving,
		"ReleasedNodeKeepsTheLastCopyAfterAnIndexGroupLosesEntries": TestReleasedNodeKeepsTheLastCopyAfterAnIndexGroupLosesEntries,
		"RecentBodyThatNoNodeHasCausesAFullPass":                    TestRecentBodyThatNoNodeHasCausesAFullPass,
	} {
		t.Run(name, test)
	}
}

// newCollidingBodies returns a result of experiments/fingerprint-collision, for the key of lowGroupID.
func newCollidingBodies(c *testCluster) (bodies [2]segment.Body) {
	for index, value := range []uint64{0xc5f7e30603f448c2, 0x47fd467eddfeff45} {
		data := binary.BigEndian.AppendUint64(nil, value)
		bodies[index] = segment.Body{StorageID: body.Sum(data).GetStorageID(body.ChoosePlacement(0)), Data: data}
	}
	key := c.groups[lowGroupID].fingerprintKey
	require.Equal(c.t, key.ComputeFingerprint(bodies[0].StorageID), key.ComputeFingerprint(bodies[1].StorageID))
	return bodies
}

func TestMemberPullsASecondBodyWithTheFingerprintOfOneThatItHas(t *testing.T) {
	c := newTestCluster(t, 3)
	bodies := newCollidingBodies(c)
	c.putKey("a", bodies[0], 1, 2)
	c.putKey("b", bodies[1], 2, 3)
	c.fence()
	for _, nodeID := range []uint32{1, 3} {
		require.True(t, isDone(c.nodes[nodeID].reconcileOne()))
		require.Len(t, c.nodes[nodeID].store.bodies, 2)
	}
}

func TestNewMemberIsNotDoneUntilItHasComparedItsFingerprints(t *testing.T) {
	c := newTestCluster(t, 4)
	bodies := newCollidingBodies(c)
	c.putKey("a", bodies[0], 3) // A disk has lost its second copy.
	c.setPlacement([]uint32{1, 2, 4}, []uint32{3})
	c.putKey("b", bodies[1], 1, 4)
	c.fence()
	c.nodes[3].isPaused = true
	require.False(t, isDone(c.nodes[4].reconcileOne()))
	c.nodes[3].isPaused, c.now = false, c.now.Add(time.Minute)
	require.True(t, isDone(c.nodes[4].reconcileOne()))
	require.Len(t, c.nodes[4].store.bodies, 2)
}

func TestMembersWithEqualFingerprintsExchangeOnlyADigest(t *testing.T) {
	c := newTestCluster(t, 3)
	c.putBodies(20, 10, 1, 2, 3)
	c.storeCopies(newBody(100, 10), c.current.Epoch, 2)
	require.True(t, isDone(c.nodes[1].reconcileOne()))
	require.Zero(t, c.nodes[2].matchedBytes+c.nodes[3].matchedBytes)
}

func TestNodeMatchesOneLargeRequestAtATimeAndPassesWithFingerprintsWaitForIt(t *testing.T) {
	c, value := newTestCluster(t, 3), newBody(1, 10)
	c.putKey("a", value, 2)
	c.fence()
	source := c.nodes[2]
	large := &wire.MatchFingerprintsRequest{Prefix: body.Prefix{}.Encode(), Fingerprints: make([]byte, 200_000*body.FingerprintSize)}
	var refusal error
	source.store.runAtNextStep("before list", func() { _, refusal = source.Reconciler.MatchFingerprints(large) })
	_, err := source.Reconciler.MatchFingerprints(large)
	require.NoError(t, err)
	require.Equal(t, rpc.CodeBusy, rpc.Classify(refusal).Code)

	source.busyMatchCount = 8
	require.True(t, isDone(c.nodes[1].reconcileOne()))
	require.True(t, c.nodes[1].store.Has(value.StorageID))
	require.Equal(t, []int{body.FingerprintSize, 0, 0, 0, 0, 0, 0, 0}, source.refusedMatchSizes, "only probes follow a refusal")
}

func TestAuditWithFingerprintsYieldsForABoundedTime(t *testing.T) {
	c := newTestCluster(t, 3)
	c.putKey("a", newBody(1, 10), 1, 2, 3)
	c.fence()
	source, orders := c.nodes[2], c.buildOrders(c.current.EpochFloor)
	source.busyMatchCount, orders[0].IsRepair = 100, false
	c.nodes[1].exchangeHeartbeat(orders...)
	c.nodes[1].runDueBatches()
	require.True(t, source.refusedAuditMarks[10])
	require.False(t, source.refusedAuditMarks[99])
}

func TestUnsortedFingerprintsAreInvalid(t *testing.T) {
	first, second := body.Fingerprint{2}, body.Fingerprint{1}
	request := &wire.MatchFingerprintsRequest{Prefix: body.Prefix{}.Encode(), Fingerprints: append(first[:], second[:]...)}
	_, err := newTestCluster(t, 3).nodes[1].Reconciler.MatchFingerprints(request)
	require.Equal(t, rpc.CodeInvalid, rpc.Classify(err).Code)
}

func TestFingerprintsOfEachGroupAreMatchedWithItsKey(t *testing.T) {
	c, low, high := newTestCluster(t, 3), newBody(1, 10), newBody(2, 10)
	c.putKey("a", low, 1, 2)
	c.putKey("z", high, 1, 2)
	c.storeCopies(newBody(3, 10), c.current.Epoch, 1, 3)
	c.fence()
	for _, nodeID := range []uint32{1, 3} {
		require.True(t, isDone(c.nodes[nodeID].reconcileOne()))
		require.Equal(t, c.nodes[2].store.bodies, c.nodes[nodeID].store.bodies)
	}
}

func TestMalformedOrWronglyKeyedFingerprintsDeleteNothing(t *testing.T) {
	responseCount := 0
	for name, edit := range map[string]func(*wire.ListReferencesResponse){
		"no key":    func(response *wire.ListReferencesResponse) { response.FingerprintKey = nil },
		"short key": func(response *wire.ListReferencesResponse) { response.FingerprintKey = []byte{1} },
		"no lists":  func(response *wire.ListReferencesResponse) { response.Fingerprints = nil },
		"wrong key on one replica": func(response *wire.ListReferencesResponse) {
			if responseCount++; responseCount == 1 {
				response.FingerprintKey = make([]byte, body.FingerprintKeySize)
			}
		},
	} {
		c, value := newTestCluster(t, 3), newBody(1, 10)
		c.putKey("a", value, 1, 2)
		c.fence()
		c.groups[lowGroupID].editResponse = edit
		require.Zero(t, c.nodes[1].reconcileOne().MissingCount, name)
		require.True(t, c.nodes[1].store.Has(value.StorageID), name)
	}
}

func TestFingerprintOfAnUnownedKeyIsNotMissing(t *testing.T) {
	c := newTestCluster(t, 3)
	c.groups[lowGroupID].unownedHeads = []testHead{{newBody(1, 10).StorageID, 10}}
	require.True(t, isDone(c.nodes[1].reconcileOne()))
}

func TestUnresolvedFingerprintOutlastsAMoveToAGroupWithAnotherKey(t *testing.T) {
	c, value := newTestCluster(t, 3), newBody(1, 10)
	c.putKey("a", value, 2)
	c.nodes[2].isPaused = true
	c.runAfterNextList(func() {
		low, high := c.groups[lowGroupID], c.groups[highGroupID]
		low.heads, high.heads, low.spans, high.spans = high.heads, low.heads, nil, []*wire.Span{{}}
	})
	require.False(t, isDone(c.nodes[1].reconcileOne()))
}

func TestBodyWithAFullReferenceAndAFingerprintIsMissingOnce(t *testing.T) {
	c, value := newTestCluster(t, 3), newBody(1, 10)
	c.groups[highGroupID].fingerprintKey = nil
	require.True(t, c.commitHead("a", value, c.current.Epoch) && c.commitHead("z", value, c.current.Epoch))
	require.Equal(t, value.StorageID[:], c.nodes[1].reconcileOne().MissingStorageIds)
}
