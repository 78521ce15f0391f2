package segment

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
)

// runOnFilesystems runs test in memory, which has no O_DIRECT, and on the real filesystem.
func runOnFilesystems(t *testing.T, test func(*testing.T, Options)) {
	t.Run("memory", func(t *testing.T) { test(t, makeOptions(vfs.NewMem())) })
	t.Run("disk", func(t *testing.T) {
		options := makeOptions(vfs.Default)
		options.Directory = t.TempDir()
		test(t, options)
	})
}

func TestBodiesOfEverySizeSurviveRestart(t *testing.T) {
	t.Parallel()
	runOnFilesystems(t, func(t *testing.T, options Options) {
		options.SegmentBytes, options.LargeBodyBytes = 0, 0
		var bodies []Body
		for seed, size := range []int{0, 1, 200, 4044, 4096, 9000, 40_000, 300, 1 << 20, 2<<20 - 1, 7, 2 << 20, 3<<20 - 20} {
			bodies = append(bodies, makeBody(seed, size))
		}
		misaligned := makeBody(99, 2<<20+5).Data[1:]
		bodies = append(bodies, Body{StorageID: body.ComputeStorageID(misaligned), Data: misaligned})
		store := openStore(t, options)
		for index, value := range bodies {
			requireNoError(t, store.Put([]Body{value}))
			requireBodies(t, store, bodies[:index+1])
		}
		closeStore(t, store)
		store = openStore(t, options)
		defer closeStore(t, store)
		requireBodies(t, store, bodies)
		requireConsistent(t, store)
	})
}

func TestOpenRefusesWrongDirectory(t *testing.T) {
	t.Parallel()
	newerIdentity := identity{}.appendTo(nil)
	binary.LittleEndian.PutUint32(newerIdentity[8:], prefixFormatVersion+1)
	binary.LittleEndian.PutUint32(newerIdentity[36:], crc32.Checksum(newerIdentity[:36], castagnoli))
	segmentPath := testDirectory + "/" + formatSegmentName(9)
	for _, test := range []struct {
		expectedText string
		change       func(*Options)
	}{
		{"expected node 8", func(o *Options) { o.NodeID = 8 }},
		{"of cluster 09", func(o *Options) { o.ClusterID[0] = 9 }},
		{"format version is 5", func(o *Options) { overwriteBytes(t, o.FS, testDirectory+"/"+markerName, 0, newerIdentity) }},
		{"format version is 5", func(o *Options) { overwriteBytes(t, o.FS, segmentPath, 0, newerIdentity) }},
		{"written by node 3", func(o *Options) { overwriteBytes(t, o.FS, segmentPath, 0, identity{nodeID: 3}.appendTo(nil)) }},
	} {
		options := makeOptions(vfs.NewMem())
		store := openStore(t, options)
		requireNoError(t, store.Put(makeBodies(0, 1, 10)))
		closeStore(t, store)
		test.change(&options)
		if _, err := Open(options); !errors.Is(err, ErrWrongDirectory) || !strings.Contains(err.Error(), test.expectedText) {
			t.Errorf("error is %v, expected ErrWrongDirectory with %q", err, test.expectedText)
		}
	}
}

func TestOpenRefusesLockedDirectory(t *testing.T) {
	t.Parallel()
	runOnFilesystems(t, func(t *testing.T, options Options) {
		defer closeStore(t, openStore(t, options))
		if _, err := Open(options); err == nil {
			t.Fatal("a second Open succeeded")
		}
	})
}

func TestInvalidInputIsRefused(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*Options){
		"Directory":      func(o *Options) { o.Directory = "" },
		"CapacityBytes":  func(o *Options) { o.CapacityBytes = -1 },
		"SegmentBytes":   func(o *Options) { o.SegmentBytes = 1 << 40 },
		"LargeBodyBytes": func(o *Options) { o.LargeBodyBytes = -1 },
	} {
		options := makeOptions(vfs.NewMem())
		change(&options)
		if _, err := Open(options); err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("error is %v, expected it to name %s", err, name)
		}
	}
	store := openStore(t, makeOptions(vfs.NewMem()))
	defer closeStore(t, store)
	if err := store.Put([]Body{makeBody(0, 1), {Data: make([]byte, body.MaxSize+1)}}); err == nil || store.Stats().BodyCount != 0 {
		t.Fatalf("an oversized body gave error %v and stats %+v", err, store.Stats())
	}
}

