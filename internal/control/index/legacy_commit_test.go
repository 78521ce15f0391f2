package index

import (
	"compress/gzip"
	"crypto/sha256"
	"encoding/gob"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/index/state"
)

// recordedEntry is a log entry of release 33871786, with the request that caused it, and what apply gave there.
type recordedEntry struct {
	Data, Request []byte
	Outcomes      []state.Outcome
	Digest        [sha256.Size]byte // of all records after the entry, or zero
}

// readRecordedLogs returns the logs of firstGroup and secondGroup. See testdata/record_legacy_log_test.go.
func readRecordedLogs(t *testing.T) (logs [][]recordedEntry) {
	file, err := os.Open("testdata/legacy_log.gob.gz")
	require.NoError(t, err)
	defer file.Close()
	decompressed, err := gzip.NewReader(file)
	require.NoError(t, err)
	require.NoError(t, gob.NewDecoder(decompressed).Decode(&logs))
	require.Len(t, logs, 2)
	return logs
}

func TestEntriesOfThePreviousReleaseGiveItsOutcomesAndRecords(t *testing.T) {
	allPrefixes := make([]byte, 255)
	for prefix := range allPrefixes {
		allPrefixes[prefix] = byte(prefix)
	}
	for _, log := range readRecordedLogs(t) {
		database, machine := newMemoryStore(t), state.NewMachine(0, newMetrics(nil).applyReads)
		require.NoError(t, machine.Restore(database))
		for position, recorded := range log {
			entry := consensus.Entry{Index: uint64(position + 1), Data: recorded.Data}
			outcomes, _ := applyEntries(t, machine, database, []consensus.Entry{entry})[0].([]state.Outcome)
			for index := range outcomes {
				outcomes[index].Status = convertToLegacyStatus(outcomes[index].Status)
			}
			require.Equal(t, recorded.Outcomes, outcomes, "entry %d", entry.Index)
			if recorded.Digest != [sha256.Size]byte{} {
				digest := sha256.Sum256(fmt.Appendf(nil, "%q", dumpRecords(t, database, allPrefixes...)))
				require.Equal(t, recorded.Digest, digest, "entry %d", entry.Index)
			}
		}
	}
}

func TestRequestsOfThePreviousReleaseGiveItsEntries(t *testing.T) {
	h, requestCount := newHarness(t), 0
	h.setFeatureLevel(release.FeatureLevel2)
	for _, log := range readRecordedLogs(t) {
		for position, recorded := range log {
			if recorded.Request == nil {
				continue
			}
			request, expected := &wire.CommitRequest{}, &wire.IndexEntry{}
			require.NoError(t, request.UnmarshalVT(recorded.Request))
			require.NoError(t, expected.UnmarshalVT(recorded.Data))
			pending, err := newPendingCommit(request.ConvertToExecuteRequest(), &clustermap.Map{})
			require.NoError(t, err)
			entry := h.service.getGroup(request.GroupId).buildCommandEntry(pending.commands)
			expected = &wire.IndexEntry{Writes: expected.Writes, ReservesVersions: expected.ReservesVersions}
			require.Equal(t, state.EncodeEntry(expected), state.EncodeEntry(entry), "entry %d", position+1)
			requestCount++
		}
	}
	require.Greater(t, requestCount, 1000)
}
