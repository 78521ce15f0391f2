package planted

import "github.com/corvane/certkv/test/history"

// lostBody: the final get of a lost body fails, unless a gateway has cached it; then its locate does.
var lostBody = []history.Promise{history.PromiseDurable, history.PromiseCopies}

// omitReferences damages the replicas of node 1 in a way that no scrub finds.
var omitReferences = substitution{
	"control/index/references.go", "			response.References = append",
	"if g := s.getGroup(request.GroupId); g != nil && uint32(g.replica.(interface{ ID() uint64 }).ID()) == 1 {\n" +
		"references, fingerprints = nil, nil\n}\nresponse.References = append",
}

// preferDamagedNode makes shared scans ask node 1 first. Otherwise the ids and leaders decide whether any scan does.
var preferDamagedNode = substitution{
	"storage/reconcile/replicas.go", "	return slices.Concat(s.answered[groupID], preferred,",
	"if s.avoidedNodeIDs != nil && slices.Contains(listOthers(nil), 1) {\n" +
		"preferred = append([]uint32{1}, slices.DeleteFunc(preferred, func(nodeID uint32) bool { return nodeID == 1 })...)\n}\n" +
		"return slices.Concat(s.answered[groupID], preferred,",
}

// omitRecordPrefix lets the recovery of a segment without a footer rename its bodies.
var omitRecordPrefix = substitution{"storage/segment/format.go", "if hasPrefixes && ", "if false && hasPrefixes && "}