func TestCloseInterruptsCompaction(t *testing.T) {
	t.Parallel()
	store := openStore(t, makeOptions(vfs.NewMem()))
	bodies := makeBodies(0, 100, 1000)
	requireNoError(t, store.Put(bodies))
	_, deleted := splitBodies(bodies, 4)
	deleteBodies(t, store, deleted)
	requireErrorIs(t, store.Compact(func(int, int) error { return store.Close() }), ErrClosed)

	_, readErr := store.Read(bodies[0].StorageID)
	_, deleteErr := store.Delete(getHashes(bodies))
	for _, err := range []error{readErr, deleteErr, store.Put(bodies), store.Scrub(0, nil), store.Close()} {
		requireErrorIs(t, err, ErrClosed)
	}
}

func TestDuplicatesLeaveOneCopyAfterCompaction(t *testing.T) {
	t.Parallel()
	store := openStore(t, makeOptions(vfs.NewMem()))
	defer closeStore(t, store)
	bodies := append(makeBodies(0, 50, 1000), makeBody(50, testLargeBodyBytes))
	requireNoError(t, store.Put(bodies))
	before := store.Stats()
	for range 100 {
		requireNoError(t, store.Put(bodies))
	}
	requireNoError(t, store.Compact(nil))
	if after := store.Stats(); after.DiskBytes > 2*before.DiskBytes || after.ReclaimableBytes != 0 || after.BodyBytes != before.BodyBytes {
		t.Fatalf("stats changed from %+v to %+v, expected no further copy", before, after)
	}
	requireBodies(t, store, bodies)
}

func TestDuplicateCausesTheSameOperationsAsANewBody(t *testing.T) {
	t.Parallel()
	var kinds []errorfs.OpKind
	store := openStore(t, makeOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		kinds = append(kinds, operation.Kind)
		return nil
	}))))
	defer closeStore(t, store)
	requireNoError(t, store.Put(makeBodies(0, 1, 10)))
	for _, size := range []int{1000, testLargeBodyBytes} {
		var traces [2][]errorfs.OpKind
		for index := range traces {
			kinds = nil
			requireNoError(t, store.Put([]Body{makeBody(1, size)}))
			traces[index] = kinds
		}
		if len(traces[0]) == 0 || !slices.Equal(traces[0], traces[1]) {
			t.Fatalf("size=%d: a duplicate causes the operations %v, expected %v", size, traces[1], traces[0])
		}
	}
}

func TestConcurrentPutsShareCommit(t *testing.T) {
	t.Parallel()
	const callCount = 20
	var store *Store
	var isArmed atomic.Bool
	var calls sync.WaitGroup
	bodies := makeBodies(0, callCount+1, 100)
	// The first fsync of a record lasts until all other calls have joined the next group.
	options := makeOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind != errorfs.OpFileSyncData || !isArmed.CompareAndSwap(true, false) {
			return nil
		}
		if store.Has(bodies[0].StorageID) {
			t.Error("a body is indexed before its fsync")
		}
		for _, value := range bodies[1:] {
			calls.Go(func() {
				if err := store.Put([]Body{value}); err != nil {
					t.Error(err)
				}
			})
		}
		for joinedCount := 0; joinedCount < callCount; runtime.Gosched() {
			store.commits.mutex.Lock()
			if group := store.commits.pending; group != nil {
				joinedCount = group.callCount
			}
			store.commits.mutex.Unlock()
		}
		return nil
	})))
	store = openStore(t, options)
	defer closeStore(t, store)
	isArmed.Store(true)
	requireNoError(t, store.Put(bodies[:1]))
	calls.Wait()
	requireBodies(t, store, bodies)
	if commitCount := store.Stats().CommitCount; commitCount != 2 {
		t.Fatalf("CommitCount is %d, expected 2", commitCount)
	}
}

func TestCompactionMeetsSpaceTarget(t *testing.T) {
	t.Parallel()
	const segmentBytes = 256 << 10
	for _, bodySize := range []int{250, 1000, 10_000} {
		for _, period := range []int{1, 2, 5, 12} {
			options := makeOptions(vfs.NewMem())
			options.SegmentBytes = segmentBytes
			store := openStore(t, options)
			bodies := makeBodies(0, 1_500_000/bodySize, bodySize)
			requireNoError(t, store.Put(bodies))
			deleted, live := splitBodies(bodies, period)
			deleteBodies(t, store, deleted)
			requireNoError(t, store.Compact(nil))
			if stats := store.Stats(); stats.DiskBytes > stats.BodyBytes*5/4+segmentBytes/2 {
				t.Errorf("bodySize=%d period=%d: stats are %+v, expected at most 1.25 times BodyBytes plus the allowance", bodySize, period, stats)
			}
			requireNoError(t, store.Compact(nil))
			if stats := store.Stats(); stats.ReclaimableBytes != 0 {
				t.Errorf("bodySize=%d period=%d: compaction does not converge: %+v", bodySize, period, stats)
			}
			requireBodies(t, store, live)
			closeStore(t, store)
		}
	}
}

