// This file wrote legacy_log.gob.gz. To repeat that, copy it into internal/control/index of release 33871786, and run
// TestRecordLegacyLog there.

package index

import (
	"compress/gzip"
	"crypto/sha256"
	"encoding/gob"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/index/state"
)

type recordedEntry struct {
	Data, Request []byte
	Outcomes      []state.Outcome
	Digest        [sha256.Size]byte
}

func TestRecordLegacyLog(t *testing.T) {
	h, random := newHarness(t), rand.New(rand.NewPCG(1, 2))
	requests := map[[2]int][]byte{} // by group and position in its log
	owner, moveNumber := uint32(firstGroup), uint64(0)
	var sent []*wire.Write
	var move *testMove
	for step := range 1200 {
		if step == 300 {
			h.publishMap(func(m *clustermap.Map) { m.Settings = &wire.Settings{FeatureLevel: 2} })
		}
		switch {
		case step%150 == 40:
			moveNumber++
			move = h.beginMove(moveNumber, owner, firstGroup+secondGroup-owner, "a", "z")
		case step%150 == 55:
			move.copyChunk()
		case step%150 == 65:
			move.freezeAndCopy()
			move.requirePhase(move.source, state.PhaseReleased)
			move.handover.RoutesEpoch = moveNumber * uint64(min(step/300, 1))
			move.requirePhase(move.target, state.PhaseActive)
			move.waitUntilSettled()
			owner = move.target
		case step == 700:
			h.raiseFloor(owner, testEpoch-1)
			call(h, h.service.PurgeTenant, &wire.PurgeTenantRequest{GroupId: firstGroup, TenantId: testTenant + 1})
		case step == 905: // The medians differ for a while.
			h.replicas[owner].clockSpread = time.Hour
		case step == 935:
			h.replicas[owner].clockSpread = 0
		}
		groupID := owner
		if random.IntN(15) == 0 {
			groupID = firstGroup + secondGroup - owner
		}
		request := &wire.CommitRequest{GroupId: groupID}
		for range 1 + random.IntN(5) {
			write := drawLegacyWrite(h, random, sent, step >= 300, moveNumber)
			request.Writes, sent = append(request.Writes, write), append(sent, write)
		}
		replica := h.replicas[groupID]
		if step < 300 && step%7 == 0 {
			replica.Propose(encodeFormat1Entry(h, request), func(any, error) {})
			h.runUntilIdle()
			continue
		}
		encoded, _ := request.MarshalVT()
		started := startCall(h, h.service.Commit, request)
		started.waitForResponse()
		for position := len(replica.log) - 1; ; position-- {
			if entry := (&wire.IndexEntry{}); entry.UnmarshalVT(replica.log[position].Data) == nil && len(entry.Writes) > 0 {
				requests[[2]int{int(groupID), position}] = encoded
				break
			}
		}
		h.advanceClock(time.Duration(random.IntN(1500)) * time.Millisecond)
	}

	var logs [][]recordedEntry
	statusCounts := map[wire.WriteStatus]int{}
	for groupID := firstGroup; groupID <= secondGroup; groupID++ {
		database, machine := newMemoryStore(t), state.NewMachine(0, newMetrics(nil).applyReads)
		require.NoError(t, machine.Restore(database))
		var log []recordedEntry
		for position, entry := range h.replicas[uint32(groupID)].log {
			outcomes, _ := applyEntries(t, machine, database, []consensus.Entry{entry})[0].([]state.Outcome)
			for _, outcome := range outcomes {
				statusCounts[outcome.Status]++
			}
			recorded := recordedEntry{Data: entry.Data, Request: requests[[2]int{groupID, position}], Outcomes: outcomes}
			if position%16 == 0 || position == len(h.replicas[uint32(groupID)].log)-1 {
				recorded.Digest = sha256.Sum256(fmt.Appendf(nil, "%q", dumpRecords(t, database, 1, 2, 3, 4, 5, 6, 7, 20, 21)))
			}
			log = append(log, recorded)
		}
		logs = append(logs, log)
	}
	t.Log(len(logs[0]), len(logs[1]), statusCounts)
	file, err := os.Create("legacy_log.gob.gz")
	require.NoError(t, err)
	compressed := gzip.NewWriter(file)
	require.NoError(t, gob.NewEncoder(compressed).Encode(logs))
	require.NoError(t, compressed.Close())
	require.NoError(t, file.Close())
}

