package index

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// ReadEntryTerm gives all entries the current term.
func (r *testReplica) ReadEntryTerm(index uint64) (uint64, error) {
	if index > uint64(len(r.log)) {
		return 0, nil
	}
	return r.status.Term, nil
}

func (r *testReplica) HasEntry(term, index uint64) (bool, error) {
	storedTerm, err := r.ReadEntryTerm(index)
	return storedTerm == term, err
}

func commitWitnessedWrite(t *testing.T) *wire.CommitPosition {
	h := newHarness(t)
	position := call(h, h.service.Commit, &wire.CommitRequest{GroupId: firstGroup, Writes: []*wire.Write{h.newDelete("key")}}).Position
	require.EqualValues(t, len(h.replicas[firstGroup].log), position.GetIndex())
	call(h, h.service.Lookup, &wire.LookupRequest{GroupId: firstGroup, Witnessed: position})
	return position
}

func TestGroupWithoutAWitnessedEntryRefusesRequestsUntilTheLossIsAccepted(t *testing.T) {
	for name, laterEntryCount := range map[string]int{"shorter log": 0, "longer log": 10} {
		t.Run(name, func(t *testing.T) {
			position, h := commitWitnessedWrite(t), newHarness(t)
			h.replicas[firstGroup].status.Term++
			for range laterEntryCount {
				h.putKeys("other")
			}
			const reason = "lacks entry"
			lookup := &wire.LookupRequest{GroupId: firstGroup, Witnessed: position}
			require.ErrorContains(t, startCall(h, h.service.Lookup, lookup).waitForError(), reason)
			h.requireRequestsRefused(reason)
			fence := &wire.RaiseEpochFloorRequest{GroupId: firstGroup, EpochFloor: 4}
			require.ErrorContains(t, startCall(h, h.service.RaiseEpochFloor, fence).waitForError(), reason)
			require.True(t, call(h, h.service.GetGroupStats, &wire.GetGroupStatsRequest{GroupId: firstGroup}).IsRolledBack)

			h.publishMap(func(next *clustermap.Map) {
				next.Groups = map[uint32]*wire.Group{firstGroup: {Id: firstGroup, HistoryStartEpoch: position.HistoryStartEpoch + 1}}
			})
			call(h, h.service.Lookup, lookup)
			h.putKeys("key")
		})
	}
}

func TestWriteIsAcknowledgedAfterTheWitnessesHaveItsPosition(t *testing.T) {
	h := newHarness(t)
	h.publishMap(func(next *clustermap.Map) { next.Settings = &wire.Settings{FeatureLevel: release.FeatureLevel2} })
	var recorded *wire.CommitPosition
	var finishRecord func()
	h.service.options.RecordCommit = func(_ uint32, position *wire.CommitPosition, done func()) { recorded, finishRecord = position, done }
	var response *wire.CommitResponse
	h.service.Commit(&wire.CommitRequest{GroupId: firstGroup, Writes: []*wire.Write{h.newDelete("key")}}, func(received *wire.CommitResponse, err error) {
		require.NoError(t, err)
		response = received
	})
	h.advanceClock(time.Second)
	require.Nil(t, response)
	finishRecord()
	require.EqualValues(t, len(h.replicas[firstGroup].log), recorded.Index)
	require.True(t, recorded.EqualVT(response.Position))
}