func TestGarbageDoesNotFillADisk(t *testing.T) {
	t.Parallel()
	const gibibyte = 1 << 30
	candidates := slices.Repeat([]candidate{{garbageBytes: gibibyte, garbageFraction: 0.15}}, 10)
	for freeCount, expectedCount := range map[int64]int{20: 0, 10: 0, 7: 3, 3: 7} {
		stats := Stats{BodyBytes: 80 * gibibyte, DiskBytes: (100 - freeCount) * gibibyte, FreeBytes: freeCount * gibibyte}
		if plan := planCompaction(candidates, stats, 0, defaultSegmentBytes); len(plan) != expectedCount {
			t.Errorf("stats=%+v: the plan has %d segments, expected %d", stats, len(plan), expectedCount)
		}
	}
}

func TestCompactionRespectsChangesDuringCopy(t *testing.T) {
	t.Parallel()
	var store *Store
	var beforeWrite func()
	memory := vfs.NewCrashableMem()
	store = openStore(t, makeOptions(errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if change := beforeWrite; operation.Kind == errorfs.OpCreate && change != nil {
			beforeWrite = nil
			change()
		}
		return nil
	}))))
	defer closeStore(t, store)
	bodies := makeBodies(0, 25, 1000)
	requireNoError(t, store.Put(bodies))
	deleteBodies(t, store, bodies[3:])
	// The deletion falls between the read of the old copy and the write of the new one.
	beforeWrite = func() { deleteBodies(t, store, bodies[:2]) }
	requireNoError(t, store.Compact(nil))
	if listed := store.List(body.Prefix{}); !slices.Equal(listed, getHashes(bodies[2:3])) {
		t.Fatalf("hashes are %v, expected only %s", listed, bodies[2].StorageID)
	}
	requireNoError(t, store.Put(bodies[:1]))
	recovered := openStore(t, makeOptions(cloneAfterPowerLoss(memory, 0, 0)))
	defer closeStore(t, recovered)
	requireBodies(t, recovered, []Body{bodies[0], bodies[2]})
}

func TestConcurrentOperationsKeepBodies(t *testing.T) {
	t.Parallel()
	runOnFilesystems(t, func(t *testing.T, options Options) {
		options.SegmentBytes, options.LargeBodyBytes = 256<<10, 60_000
		store := openStore(t, options)
		stable := makeBodies(0, 30, 2000)
		requireNoError(t, store.Put(stable))
		var writers, others sync.WaitGroup
		var isDone atomic.Bool
		for _, step := range []func() error{
			func() error { return store.Compact(nil) },
			func() error { return store.Scrub(0, func(ScrubResult) error { return nil }) },
			func() error { return verifyReadable(store, stable) },
		} {
			others.Go(func() {
				for !isDone.Load() && !t.Failed() {
					if err := step(); err != nil {
						t.Error(err)
					}
					runtime.Gosched()
				}
			})
		}
		for writer := range 6 {
			writers.Go(func() {
				for round := range 60 {
					bodies := makeBodies(100+writer*10, 2, []int{300, 5000, 40_000, 70_000}[(round+writer)%4])
					err := errors.Join(store.Put(bodies), verifyReadable(store, bodies))
					if count, deleteErr := store.Delete(getHashes(bodies)); errors.Join(err, deleteErr) != nil || count != 2 {
						t.Errorf("deleted %d bodies, expected 2: %v", count, errors.Join(err, deleteErr))
					}
				}
			})
		}
		writers.Wait()
		isDone.Store(true)
		others.Wait()
		requireConsistent(t, store)
		if stats := store.Stats(); stats.BodyCount != int64(len(stable)) || stats.CorruptCount != 0 {
			t.Errorf("stats are %+v, expected %d bodies and no corruption", stats, len(stable))
		}
		closeStore(t, store)
		store = openStore(t, options)
		defer closeStore(t, store)
		requireBodies(t, store, stable)
	})
}

