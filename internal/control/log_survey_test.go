package control

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
)

// surveyedLog has one digit in terms for each entry from index 1 on. The zero value does not answer.
type surveyedLog struct {
	terms       string
	commitIndex uint64
	checksum    uint32
	lost        []uint64
	newVoters   []uint64

	hasEmptySuffix bool
}

func (l surveyedLog) getTerm(index uint64) uint64 {
	if index > uint64(len(l.terms)) {
		return 0
	}
	return uint64(l.terms[index-1] - '0')
}

func (l surveyedLog) buildSummary(replicaID uint64, indexes []uint64) *wire.LogSummary {
	summary := &wire.LogSummary{
		ReplicaId: replicaID, MembershipIndex: 1, Voters: []uint64{1, 2, 3}, LostVoters: l.lost, CommitIndex: l.commitIndex,
		CommitTerm: l.getTerm(l.commitIndex), LastTerm: l.getTerm(uint64(len(l.terms))), Entries: map[uint64]*wire.EntryFingerprint{},
	}
	summary.HasEmptySuffix = l.hasEmptySuffix
	if l.newVoters != nil {
		summary.MembershipIndex, summary.Voters = 2, l.newVoters
	}
	for _, index := range indexes {
		summary.Entries[index] = &wire.EntryFingerprint{Term: l.getTerm(index), Checksum: l.checksum}
	}
	return summary
}

func TestLogSurvey(t *testing.T) {
	common, intact, restored := surveyedLog{terms: "11", commitIndex: 2}, surveyedLog{terms: "1122", commitIndex: 4}, surveyedLog{terms: "113", commitIndex: 3}
	for name, test := range map[string]struct {
		logs          [3]surveyedLog
		hasOneHistory bool
		description   string
	}{
		"equal logs":       {[3]surveyedLog{intact, intact, intact}, true, "[1 2 3] ends at index 4"},
		"lagging minority": {[3]surveyedLog{common, intact, intact}, true, "[2 3 1] ends"},
		"lagging majority": {[3]surveyedLog{common, common, intact}, false, "of [3] ends at index 4; the majority [1 2] lacks its last entries"},
		"two histories":    {[3]surveyedLog{restored, common, intact}, false, "[3] ends at index 4; the history of [1] ends at index 3"},
		"absent voter":     {[3]surveyedLog{restored, restored, {}}, false, "[3] is unknown"},
		"equal terms": {
			[3]surveyedLog{{terms: "11", commitIndex: 2, checksum: 1}, {terms: "11", commitIndex: 2, checksum: 2}, common}, false, "[2] ends",
		},
		"uncommitted entries of a deposed leader": {[3]surveyedLog{{terms: "11111", commitIndex: 2}, intact, intact}, true, "[2 3 1] ends"},
		"uncommitted entries that would win":      {[3]surveyedLog{{terms: "113", commitIndex: 2}, intact, intact}, false, "[1] ends at index 2"},
		"declared voter":                          {[3]surveyedLog{{terms: "113", commitIndex: 3, lost: []uint64{3}}, restored, intact}, true, "[1 2] ends"},
		"removed voter":                           {[3]surveyedLog{restored, {terms: "113", commitIndex: 3, newVoters: []uint64{1, 2}}, intact}, true, "[1 2] ends"},
		"own removal in another history": {
			[3]surveyedLog{intact, {terms: "113", commitIndex: 3, newVoters: []uint64{2, 3}}, restored}, false, "[1] ends at index 4",
		},
	} {
		t.Run(name, func(t *testing.T) {
			survey := surveyTestLogs(test.logs[:]...)
			require.Equal(t, test.hasOneHistory, survey.hasOneHistory())
			require.Contains(t, survey.describeHistories(func(replicaIDs ...uint64) string { return fmt.Sprint(replicaIDs) }), test.description)
		})
	}
}

func surveyTestLogs(logs ...surveyedLog) *logSurvey {
	return surveyLogs(1, func(replicaIDs, indexes []uint64) (summaries []*wire.LogSummary) {
		for _, replicaID := range replicaIDs {
			if log := logs[replicaID-1]; log.terms != "" {
				summaries = append(summaries, log.buildSummary(replicaID, indexes))
			}
		}
		return summaries
	})
}

func TestOnlyAReplicaThatDiffersByEmptyEntriesIsReplaced(t *testing.T) {
	common, intact := surveyedLog{terms: "11", commitIndex: 2, hasEmptySuffix: true}, surveyedLog{terms: "1122", commitIndex: 4}
	elected := surveyedLog{terms: "113", commitIndex: 2, hasEmptySuffix: true}
	require.True(t, surveyTestLogs(elected, intact, intact).differsByEmptyEntries(1))
	for name, logs := range map[string][]surveyedLog{
		"entries with data": {{terms: "113", commitIndex: 2}, intact, intact},
		"committed entries": {{terms: "113", commitIndex: 3, hasEmptySuffix: true}, intact, intact},
		"no majority":       {elected, common, intact},
		"absent voter":      {elected, {}, intact},
		"no conflict":       {common, intact, intact},
	} {
		require.False(t, surveyTestLogs(logs...).differsByEmptyEntries(1), name)
	}
}
