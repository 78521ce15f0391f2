package index

import (
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/index/state"
)

// BenchmarkCommitOf64Puts measures one request from its bytes to its apply on five replicas, without Raft or a disk.
func BenchmarkCommitOf64Puts(b *testing.B) {
	h := newHarness(b)
	h.setFeatureLevel(release.MaxFeatureLevel)
	leader := h.replicas[firstGroup]
	followers := make([]testReplica, 4)
	for index := range followers {
		follower := &followers[index]
		follower.machine, follower.store = state.NewMachine(0, newMetrics(nil).applyReads), newMemoryStore(b)
		require.NoError(b, follower.machine.Restore(follower.store))
	}
	requests := make([][]byte, b.N)
	for index := range requests {
		request := &wire.CommitRequest{GroupId: firstGroup}
		for range 64 {
			write := h.newPut(fmt.Sprintf("assets/%016x.json", h.requestCount%20_000), string(binary.AppendUvarint(nil, h.requestCount)))
			write.DeadlineMs, write.DeadlineGroupId, write.DeadlineRoutesEpoch = 1<<30, firstGroup, 1
			request.Writes = append(request.Writes, write)
		}
		requests[index], _ = request.ConvertToExecuteRequest().MarshalVT()
	}
	appliedCount := 0
	b.ReportAllocs()
	b.ResetTimer()
	for _, encoded := range requests {
		request := &wire.ExecuteRequest{}
		require.NoError(b, request.UnmarshalVTUnsafe(encoded))
		require.NoError(b, wire.CheckRequest(request))
		require.NotZero(b, call(h, h.service.Execute, request).Results[0].Version)
		for index := range followers {
			applyEntries(b, followers[index].machine, followers[index].store, leader.log[appliedCount:])
		}
		appliedCount = len(leader.log)
	}
	b.ReportMetric(float64(countEntryBytes(leader.log))/float64(b.N), "log-bytes/op")
}

func countEntryBytes(log []consensus.Entry) (byteCount int) {
	for _, entry := range log {
		byteCount += len(entry.Data)
	}
	return byteCount
}