var defects = []defect{
	{
		name: "edge process ignores cache_ttl", scenario: "TestWorkersKeepTheirGuaranteesThroughEdgeProcesses",
		expected:      []history.Promise{history.PromiseLinearizable},
		substitutions: []substitution{{"edge/keycache/cache.go", " && age < maxAge", ""}},
	},
	{
		name: "edge process misses its own writes", scenario: "TestWorkersKeepTheirGuaranteesThroughEdgeProcesses",
		expected:      []history.Promise{history.PromiseHostOrder},
		substitutions: []substitution{{"edge/write.go", "defer c.server.invalidateKey(session.getCacheKey(written))", "_ = written"}},
	},
	{
		name: "change cursor outlives a move", scenario: "TestRangeMovesFailNoRequest", expected: []history.Promise{history.PromiseFeeds},
		substitutions: []substitution{
			{"gateway/readpath/changes.go", " || len(response.MovedSpans) > 0", ""},
			{"gateway/readpath/changes.go", "return owned.Covers(span)", "return true"},
		},
	},
	{
		name: "full page of changes skips an entry", scenario: "TestRangeMovesFailNoRequest",
		expected:      []history.Promise{history.PromiseFeeds},
		substitutions: []substitution{{"control/index/changelog/read.go", "= p.index, p.changeCount, true", "= next.index, 0, true"}},
	},
	{
		name: "one node omits references", scenario: "TestCollectionWithLongPauses",
		substitutions: []substitution{omitReferences, preferDamagedNode},
	},
	{
		name: "one node omits references, and one list suffices", scenario: "TestCollectionWithLongPauses", expected: lostBody,
		substitutions: []substitution{
			omitReferences, preferDamagedNode,
			{"storage/reconcile/list.go", "		if list.isComplete {\n			indexes,", "if false && list.isComplete {\nindexes,"},
		},
	},
	{
		name: "stale read from the head cache", scenario: "TestKillEverything", expected: []history.Promise{history.PromiseLinearizable},
		substitutions: []substitution{{"control/index/store/cache.go", "c.MayContain(key) {", "c.MayContain(key) && len(head) > 0 {"}},
	},
	{
		name: "stale read from a deposed leader", scenario: "TestLeaderCutOffFromVoters", expected: []history.Promise{history.PromiseLinearizable},
		substitutions: []substitution{
			{"control/consensus/protocol/node.go", "CheckQuorum: true", "CheckQuorum: false"},
			{"cluster/clocks/voter_samples.go", "age <= v.lifetime", "age >= 0"},
			{"gateway/indexclient/read_round.go", "return confirmedCount > len(response.Voters)/2", "return confirmedCount > 0"},
			{"control/index/lookup.go", "g.replica.ReadBarrier(func(err error) { l.readCache(classifyError(err)) })", "l.readCache(nil)"},
		},
	},
	{
		name: "unchecked terms", scenario: "TestGatewayRefusesDeposedLeader", expected: []history.Promise{history.PromiseLinearizable},
		substitutions: []substitution{{"gateway/indexclient/read_round.go", " && reported.Term == response.Term", ""}},
	},
	{
		name: "unverified bytes", scenario: "TestBitFlipsNeverReachClients", expected: []history.Promise{history.PromiseHashes},
		substitutions: []substitution{
			{"storage/segment/read.go", "	if !valid {\n", "	if !valid {\ndata = extent[len(extent)-int(stored.size):]\n}\nif false {\n"},
			{"gateway/storageclient/fetch_calls.go", "receivedTree)\n	if err == nil {", "receivedTree)\nif err == nil || errors.Is(err, body.ErrCorrupt) {"},
		},
	},
	{
		name: "acknowledgement on one copy", scenario: "TestOneStorageDomainAcknowledgesNoPut", expected: []history.Promise{history.PromiseCopies},
		substitutions: []substitution{{"cluster/body/redundancy.go", "DurableCount: 2", "DurableCount: 1"}},
	},
	{
		name: "skipped rejoin", scenario: "TestForgetfulVoterJoinsStaleMinority/rollback", expected: []history.Promise{history.PromiseDurable},
		substitutions: []substitution{{
			"control/consensus/protocol/rejoin.go", "	if r.poll.NeedsConfirmation && !n.isConfirmedByAllVoters() {",
			"	if n.membership.Index != 0 {\nr.isActive, r.isCaughtUp = true, true\nreturn\n}\nif r.poll.NeedsConfirmation && !n.isConfirmedByAllVoters() {",
		}},
	},
	{
		// Only the gateway's own retries are applied twice: results under an Idempotency-Key are still stored.
		name: "double apply", scenario: "TestLostCommitReplies", expected: []history.Promise{history.PromiseAtMostOnce},
		substitutions: []substitution{{
			"control/index/state/apply_command.go", "m.recordOutcome(c, len(entry.commands), outcome)",
			"if c.Identity.RetentionMs > 0 {\nm.recordOutcome(c, len(entry.commands), outcome)\n}",
		}},
	},
	{
		name: "key skipped between pages", scenario: "TestKillEverything", expected: []history.Promise{history.PromiseScans},
		substitutions: []substitution{{"gateway/readpath/list.go", "return lastKey, nil", "return entry.GetKey(), nil"}},
	},
	{
		name: "missing fsync of bodies", scenario: "TestPowerLoss", expected: lostBody,
		substitutions: []substitution{{"storage/segment/writer.go", "s.recordSync(s.syncRecords(file))", "s.recordSync(nil)"}},
	},
	{
		name: "record without its prefix", scenario: "TestPowerLossOfAllMembersKeepsChosenPlacements", expected: lostBody,
		substitutions: []substitution{omitRecordPrefix},
	},
	{
		name: "missing fsync of the log", scenario: "TestPowerLoss", expected: []history.Promise{history.PromiseDurable},
		substitutions: []substitution{{"control/consensus/wal/wal.go", "	return file.SyncData()\n", "	return nil\n"}},
	},
	{
		name: "collection without pins", scenario: "TestCollectionKeepsPinnedBodies", expected: lostBody,
		substitutions: []substitution{{"storage/pin/table.go", "case s.getEpoch(&id) >= minEpoch:", "case false:"}},
	},
	{
		name: "commit below the epoch floor", scenario: "TestCollectionBetweenStoreAndCommit", expected: lostBody,
		substitutions: []substitution{{"control/index/state/apply_command.go", " || put.ReceiptEpoch < m.next.EpochFloor", ""}},
	},
	{
		name: "collection with an incomplete list", scenario: "TestUnreachableIndexGroupStopsCollectionOnly", expected: lostBody,
		substitutions: []substitution{{"storage/reconcile/pass.go", "if lists[index].isComplete && ctx.Err() == nil {", "if ctx.Err() == nil {"}},
	},
}
