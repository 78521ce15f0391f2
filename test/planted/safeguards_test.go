package planted

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/test/testcluster"
)

// removedSafeguards break only interleavings that are too rare for the scenarios and the simulation.
// A test in a package under internal/ scripts each of them.
var removedSafeguards = []struct {
	name, packagePath, testName string
	removal                     substitution
}{
	{
		"order of overlapping replies", "edge/keycache", "TestFreshItemIsNeverOlderThanAFinishedCall",
		substitution{"edge/keycache/cache.go", "if ticket.sequence < current.repliedAt {", "if false {"},
	},
	{
		"floor of an evicted key", "edge/keycache", "TestReplyThatPrecedesAnEvictedOneIsNotFresh",
		substitution{"edge/keycache/cache.go", "max(*evictedFloor, evicted.repliedAt)", "max(*evictedFloor, 0)"},
	},
	{
		"confirmation of a token at the edge", "edge", "TestHitNeedsTheTokensConfirmation",
		substitution{"edge/get.go", "!isFresh || confirmedTime <= 0", "!isFresh"},
	},
	{
		"comparison with the committed log", "control/consensus", "TestConflictHaltsTheGroupUntilOneHistoryIsDeclaredLost",
		substitution{"control/consensus/protocol/node.go", "if n.contradictsCommittedLog(m) {", "if false {"},
	},
	{
		"checksums of log entries", "control/consensus", "TestDamagedEntryInTheLogFileDoesNotSpread",
		substitution{"control/consensus/protocol/ready.go", "n.addOwnChecksums(ready.Entries)", ""},
	},
	{
		"comparison of a snapshot's terms", "control/consensus", "TestSnapshotOfAnotherHistoryIsNotInstalled",
		substitution{"control/consensus/term_records.go", "term != committed.Term", "false"},
	},
	{
		"feature level of a gateway's choice", "gateway/storageclient", "TestOnlySmallUploadsAtLevel3GetAChosenPlacement",
		substitution{"gateway/storageclient/certify.go", "!clusterMap.HasFeatureLevel(release.FeatureLevel3)", "!clusterMap.HasFeatureLevel(release.FeatureLevel2)"},
	},
	{
		"feature level of a logged placement", "control/index", "TestChosenPlacementNeedsLevel3AndReceiptsForItsID",
		substitution{"control/index/certify.go", "check.IsMapBehind = true", ""},
	},
	{
		"format version before a chosen prefix", "storage/segment", "TestChosenPrefixesOutlastAPowerLossAndAScrub",
		substitution{"storage/segment/marker.go", "WriteAt(s.encodeMarker(prefixFormatVersion)", "WriteAt(s.encodeMarker(formatVersion)"},
	},
	{
		"whole hash of a larger body", "cluster/body", "TestOnlyThePrefixOfASmallBodyMayDifferFromItsHash",
		substitution{"cluster/body/ref.go", "if size <= MaxChosenSize && ", "if "},
	},
	{
		"hints of chosen placements", "control/index", "TestSearchByHashFindsChosenPlacementsOfOnlyItsTenant",
		substitution{"control/index/store/hint.go", "return i.Exists() && ", "return false && "},
	},
	{
		"expiry of a client's deadline", "gateway/writepath", "TestIndexGetsTheClientsDeadline",
		substitution{"gateway/writepath/client_deadline.go", "min(deadline.ElapsedMs, endMs)", "deadline.ElapsedMs"},
	},
	{
		"routes of a client's deadline", "gateway/writepath", "TestIndexGetsTheClientsDeadline",
		substitution{"gateway/writepath/client_deadline.go", "case digest != ", "case false && digest != "},
	},
	{
		"wait in a socket's buffer", "platform/socket", "TestWaitInSocketBufferCountsUntilItsRequestEnds",
		substitution{"platform/socket/arrival.go", "min(c.age.lastSince, c.age.lastReadAt-c.age.maxWait)", "c.age.lastReadAt"},
	},
	{
		"wait in the accept queue", "platform/socket", "TestWaitInAcceptQueueCounts",
		substitution{"platform/socket/arrival.go", "queuedSince = a.pendingSince", "queuedSince = 0"},
	},
	{
		"confirmation of a tenant's name", "gateway/tenants", "TestKnownNameIsConfirmedBeforeUse",
		substitution{"gateway/tenants/names.go", "err := d.confirmNames(task, deadline); err != nil", "err := error(nil); err != nil"},
	},
	{
		"history check before a deletion", "storage", "TestNodeDeletesNothingWhileHistoryIsInDoubt",
		substitution{"storage/reconcile/history.go", " || !current.Extends(recorded)", ""},
	},
	{
		"report of unassigned copies to a new history", "storage", "TestNodeReportsUnassignedCopiesToNewHistory",
		substitution{"storage/reconcile/history.go", " && len(taken.unassigned) == 0", ""},
	},
	{
		"branch id of a history point", "control/root", "TestHistoryIsContradictedOnlyByPointsThatItLacks",
		substitution{"cluster/clustermap/history.go", " && branches[index].Id == point.BranchId", ""},
	},
	{
		"previous floor of a fence", "control/index", "TestGroupWithoutThePublishedFloorRefusesRequestsAndFences",
		substitution{"control/index/commands.go", "Evidence{Floor: request.RequiredFloor,", "Evidence{Floor: 0,"},
	},
	{
		"suspension after a loss", "control/rangemove", "TestGroupServesNoKeyBetweenALossAndTheRepair",
		substitution{"control/index/state/loss_entry.go", "IsSuspension: true", ""},
	},
	{
		"new versions after a loss", "control/rangemove", "TestGroupServesNoKeyBetweenALossAndTheRepair",
		substitution{"control/index/state/recovery.go", "m.next.lastVersion = max(m.next.lastVersion, request.Number)", ""},
	},
	{
		"replicas of unconfirmed groups", "control/supervisor", "TestReplicaOutlivesAMapThatMayHaveLostIt",
		substitution{"control/supervisor/supervisor.go", " || group.IsUnconfirmed", ""},
	},
	{
		"check for unknown fields", "control/index", "TestApplyFailsOnEntryOfLaterRelease",
		substitution{"cluster/wire/known.go", "layout.unknownIndex >= 0 &&", "false &&"},
	},
	{
		"check of requests for unknown fields", "control", "TestClusterRefusesOlderNodeAndNewerRequest",
		substitution{"control/index/service.go", "wire.CheckRequest(request)", "error(nil)"},
	},
	{
		"gaps that hide older values in a salvage", "control/consensus/salvage", "TestRandomDamageNeverExposesAnOlderValue",
		substitution{"control/consensus/salvage/scan.go", "span.sequence >= r.sequence", "false"},
	},
	{
		"pins of puts in flight", "storage", "TestCollectionKeepsCommittedCopy",
		substitution{"storage/pin/table.go", "case s.getEpoch(&id) >= minEpoch:", "case false:"},
	},
	{
		"pins after a restart", "storage", "TestRestartedNodeKeepsUnlistedCopiesUntilTheNextFence",
		substitution{"storage/heartbeat.go", "p.service.PinAll(registered)", "_ = registered"},
	},
	{
		"disjoint replicas for two lists", "storage", "TestTwoReplicasSufficeForEveryPass",
		substitution{"storage/reconcile/replicas.go", "s.excluded[groupID], omitted", "omitted"},
	},
	{
		"disjoint nodes for a moved range", "storage", "TestRangeThatOneNodeListsThroughTwoGroupsPermitsNoDeletion",
		substitution{"storage/reconcile/replicas.go", "earlier.NodeID == later.NodeID &&", "false &&"},
	},
	{
		"completeness of the second list", "storage", "TestSingleReplicaPermitsRepairButNoDeletion",
		substitution{"storage/reconcile/list.go", "second.isComplete && ", ""},
	},
	{
		"confirmed history before a purge starts", "control", "TestPurgeWaitsForConfirmedHistory",
		substitution{"control/root/history.go", "t.Map.AwaitsConfirmation() || t.Map.Settings", "t.Map.Settings"},
	},
	{
		"confirmed history before a purge continues", "control", "TestStartedPurgeIsNotConfirmedWithoutTrustedHistory",
		substitution{"control/confirm_deletion.go", "&& !current.IsTrusted()", "&& false"},
	},
	{
		"independent replicas before a rebuild", "control/consensus", "TestEqualCopiesOfAnInconsistentStoreConflict",
		substitution{"control/consensus/rebuild.go", "t.listIndependent(filterVoters(scanned, isEqual))", "filterVoters(scanned, isEqual)"},
	},
	{
		"veto of a consistent store against a rebuild", "control/consensus", "TestInconsistentMajorityReplacesNoConsistentStore",
		substitution{"control/consensus/rebuild.go", "!isEqual(id) && !t.latest[id].IsInconsistent", "false"},
	},
	{
		"confirmation of drops", "storage", "TestMapOfDamagedRootReplicaDropsNoPlacementGroup",
		substitution{"storage/reconcile/drop.go", "if len(ids) > 0 {", "if false {"},
	},
	{
		"comparison of exported heads", "control/index", "TestFollowerRefusesOnlyTheExportOfADamagedLeader",
		substitution{"control/index/state/verify_export.go", "!bytes.Equal(head, heads[index])", "!bytes.Equal(head, head)"},
	},
	{
		"checksum of a command", "control/index", "TestNoReplicaAppliesACommandThatWasDamagedInTheLeader",
		substitution{"cluster/wire/command.go", "; actual != checksum {", "; actual != checksum && false {"},
	},
	{
		"check of the leader's previous heads", "control/index", "TestOldHeadOfLeaderExpiresNoLiveHead",
		substitution{"control/index/state/apply.go", "; isTrusted(copied) {", "; true {"},
	},
	{
		"retention of unreadable copies", "storage/segment", "TestCopiesOutlastReadErrors",
		substitution{"storage/segment/files.go", "errors.Is(err, io.EOF)", "errors.Is(err, io.EOF) || errors.Is(err, syscall.EIO)"},
	},
	{
		"check of the active segment's path", "storage/segment", "TestChangedDirectoryAcceptsNoBody",
		substitution{"storage/segment/writer.go", "!s.checkSegment(s.active.identity.fileID)", "false"},
	},
	{
		"floor of a shared scan", "storage", "TestSharedScanDeletesAndReportsUnderItsOwnFence",
		substitution{"storage/reconcile/pass.go", "&lists[index], current.epochFloor)", "&lists[index], epochFloor)"},
	},
	{
		"order of shared and earlier lists", "storage", "TestSharedScanDoesNotDeleteWhatANewerListBrought",
		substitution{"storage/reconcile/sharing.go", "getFloor(candidate.prefix)+1", "getFloor(candidate.prefix)"},
	},
	{
		"floor of a recent list for later shared scans", "storage", "TestSharedScanDoesNotDeleteWhatARecentPassBrought",
		substitution{"storage/reconcile/recent.go", "current.recordAnswer(groupAnswers[index].snapshot.ListReferencesResponse, query)", ""},
	},
	{
		"distinction between a recent pass and done", "control/scheduler", "TestGatewayCrashCausesOnlyARecentPassFromItsOldestWrite",
		substitution{"control/scheduler/reconcile.go", "report.RecentFloor != 0", "false"},
	},
	{
		"nonce of a settled floor", "control/scheduler", "TestSettledFloorCountsOnlyWithTheReportsOfEarlierTerms",
		substitution{"control/scheduler/gateway_exit.go", "!reporter.reportClock.completeUntil.IsZero()", "true"},
	},
	{
		"comparison of the bodies behind fingerprints", "storage", "TestMemberPullsASecondBodyWithTheFingerprintOfOneThatItHas",
		substitution{"storage/reconcile/match.go", "	request := buildMatchRequest(", "if !slices.Contains(isResolved, false) {\nreturn nil\n}\nrequest := buildMatchRequest("},
	},
	{
		"answers to a comparison of fingerprints", "storage", "TestNewMemberIsNotDoneUntilItHasComparedItsFingerprints",
		substitution{"storage/reconcile/match.go", "current.isUncompared = true", ""},
	},
	{
		"check for a new fingerprint after a move", "storage", "TestUnresolvedFingerprintOutlastsAMoveToAGroupWithAnotherKey",
		substitution{"storage/reconcile/fingerprints.go", "len(gained) > 0", "false"},
	},
	{
		"omission of unowned fingerprints", "storage", "TestFingerprintOfAnUnownedKeyIsNotMissing",
		substitution{"storage/reconcile/pass.go", "omitsUnownedKeys: hasFingerprints}", "omitsUnownedKeys: hasFingerprints && false}"},
	},
	{
		"fingerprint key of a shared scan", "control/index", "TestScanUnderAnotherFingerprintKeyIsNotShared",
		substitution{"control/index/references.go", "prefix, p.read.GetFingerprintKey()}", "prefix, body.FingerprintKey{}}"},
	},
	{
		"ownership of a fingerprint in a search by hash", "control/index", "TestUnownedKeysAreListedButAnswerNoSearch",
		substitution{"control/index/state/find_hash.go", "live != nil && !hasUncoveredHead", "live != nil"},
	},
	{
		"feature level of a salvaged fingerprint key", "control/index/state", "TestSalvageThatLosesTheFingerprintKeyKeepsItsNewOne",
		substitution{"control/index/state/salvage.go", "if hasCompactHead {", "if false {"},
	},
	{
		"fence of a shared scan", "control/index", "TestScanIsSharedOnlyWhileItIsValid",
		substitution{"control/index/shared_lists.go", "fencedFloor >= minFloor", "fencedFloor > 0"},
	},
	{
		"read barrier of reference lists", "control/index", "TestLaggingFollowerListsEveryCommittedReference",
		substitution{"control/index/references.go", "serveAfterBarrier(", "serveSnapshot("},
	},
	{
		"leadership check after a list's read", "control/index", "TestDeposedLeaderDoesNotAnswerAheadOfItsSuccessor",
		substitution{"control/index/list.go", "_, err := g.checkLeadership(); err != nil", "err := error(nil); err != nil"},
	},
	{
		"delay of clock steps", "control/index", "TestUncertainTimeRefusesOnlyTheRequestsThatDependOnIt",
		substitution{"cluster/clocks/leader_step.go", "case isImmediate || isCorrection:", "case stepMs != 0 || isImmediate || isCorrection:"},
	},
	{
		"retention by elapsed time", "control/index", "TestWrongClocksChangeNeitherRetentionNorTTL",
		substitution{"control/index/state/apply.go", "removeExpired(batch, m.next.GetElapsedMs())", "removeExpired(batch, m.next.TimeMs)"},
	},
	{
		"sweep before a rewind of group time", "control/index", "TestRewindRevivesNoExpiredKey",
		substitution{"control/index/state/sweep.go", "len(b.Keys) == 0 && s.TimeMs >", "s.TimeMs >"},
	},
	{
		"time check of moved chunks", "control/index", "TestMoveBetweenGroupsWithDifferentTimesIsRefused",
		substitution{"control/index/move.go", "err = g.checkSourceTime(", "_ = g.checkSourceTime("},
	},
	{
		"cancellation of a move by a clock step", "control/index", "TestJumpAfterTheLastChunkDoesNotReachTheTarget",
		substitution{"control/index/state/apply_time.go", "isStep && IsServingExports(", "isStep && isRewind && IsServingExports("},
	},
	{
		"confirmation of a step of over a week", "control/index", "TestOnlyAnOperatorAcceptsAStepOfOverAWeek",
		substitution{"cluster/clocks/leader_step.go", " && step.SizeMs <= MaxUnconfirmedStepMs", ""},
	},
	{
		"earliest expiry", "control/index", "TestUncertainTTLIsNotServedAfterAnOutage",
		substitution{"cluster/clocks/leader.go", "entry.EarliestTimeMs = earliestMs", "_ = earliestMs"},
	},
	{
		"dissent of gateways that seem wrong", "control/index", "TestGatewaysThatSeemWrongAfterADriftStillDissent",
		substitution{"cluster/clocks/leader_outage.go", "votes.agreeingCount = votes.credibleCount - len(votes.credibleDissentingMs)", "votes.agreeingCount, votes.dissentingMs = votes.credibleCount-len(votes.credibleDissentingMs), votes.credibleDissentingMs"},
	},
	{
		"suspension of a leader", "control/index", "TestSuspensionIsDowntime",
		substitution{"cluster/clocks/node.go", "local.Suspended-n.suspended > minLocalStepMs*time.Millisecond", "false"},
	},
	{
		"pause of a leader", "control/index", "TestGatewaysShowAPauseThatNoClockOfTheVotersShows",
		substitution{"cluster/clocks/node.go", "previous.pauseCount == n.pauseCount", "false"},
	},
	{
		"gateways' samples from before a local step", "control/index", "TestSamplesFromBeforeALocalStepRefuteNoStep",
		substitution{"cluster/clocks/leader.go", "readGatewayTimes(l.input.Now, true)", "readGatewayTimes(l.input.Now, false)"},
	},
	{
		"voters' samples from before a local step", "cluster/clocks", "TestSamplesThatWereProbedBeforeALocalStepAreUnusable",
		substitution{"cluster/clocks/voter_samples.go", "!probedAt.Before(v.local.steppedAt)", "!probedAt.IsZero()"},
	},
	{
		"pause of a gateway", "gateway", "TestRequestFromBeforeAPauseOfTheMachineIsRefused",
		substitution{"gateway/inflight/pause.go", "return ErrPaused", "return nil"},
	},
	{
		"first reply after a pause", "gateway", "TestRestartedRootLeaderHidesNoPause",
		substitution{"gateway/inflight/pause.go", "case isConclusive:", "case isConclusive || true:"},
	},
	{
		"confirmation of tokens before a pause", "gateway/tenants", "TestConfirmationFromBeforeAPauseIsVoid",
		substitution{"gateway/tenants/directory.go", " && !d.router.Pauses.WasDetectedSince(*latest.value.Load())", ""},
	},
	{
		"round trip of clock samples", "control/consensus", "TestLastingDelayDoesNotSetMedianTimeBack",
		substitution{"control/consensus/clock.go", " && roundTrip <= maxProbeRoundTrip", ""},
	},
	{
		"verification of the MANIFEST", "control/consensus", "TestEveryDamageOfAManifestIsRefused",
		substitution{"control/consensus/store.go", "current, err = verifyCurrentManifest(", "current, _ = verifyCurrentManifest("},
	},
	{
		"report of failed table reads", "control/consensus", "TestFailedTableReadReplacesTheLeader",
		substitution{"control/consensus/table_reads.go", "m.reportDamage(path, err)", ""},
	},
	{
		"scrub of table files", "control/consensus", "TestScrubReplacesOnlyTheDamagedReplica",
		substitution{"control/consensus/scrub_scan.go", "err = reader.ValidateBlockChecksums(); ", ""},
	},
	{
		"majority of digests", "control/consensus", "TestNoReplicaIsReplacedWithoutAMajorityOfDigests",
		substitution{"control/consensus/digests.go", "return t.hasMajority(other, voters) ||", "return hasHash(other) ||"},
	},
	{
		"scrub before a snapshot", "control/consensus", "TestSnapshotDoesNotSpreadAWrongRecord",
		substitution{"control/consensus/snapshot_send.go", "!r.scrub.admitSnapshot(to, r.Status().Membership.ListVoters())", "false"},
	},
	{
		"hash of a received file", "control/consensus", "TestFileThatChangesInTransitIsSentAgain",
		substitution{"control/consensus/snapshot_staging.go", "!s.hasFile(next)", "false"},
	},
	{
		"prefetch that installs nothing", "control/consensus", "TestFilesArriveDuringTheScrubAndAreInstalledAfterIt",
		substitution{"control/consensus/snapshot_send.go", "r.startTransfer(to, protocol.ChunkOfPrefetch)", "r.startTransfer(to, protocol.ChunkOfFiles)"},
	},
	{
		"one release at a time", "control/rangemove", "TestMovesCopyTogetherAndAreReleasedInTurn",
		substitution{"control/rangemove/round.go", "isHeld := first.IsReleasing &&", "isHeld := false &&"},
	},
	{
		"mark of unconfirmed snapshots", "control/consensus", "TestUnconfirmedSnapshotDoesNotOutvoteAnIntactReplica",
		substitution{"control/consensus/snapshot_gate.go", "s.digests.addUnconfirmedCopy(receiverID, s.scannedIndex)", ""},
	},
	{
		"check of the log file after a sync", "control/consensus", "TestHostWithoutItsDirectoryAcknowledgesNothing",
		substitution{"control/consensus/log_writer.go", ", h.checkLogFile())", ")"},
	},
	{
		"incarnations before Raft messages", "cluster/incarnation", "TestPeerLearnsOfSuccessorBeforeTheNextMessage",
		substitution{"cluster/rpc/client_connection.go", "version != c.greetedVersion {", "false {"},
	},
	{
		"incarnation check of open connections", "cluster/incarnation", "TestSupersededProcessIsRefusedOnOpenConnections",
		substitution{"cluster/rpc/admission.go", "version != s.authorizedVersion.Load() {", "false {"},
	},
	{
		"saved incarnations", "cluster/incarnation", "TestRestartedPeerStillRefusesSupersededProcess",
		substitution{"cluster/incarnation/handshake.go", "[peer.NodeID].GetId() == incarnation {", "[peer.NodeID] != nil {"},
	},
	{
		"probes of a copied cluster's original", "cluster/incarnation", "TestRunningCopiesOfClusterRefuseEachOther",
		substitution{"cluster/incarnation/probe.go", "return <-conflicts", "return nil"},
	},
}

func TestPackageTestsCatchRemovedSafeguards(t *testing.T) {
	testcluster.RequireFullSuite(t)
	moduleDirectory := testcluster.FindModuleDirectory(t)
	for _, removed := range removedSafeguards {
		t.Run(removed.name, func(t *testing.T) {
			testcluster.AcquireSlot(t)
			overlayPath := writeOverlay(t, moduleDirectory, t.TempDir(), []substitution{removed.removal})
			command := exec.Command("go", "test", "-overlay", overlayPath, "-count=1", "-run", "^"+removed.testName+"$", "./internal/"+removed.packagePath)
			command.Dir, command.Env = moduleDirectory, append(os.Environ(), "RAPID_NOFAILFILE=true")
			output, _ := command.CombinedOutput()
			require.Contains(t, string(output), "--- FAIL: "+removed.testName)
		})
	}
}