func drawLegacyWrite(h *harness, random *rand.Rand, sent []*wire.Write, hasLevel2 bool, routesEpoch uint64) *wire.Write {
	hasChance := func(count int) bool { return random.IntN(count) == 0 }
	if len(sent) > 0 && hasChance(4) {
		write := sent[max(0, len(sent)-1-random.IntN(60))].CloneVT()
		switch {
		case write.CanceledDeadlineMs != 0:
		case hasLevel2 && hasChance(4):
			return &wire.Write{Key: write.Key, RequestId: write.RequestId, CanceledDeadlineMs: write.DeadlineMs}
		case write.IsCopy && hasChance(2):
			write.Hash, write.Receipts = nil, nil
		case write.Fingerprint != 0 && hasChance(4):
			write.Fingerprint += 2
		case len(write.Hash) > 0 && hasChance(2):
			h.signWrite(write, testEpoch, 1, 2)
		}
		return write
	}
	name := string(rune('b' + random.IntN(4)))
	write := h.newDelete(name)
	switch kind := random.IntN(6); kind {
	case 0:
	case 1:
		write.IsRenewal, write.TtlMs = true, 4000
	default:
		write = h.newPut(name, []string{"", "x", "yy"}[random.IntN(3)])
		if hasChance(3) {
			write.ContentType, write.Metadata = "text/plain", []byte(`{"a":1}`)
		}
		if hasChance(3) {
			write.TtlMs = 3000
		}
		if hasChance(6) {
			signers := [][]uint32{{}, {1}, {1, 4}, {3, 2, 1}}[random.IntN(4)]
			h.signWrite(write, []uint64{testEpoch, testEpoch, testEpoch - 2, testEpoch + 2}[random.IntN(4)], signers...)
		}
	}
	if write.TtlMs != 0 && hasChance(3) {
		write.TtlMs, write.ExpiresAtMs = 0, h.runtime.now.UnixMilli()+int64(random.IntN(6000))-1500
	}
	write.Condition = []*wire.Condition{nil, nil, nil, {}, {MustExist: true}, {MustNotExist: true}, {ExcludeVersions: []uint64{5}}, {MatchVersions: []uint64{3}}}[random.IntN(8)]
	switch {
	case hasChance(3):
		write.Fingerprint, write.RetentionMs = random.Uint64()|1, []uint32{20_000, 400_000}[random.IntN(2)]
		write.IsCopy = hasLevel2 && len(write.Hash) > 0 && hasChance(2)
		if write.IsCopy && hasChance(3) {
			write.Hash, write.Receipts = nil, nil
		}
	case hasLevel2 && hasChance(2):
		digest := sha256.Sum256(fmt.Appendf(nil, "%s %x %t", name, write.Hash, write.IsRenewal))
		write.ContentId, write.IsClientRetry = digest[:16], hasChance(2)
		write.IsFirstAttemptAnswered = write.IsClientRetry && hasChance(3)
	}
	if hasChance(8) {
		write.DeadlineGroupId, write.KeepUntilMs = uint32(firstGroup+random.IntN(2)), write.DeadlineMs+30_000
	}
	if hasLevel2 && hasChance(4) {
		write.DeadlineRoutesEpoch = routesEpoch - uint64(random.IntN(2))
	}
	if hasChance(25) {
		write.Key = wire.AppendIndexKey(nil, testTenant+1, []byte(name))
	}
	return write
}

// encodeFormat1Entry reserves no versions, and omits attribute_bytes.
func encodeFormat1Entry(h *harness, request *wire.CommitRequest) []byte {
	entry := &wire.IndexEntry{TimeMs: h.runtime.now.UnixMilli()}
	checker := certifier{groupID: request.GroupId, clusterMap: h.maps.Get(), verifier: h.service.options.Verifier}
	for _, write := range request.Writes {
		logged := &wire.LoggedWrite{}
		checker.fillLoggedWrite(logged, write)
		logged.Head, entry.Writes = logged.Head[min(2, len(logged.Head)):], append(entry.Writes, logged)
	}
	return state.EncodeEntry(entry)
}
