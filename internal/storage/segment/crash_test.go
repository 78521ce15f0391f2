package segment

import (
	"maps"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/corvane/certkv/internal/cluster/body"
)

// workload uses every kind of write, and tracks the bodies that must be durable at each moment.
type workload struct {
	acknowledged map[body.StorageID]Body
}

func (w *workload) listAcknowledged() []Body { return slices.Collect(maps.Values(w.acknowledged)) }

// runSteps passes the result of each step to handleError, and continues.
func (w *workload) runSteps(store *Store, handleError func(error)) {
	w.acknowledged = make(map[body.StorageID]Body)
	putBodies := func(bodies []Body) {
		err := store.Put(bodies)
		if err == nil {
			for _, value := range bodies {
				w.acknowledged[value.StorageID] = value
			}
		}
		handleError(err)
	}
	deleteAndCompact := func(bodies []Body) {
		for _, value := range bodies {
			delete(w.acknowledged, value.StorageID)
		}
		_, err := store.Delete(getHashes(bodies))
		handleError(err)
		handleError(store.Compact(nil))
	}
	small, large := makeBodies(0, 30, 2500), makeBodies(100, 2, testLargeBodyBytes)
	for batch := range slices.Chunk(small, 7) {
		putBodies(batch)
	}
	putBodies(large)
	_, deleted := splitBodies(small, 4)
	deleteAndCompact(append(deleted, large[0]))
	putBodies([]Body{deleted[0], large[0], small[0], makeBody(200, 0)})
	putBodies(makeBodies(300, 5, 3000))
	deleteAndCompact(makeBodies(300, 4, 3000))
	putBodies(makeBodies(400, 1, 100))
}

func isMutation(operation errorfs.Op) bool {
	return operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && operation.Kind != errorfs.OpFileClose
}

func isSync(operation errorfs.Op) bool {
	return operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData
}

// requireRecovery opens filesystem and checks that whatever the store then reports is durable.
func requireRecovery(t *testing.T, filesystem *vfs.MemFS, expected []Body) {
	t.Helper()
	store := openStore(t, makeOptions(filesystem))
	defer closeStore(t, store)
	requireBodies(t, store, expected)
	requireConsistent(t, store)
	requireNoError(t, store.Put(makeBodies(999, 1, 10)))
	again := openStore(t, makeOptions(cloneAfterPowerLoss(filesystem, 0, 0)))
	defer closeStore(t, again)
	if before, after := store.List(body.Prefix{}), again.List(body.Prefix{}); !slices.Equal(before, after) {
		t.Fatalf("%d bodies were recovered, and %d after a second power loss", len(before), len(after))
	}
}

func TestPowerLossAtEveryOperation(t *testing.T) {
	t.Parallel()
	memory := vfs.NewCrashableMem()
	var load workload
	var operationCount uint64
	store := openStore(t, makeOptions(errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isMutation(operation) {
			operationCount++
			for _, keptPercent := range []int{0, 30, 70, 100} {
				requireRecovery(t, cloneAfterPowerLoss(memory, keptPercent, operationCount), load.listAcknowledged())
			}
		}
		return nil
	}))))
	load.runSteps(store, func(err error) { requireNoError(t, err) })
	closeStore(t, store)
	if operationCount < 50 {
		t.Fatalf("the workload had %d operations, expected at least 50", operationCount)
	}
}

// runWithFault runs the workload once for each operation that isEligible, with a fault from that
// operation on. It passes verify the errors of the steps.
func runWithFault(t *testing.T, isEligible func(errorfs.Op) bool, cause error, faultCount int, verify func(*Store, *vfs.MemFS, *workload, []error)) {
	for firstFault := 0; ; firstFault++ {
		memory := vfs.NewCrashableMem()
		operationIndex, isArmed := -1, false
		store := openStore(t, makeOptions(partialWriteFS{errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if !isArmed || !isEligible(operation) {
				return nil
			}
			if operationIndex++; operationIndex >= firstFault && operationIndex < firstFault+faultCount {
				return cause
			}
			return nil
		})), memory}))
		var load workload
		var stepErrors []error
		isArmed = true
		load.runSteps(store, func(err error) {
			if err != nil {
				stepErrors = append(stepErrors, err)
			}
		})
		isArmed = false
		if operationIndex < firstFault {
			closeStore(t, store)
			return
		}
		t.Logf("fault at operation %d", firstFault)
		requireBodies(t, store, load.listAcknowledged())
		requireRecovery(t, cloneAfterPowerLoss(memory, 50, uint64(firstFault)), load.listAcknowledged())
		verify(store, memory, &load, stepErrors)
	}
}

// partialWriteFS writes half of the data of each failed write, as a filling disk does.
type partialWriteFS struct {
	vfs.FS
	memory *vfs.MemFS
}

type partialWriteFile struct {
	vfs.File
	memory *vfs.MemFS
	path   string
}

func (p partialWriteFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := p.FS.Create(path, category)
	return partialWriteFile{file, p.memory, path}, err
}

