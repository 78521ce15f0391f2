package segment

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/platform/buffer"
	"github.com/corvane/certkv/internal/platform/eventloop/eventlooptest"
	"github.com/corvane/certkv/internal/platform/fileutil"
	"github.com/corvane/certkv/internal/storage/aio"
)

func getCPUTime(b *testing.B) time.Duration {
	var now unix.Timespec
	requireNoError(b, unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &now))
	return time.Duration(now.Nano())
}

func reportCPUTime(b *testing.B, start time.Duration, count int, unit string) {
	b.ReportMetric(float64((getCPUTime(b)-start).Microseconds())/float64(count), unit)
}

func getResidentBytes(b *testing.B) int {
	debug.FreeOSMemory()
	content, err := os.ReadFile("/proc/self/statm")
	requireNoError(b, err)
	var totalPages, residentPages int
	_, err = fmt.Sscan(string(content), &totalPages, &residentPages)
	requireNoError(b, err)
	return residentPages * os.Getpagesize()
}

// makeNumberedHash stands in for body.Sum, so that the benchmarks measure the store alone. Only a
// scan would notice the difference.
func makeNumberedHash(number int) body.StorageID {
	return makeNodeHash(rand.New(rand.NewPCG(uint64(number), 1)), 100)
}

// BenchmarkPutAndRead commits batches of new bodies and then reads each body once.
// Run it with -benchtime 500x.
func BenchmarkPutAndRead(b *testing.B) {
	for _, shape := range [][2]int{{1, 1 << 10}, {16, 1 << 10}, {256, 1 << 10}, {1, 64 << 10}, {8, 64 << 10}, {1, 1 << 20}, {1, 4 << 20}} {
		b.Run(fmt.Sprintf("%dx%d", shape[0], shape[1]), func(b *testing.B) {
			store := openStore(b, Options{Directory: b.TempDir()})
			defer closeStore(b, store)
			bodies, bodyCount, start := makeBodies(0, shape[0], shape[1]), 0, getCPUTime(b)
			for b.Loop() {
				for index := range bodies {
					bodies[index].StorageID = makeNumberedHash(bodyCount)
					bodyCount++
				}
				requireNoError(b, store.Put(bodies))
			}
			reportCPUTime(b, start, bodyCount, "put-cpu-us/body")
			start = getCPUTime(b)
			for _, number := range rand.Perm(bodyCount) {
				data, err := store.Read(makeNumberedHash(number))
				if err != nil {
					b.Fatal(err)
				}
				buffer.Put(data)
			}
			reportCPUTime(b, start, bodyCount, "read-cpu-us/body")
		})
	}
}

// BenchmarkConcurrentPuts issues 4 single puts of 1 KiB per millisecond, each on its own goroutine.
// Run it with -benchtime 1000x.
func BenchmarkConcurrentPuts(b *testing.B) {
	store := openStore(b, Options{Directory: b.TempDir()})
	defer closeStore(b, store)
	var calls sync.WaitGroup
	data, bodyCount, start := make([]byte, 1<<10), 0, getCPUTime(b)
	for b.Loop() {
		for range 4 {
			value := Body{StorageID: makeNumberedHash(bodyCount), Data: data}
			bodyCount++
			calls.Go(func() {
				if err := store.Put([]Body{value}); err != nil {
					b.Error(err)
				}
			})
		}
		time.Sleep(time.Millisecond)
	}
	calls.Wait()
	reportCPUTime(b, start, bodyCount, "put-cpu-us/body")
	b.ReportMetric(float64(bodyCount)/float64(store.Stats().CommitCount), "bodies/commit")
}

// BenchmarkRestart opens 10 million bodies of 200 bytes (2.5 GB) with a cold page cache.
// The targets are 15 s and 64 bytes per body. Run it with -benchtime 3x.
func BenchmarkRestart(b *testing.B) {
	const bodyCount = 10_000_000
	options := Options{FS: vfs.Default, Directory: b.TempDir()}
	store := openStore(b, options)
	batch := makeBodies(0, 10_000, 200)
	for number := range bodyCount {
		batch[number%len(batch)].StorageID = makeNumberedHash(number)
		if (number+1)%len(batch) == 0 {
			requireNoError(b, store.Put(batch))
		}
	}
	closeStore(b, store)
	for b.Loop() {
		b.StopTimer()
		for _, path := range listDataFiles(b, options) {
			file, err := vfs.Default.Open(path)
			requireNoError(b, err)
			fileutil.DropCachedPages(file)
			requireNoError(b, file.Close())
		}
		residentBefore, heapBefore := getResidentBytes(b), getHeapBytes()
		b.StartTimer()
		store = openStore(b, options)
		b.StopTimer()
		// At GOGC=100 the collector lets the heap grow to twice its live size.
		memoryBytes := getResidentBytes(b) - residentBefore + getHeapBytes() - heapBefore
		b.ReportMetric(float64(memoryBytes)/bodyCount, "memory-bytes/body")
		stats, start := store.Stats(), time.Now()
		if stats.BodyCount != bodyCount || len(store.List(makeNumberedHash(0).Prefix(14))) == 0 {
			b.Fatalf("stats are %+v, expected %d bodies", stats, bodyCount)
		}
		b.ReportMetric(time.Since(start).Seconds()*1000, "list-ms/prefix")
		b.ReportMetric(float64(stats.DiskBytes)/bodyCount, "disk-bytes/body")
		closeStore(b, store)
		b.StartTimer()
	}
}

func getHeapBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// BenchmarkRepairReads reads every stride-th body of a segment, in chunks as a repair requests them.
func BenchmarkRepairReads(b *testing.B) {
	queue, err := aio.NewQueue(eventlooptest.StartLoop(b))
	requireNoError(b, err)
	defer queue.Close()
	for _, size := range []int{256, 4 << 10, 24 << 10} {
		store := openStore(b, Options{Directory: b.TempDir(), AsyncReader: queue})
		bodies := makeBodies(0, (96<<20)/size, size)
		requireNoError(b, store.Put(bodies))
		for _, stride := range []int{1, 400} {
			selected, _ := splitBodies(bodies, stride)
			ids := getHashes(selected[:min(len(selected), (1<<20)/(size+1<<10))])
			for _, isBatched := range []bool{false, true} {
				b.Run(fmt.Sprintf("size=%d/stride=%d/batched=%t", size, stride, isBatched), func(b *testing.B) {
					start, bodyCount := getCPUTime(b), 0
					for b.Loop() {
						if isBatched {
							store.ReadBatch(ids, func() bool { return true }, func(body.StorageID, []byte) { bodyCount++ })
							continue
						}
						for _, id := range ids {
							data, err := store.ReadForRepair(id)
							requireNoError(b, err)
							buffer.Put(data)
							bodyCount++
						}
					}
					reportCPUTime(b, start, bodyCount, "cpu-us/body")
				})
			}
		}
		closeStore(b, store)
	}
}

// createFullDirectory writes the footers of 10 million bodies in 14,000 segments, and 200,000 large files, all sparse.
func createFullDirectory(b *testing.B) (_ Options, bodyCount int64) {
	const segmentCount, recordCount, recordSize, largeCount, largeSize = 14_000, 700, 90_000, 200_000, 2 << 20
	options := Options{FS: vfs.Default, Directory: b.TempDir()}
	store := openStore(b, options)
	closeStore(b, store)
	createSparseFile := func(name string, size int64, suffix []byte) {
		file, err := vfs.Default.Create(store.getPath(name), writeCategory)
		requireNoError(b, err)
		_, err = file.WriteAt(suffix, size)
		requireNoError(b, errors.Join(err, unix.Ftruncate(int(file.Fd()), size+int64(len(suffix))), file.Close()))
	}
	for fileID := uint32(1); fileID <= segmentCount+largeCount; fileID++ {
		if fileID > segmentCount {
			bodyCount++
			stored := entry{makeNumberedHash(int(bodyCount)), location{fileID, largeOffset, largeSize}}
			createSparseFile(formatLargeName(stored), getLargeFileSize(largeSize), nil)
			continue
		}
		var footer footerBuilder
		for range recordCount {
			bodyCount++
			footer.addEntry(entry{makeNumberedHash(int(bodyCount)), location{fileID, uint32(max(footer.recordsEnd, identitySize)), recordSize}})
		}
		createSparseFile(formatSegmentName(fileID), footer.recordsEnd, footer.encodeFooter(store.identity.withFileID(fileID)))
	}
	return options, bodyCount
}

// BenchmarkFullNode measures a start whose footers are not cached, and the periodic work of an idle node. Run it with -benchtime 3x.
func BenchmarkFullNode(b *testing.B) {
	options, bodyCount := createFullDirectory(b)
	runMeasured := func(name string, prepare, run func()) {
		b.Run(name, func(b *testing.B) {
			var cpuTime time.Duration
			for b.Loop() {
				b.StopTimer()
				prepare()
				start := getCPUTime(b)
				b.StartTimer()
				run()
				cpuTime += getCPUTime(b) - start
			}
			b.ReportMetric(cpuTime.Seconds()*1000/float64(b.N), "cpu-ms/op")
		})
	}
	store := openStore(b, options)
	runMeasured("Open", func() {
		fileIDs := slices.Collect(maps.Keys(store.segments))
		closeStore(b, store)
		for _, fileID := range fileIDs {
			file, err := vfs.Default.Open(store.getPath(formatSegmentName(fileID)))
			requireNoError(b, err)
			requireNoError(b, unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT))
			fileutil.DropCachedPages(file)
			requireNoError(b, file.Close())
		}
	}, func() { store = openStore(b, options) })
	defer closeStore(b, store)
	runMeasured("FirstCheckFiles", store.fileSelection.close, func() { store.CheckFiles() })
	runMeasured("CheckFiles", func() { store.CheckFiles() }, func() { store.CheckFiles() })
	runMeasured("Stats", func() {}, func() { store.Stats() })
	if stats := store.Stats(); stats.BodyCount != bodyCount {
		b.Fatalf("stats are %+v, expected %d bodies", stats, bodyCount)
	}
}
