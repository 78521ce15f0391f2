package index_test

import (
	"encoding/binary"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index"
	"github.com/corvane/certkv/internal/control/index/indextest"
	"github.com/corvane/certkv/internal/platform/tuning"
)

var (
	preloadCount = flag.Int("keys", 200_000, "number of keys that a benchmark stores first")
	replicaCount = flag.Uint("replicas", 5, "number of replicas of the benchmark's group")
)

const (
	groupID       = 2
	tenantCount   = 40_000
	clientCount   = 32
	requestLength = 64
)

func mixBits(number uint64) uint64 { return (number + 1) * 0x9E3779B97F4A7C15 }

func makeBenchmarkKey(number int) []byte {
	return fmt.Appendf(wire.AppendIndexKey(nil, mixBits(uint64(number%tenantCount)), nil), "assets/%02d/%016x.json", number%97, mixBits(uint64(number)))
}

// runClients calls send for consecutive parts of [0, count), concurrently.
func runClients(count int, send func(first, end int)) {
	var next atomic.Int64
	var clients sync.WaitGroup
	for range clientCount {
		clients.Go(func() {
			for end := int(next.Add(requestLength)); end-requestLength < count; end = int(next.Add(requestLength)) {
				send(end-requestLength, min(end, count))
			}
		})
	}
	clients.Wait()
}

func putKeys(b *testing.B, cluster *indextest.Cluster, count int, getNumber func(position int) int) {
	runClients(count, func(first, end int) {
		request := &wire.CommitRequest{GroupId: groupID}
		for position := first; position < end; position++ {
			request.Writes = append(request.Writes, cluster.NewPut(makeBenchmarkKey(getNumber(position)), binary.BigEndian.AppendUint64(nil, rand.Uint64())))
		}
		response, err := indextest.Call(b.Context(), cluster, (*index.Service).Commit, request)
		if err != nil || slices.ContainsFunc(response.Results, func(result *wire.WriteResult) bool { return result.Version == 0 }) {
			b.Errorf("commit: response %v, error %v", response, err)
		}
	})
}

// measureCPU reports the CPU time of the process, which includes compactions and the clients.
func measureCPU(b *testing.B, run func()) {
	getCPUTime := func() time.Duration {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	start := getCPUTime()
	b.ResetTimer()
	run()
	b.StopTimer()
	b.ReportMetric(float64(getCPUTime()-start)/float64(b.N), "cpu-ns/op")
}

// BenchmarkGroup runs one group with logs and databases on disk. Give -benchtime a count, such as 1000000x.
func BenchmarkGroup(b *testing.B) {
	tuning.UseHugePages(4 << 30)
	cluster, keyCount := indextest.Start(b, uint32(*replicaCount), groupID), *preloadCount
	putKeys(b, cluster, keyCount, func(position int) int { return position })
	b.Run("overwrite", func(b *testing.B) {
		measureCPU(b, func() { putKeys(b, cluster, b.N, func(int) int { return rand.IntN(keyCount) }) })
	})
	benchmarkReads(b, cluster)
	b.Run("insert", func(b *testing.B) {
		measureCPU(b, func() { putKeys(b, cluster, b.N, func(position int) int { return keyCount + position }) })
		keyCount += b.N
		b.ReportMetric(float64(measureTableBytes(b, cluster.Directory))/float64(keyCount)/float64(*replicaCount), "table-bytes/key")
	})
}

// benchmarkReads reports per key. A lookup has 16 keys, and a list page 100.
func benchmarkReads(b *testing.B, cluster *indextest.Cluster) {
	lookUpKeys := func(b *testing.B, count int, getKey func(position int) []byte) {
		request := &wire.LookupRequest{GroupId: groupID, CallerConfirmsTerm: true, Keys: make([][]byte, 16)}
		for position := 0; position < count; {
			for index := range request.Keys {
				request.Keys[index], position = getKey(position), position+1
			}
			if _, err := indextest.Call(b.Context(), cluster, (*index.Service).Lookup, request); err != nil {
				b.Fatal(err)
			}
		}
	}
	b.Run("cached lookup", func(b *testing.B) {
		keys := make([][]byte, 100_000)
		for position := range keys {
			keys[position] = makeBenchmarkKey(position * 7919 % len(keys))
		}
		lookUpKeys(b, len(keys), makeBenchmarkKey)
		measureCPU(b, func() { lookUpKeys(b, b.N, func(position int) []byte { return keys[position%len(keys)] }) })
	})
	b.Run("uniform lookup", func(b *testing.B) {
		measureCPU(b, func() { lookUpKeys(b, b.N, func(int) []byte { return makeBenchmarkKey(rand.IntN(*preloadCount)) }) })
	})
	b.Run("absent lookup", func(b *testing.B) {
		measureCPU(b, func() {
			lookUpKeys(b, b.N, func(int) []byte { return makeBenchmarkKey(*preloadCount + rand.IntN(1<<40)) })
		})
	})
	b.Run("listed key", func(b *testing.B) {
		measureCPU(b, func() {
			for count := 0; count < b.N; count += 100 {
				request := &wire.ListKeysRequest{GroupId: groupID, Start: makeBenchmarkKey(rand.IntN(*preloadCount)), Limit: 100}
				_, err := indextest.Call(b.Context(), cluster, (*index.Service).ListKeys, request)
				require.NoError(b, err)
			}
		})
	})
	b.Run("listed reference", func(b *testing.B) {
		measureCPU(b, func() {
			for count, prefix := 0, uint32(0); count < b.N; prefix++ {
				request := &wire.ListReferencesRequest{GroupId: groupID, Prefixes: []uint32{body.Prefix{Value: prefix % 256, Length: 8}.Encode()}}
				response, err := indextest.Call(b.Context(), cluster, (*index.Service).ListReferences, request)
				require.NoError(b, err)
				count += len(response.References[0]) / (body.HashSize + 4)
			}
		})
	})
}

func measureTableBytes(b *testing.B, directory string) (byteCount int64) {
	require.NoError(b, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && filepath.Ext(path) == ".sst" {
			if info, err := entry.Info(); err == nil { // A compaction may have deleted the file.
				byteCount += info.Size()
			}
		}
		return err
	}))
	return byteCount
}