func (p partialWriteFile) WriteAt(data []byte, offset int64) (int, error) {
	count, err := p.File.WriteAt(data, offset)
	if err != nil {
		if file, openErr := p.memory.OpenReadWrite(p.path, writeCategory); openErr == nil {
			count, _ = file.WriteAt(data[:len(data)/2], offset)
			_ = file.Close()
		}
	}
	return count, err
}

func TestNoSpaceAtEveryOperation(t *testing.T) {
	t.Parallel()
	needsSpace := func(operation errorfs.Op) bool {
		return isMutation(operation) && !isSync(operation) && operation.Kind != errorfs.OpRemove
	}
	for _, faultCount := range []int{1, 1000} {
		runWithFault(t, needsSpace, syscall.ENOSPC, faultCount, func(store *Store, memory *vfs.MemFS, load *workload, stepErrors []error) {
			for _, err := range stepErrors {
				requireErrorIs(t, err, ErrFull)
			}
			requireConsistent(t, store)
			load.runSteps(store, func(err error) { requireNoError(t, err) })
			closeStore(t, store)
			requireRecovery(t, memory, load.listAcknowledged())
		})
	}
}

func TestFailedSyncTakesDiskOutOfService(t *testing.T) {
	t.Parallel()
	runWithFault(t, isSync, syscall.EIO, 1, func(store *Store, memory *vfs.MemFS, load *workload, stepErrors []error) {
		stepErrors = append(stepErrors, store.Stats().Failure, store.Put(load.listAcknowledged()), store.Compact(nil))
		for _, err := range stepErrors {
			requireErrorIs(t, err, ErrFailed)
		}
		closeStore(t, store)
		// The new process sees the unsynced data, and must make it durable before it reports it.
		requireRecovery(t, memory, load.listAcknowledged())
	})
}

func TestTransientErrorAtEveryOperation(t *testing.T) {
	t.Parallel()
	isAny := func(operation errorfs.Op) bool { return operation.Kind != errorfs.OpFileClose }
	runWithFault(t, isAny, syscall.ENOMEM, 1, func(store *Store, memory *vfs.MemFS, load *workload, _ []error) {
		if corruptCount := store.Stats().CorruptCount; corruptCount != 0 {
			t.Errorf("CorruptCount is %d, expected 0", corruptCount)
		}
		closeStore(t, store)
		requireRecovery(t, memory, load.listAcknowledged())
	})
}

func TestPowerLossDuringRecovery(t *testing.T) {
	t.Parallel()
	original := vfs.NewCrashableMem()
	store := openStore(t, makeOptions(original))
	var load workload
	load.runSteps(store, func(err error) { requireNoError(t, err) })
	memory := cloneAfterPowerLoss(original, 0, 0)
	closeStore(t, store)
	closeStore(t, openStore(t, makeOptions(errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		for seed := uint64(0); seed < 4 && isMutation(operation); seed++ {
			requireRecovery(t, cloneAfterPowerLoss(memory, 50, seed), load.listAcknowledged())
		}
		return nil
	})))))
}

func TestFullStoreReadsDeletesAndCompacts(t *testing.T) {
	t.Parallel()
	options := makeOptions(vfs.NewMem())
	options.CapacityBytes = 1 << 20
	store := openStore(t, options)
	defer closeStore(t, store)
	var bodies []Body
	for {
		value := makeBody(len(bodies), 3000)
		if err := store.Put([]Body{value}); err != nil {
			requireErrorIs(t, err, ErrFull)
			break
		}
		bodies = append(bodies, value)
	}
	if stats := store.Stats(); stats.DiskBytes > options.CapacityBytes || stats.BodyBytes < options.CapacityBytes*3/4 {
		t.Fatalf("stats are %+v, expected a nearly full store", stats)
	}
	requireErrorIs(t, store.Put(makeBodies(-1, 1, testLargeBodyBytes)), ErrFull)
	requireErrorIs(t, store.Put(bodies[:1]), ErrFull) // A success would reveal the duplicate.
	deleted, live := splitBodies(bodies, 4)
	deleteBodies(t, store, deleted)
	requireNoError(t, store.Compact(nil))
	requireNoError(t, store.Put(deleted[:len(deleted)/2]))
	requireBodies(t, store, live)
}

func TestPutLeavesFilesystemReserveToCompaction(t *testing.T) {
	t.Parallel()
	memory := vfs.NewMem()
	store := openStore(t, makeOptions(memory))
	bodies := makeBodies(0, 100, 1000)
	requireNoError(t, store.Put(bodies))
	closeStore(t, store)
	memory.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 2 * testSegmentBytes, TotalBytes: 1 << 30})
	store = openStore(t, makeOptions(memory))
	defer closeStore(t, store)
	requireErrorIs(t, store.Put(makeBodies(-1, 1, 10)), ErrFull)
	live, deleted := splitBodies(bodies, 2)
	deleteBodies(t, store, deleted)
	before := store.Stats()
	requireNoError(t, store.Compact(nil))
	if after := store.Stats(); after.FreeBytes != 0 || after.CapacityBytes != 1<<30 || after.DiskBytes >= before.DiskBytes {
		t.Fatalf("stats changed from %+v to %+v, expected less DiskBytes", before, after)
	}
	requireBodies(t, store, live)
}