func verifyReadable(store *Store, bodies []Body) error {
	listed := store.List(body.Prefix{})
	for _, value := range bodies {
		data, err := store.Read(value.StorageID)
		if err != nil {
			return err
		}
		if !bytes.Equal(data, value.Data) || !slices.Contains(listed, value.StorageID) {
			return fmt.Errorf("body %s has wrong bytes or is not listed", value.StorageID)
		}
	}
	return nil
}

func TestOpenFilesAreBounded(t *testing.T) {
	t.Parallel()
	options := makeOptions(vfs.NewMem())
	options.SegmentBytes = minSegmentBytes
	store := openStore(t, options)
	defer closeStore(t, store)
	const maxCount = 16
	store.files.maxCount, store.largeFiles.maxCount = maxCount, maxCount
	bodies := append(makeBodies(0, 2*maxCount, minSegmentBytes), makeBodies(2*maxCount, 2*maxCount, testLargeBodyBytes)...)
	requireNoError(t, store.Put(bodies))
	requireBodies(t, store, bodies)
	if len(store.files.files) != maxCount || len(store.largeFiles.files) != maxCount {
		t.Fatalf("%d segments and %d large files are open, expected %d", len(store.files.files), len(store.largeFiles.files), maxCount)
	}
	deleteBodies(t, store, bodies)
	requireNoError(t, store.Compact(nil))
	if fileCount := len(store.files.files) + len(store.largeFiles.files); fileCount != 0 {
		t.Fatalf("%d removed files are open", fileCount)
	}
}

func TestScrubAndCompactionSpanSeveralIndexPasses(t *testing.T) {
	t.Parallel()
	options := makeOptions(vfs.Default)
	options.Directory, options.SegmentBytes = t.TempDir(), 0
	store := openStore(t, options)
	defer closeStore(t, store)
	bodies := make([]Body, maxCollectedEntries*3/2)
	for index := range bodies {
		data := binary.LittleEndian.AppendUint32(nil, uint32(index))
		bodies[index] = Body{StorageID: body.ComputeStorageID(data), Data: data}
	}
	requireNoError(t, store.Put(bodies))
	deleted, live := splitBodies(bodies, 3)
	deleteBodies(t, store, deleted[1:])
	live = append(live, deleted[0])
	requireConsistent(t, store)
	before := store.Stats()
	requireNoError(t, store.Compact(nil))
	if after := store.Stats(); len(store.List(body.Prefix{})) != len(live) || after.DiskBytes > before.DiskBytes*9/10 {
		t.Fatalf("stats changed from %+v to %+v, expected %d bodies on less disk", before, after, len(live))
	}
}

func TestScrubResumesAtCursor(t *testing.T) {
	t.Parallel()
	store := openStore(t, makeOptions(vfs.NewMem()))
	defer closeStore(t, store)
	bodies := makeBodies(0, 100, 1000)
	requireNoError(t, store.Put(bodies))
	errStop := errors.New("stop")
	var cursor uint32
	requireErrorIs(t, store.Scrub(0, func(result ScrubResult) error {
		if cursor = result.Cursor; result.StorageID == bodies[70].StorageID {
			return errStop
		}
		return nil
	}), errStop)
	var visited []body.StorageID
	requireNoError(t, store.Scrub(cursor, func(result ScrubResult) error {
		visited = append(visited, result.StorageID)
		return nil
	}))
	if start := len(bodies) - len(visited); start == 0 || start > 70 || !slices.Equal(visited, getHashes(bodies[start:])) {
		t.Fatalf("the resumed scan visited %d bodies, expected the files from that of body 70 in disk order", len(visited))
	}
}

func TestStatsDivideBodyBytesBySizeClass(t *testing.T) {
	t.Parallel()
	options := makeOptions(vfs.NewMem())
	bodies := []Body{makeBody(1, 100), makeBody(2, 8<<10), makeBody(3, 8<<10+1), makeBody(4, 1<<20+1), makeBody(5, 1<<20+2)}
	store := openStore(t, options)
	require.NoError(t, store.Put(append(bodies, bodies[0])))
	_, err := store.Delete([]body.StorageID{bodies[4].StorageID})
	require.NoError(t, err)
	expected := [len(SizeClasses)]int64{0: 100 + 8<<10, 1: 8<<10 + 1, 5: 1<<20 + 1}
	require.Equal(t, expected, store.Stats().BodyBytesByClass)
	closeStore(t, store)
	store = openStore(t, options)
	defer closeStore(t, store)
	require.Equal(t, expected, store.Stats().BodyBytesByClass)
}
