package segment

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/corvane/certkv/internal/cluster/body"
)

func openDirectStore(t *testing.T, reader AsyncReader) *Store {
	t.Helper()
	store := openStore(t, Options{Directory: t.TempDir(), AsyncReader: reader})
	t.Cleanup(func() { closeStore(t, store) })
	var status unix.Statfs_t
	require.NoError(t, unix.Statfs(store.options.Directory, &status))
	if !store.directIO || status.Type != unix.EXT4_SUPER_MAGIC && status.Type != unix.XFS_SUPER_MAGIC {
		t.Skip("the test needs direct I/O on ext4 or XFS")
	}
	return store
}

// countDiskReads returns the number of blocks that the disk supplies to the calling thread during run.
func countDiskReads(t *testing.T, run func()) int64 {
	t.Helper()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var before, after unix.Rusage
	require.NoError(t, unix.Getrusage(unix.RUSAGE_THREAD, &before))
	run()
	require.NoError(t, unix.Getrusage(unix.RUSAGE_THREAD, &after))
	return after.Inblock - before.Inblock
}

// Tenants share a copy, so the cost of a get must not depend on earlier gets or duplicate puts.
func TestEveryReadReachesTheDisk(t *testing.T) {
	t.Parallel()
	for _, size := range []int{100, 4 << 10, 20 << 10, 256 << 10, 2 << 20} {
		store := openDirectStore(t, &immediateReader{func(read []byte) int { return len(read) }})
		value, selected := makeBody(1, size), body.Range{End: min(size, body.ChunkSize)}
		require.NoError(t, store.Put([]Body{value}))
		if countDiskReads(t, func() { require.NoError(t, store.Scrub(0, func(ScrubResult) error { return nil })) }) == 0 {
			t.Skip("the test needs a block device with I/O accounting")
		}
		reads := map[string]func(){
			"Read": func() {
				data, err := store.Read(value.StorageID)
				require.NoError(t, err)
				require.Equal(t, value.Data, data)
			},
			"ReadChunks": func() {
				chunks, err := store.ReadChunks(value.StorageID, selected, false)
				require.NoError(t, err)
				require.Equal(t, value.Data[:selected.End], chunks.Data)
			},
		}
		stored, err := store.findCopy(value.StorageID)
		require.NoError(t, err)
		if stored.isLarge() {
			reads["readTree"] = func() { require.NotNil(t, store.readTree(stored, forGet)) }
		} else {
			reads["StartRead"] = func() { require.Equal(t, value.Data, readWithoutBlocking(store, value.StorageID)) }
		}
		for round := range 4 {
			for name, read := range reads {
				require.Positive(t, countDiskReads(t, read), "%s with size=%d in round %d", name, size, round)
			}
		}
		require.NoError(t, store.Put([]Body{value}))
		require.Positive(t, countDiskReads(t, reads["Read"]), "size=%d after a duplicate", size)
	}
}

func TestFileWithAnUnknownExtentMapIsNotReadFromTheLoop(t *testing.T) {
	descriptor, err := unix.MemfdCreate("body", unix.MFD_CLOEXEC)
	require.NoError(t, err)
	file, err := vfs.Default.Open(fmt.Sprint("/proc/self/fd/", descriptor))
	require.NoError(t, errors.Join(err, unix.Close(descriptor)))
	defer file.Close()
	require.False(t, prepareAsyncReads(file))
}

func TestReadsDoNotUpdateTheAccessTime(t *testing.T) {
	store, value := openDirectStore(t, nil), makeBody(1, 100)
	require.NoError(t, store.Put([]Body{value}))
	stored, err := store.findCopy(value.StorageID)
	require.NoError(t, err)
	path, accessTime := store.getPath(formatSegmentName(stored.fileID)), time.Unix(1e9, 0)
	require.NoError(t, os.Chtimes(path, accessTime, time.Time{}))
	data, err := store.Read(value.StorageID)
	require.NoError(t, err)
	require.Equal(t, value.Data, data)
	var status unix.Stat_t
	require.NoError(t, unix.Stat(path, &status))
	require.EqualValues(t, accessTime.Unix(), status.Atim.Sec)
}

// readWithoutBlocking requires an AsyncReader that finishes at once, or none.
func readWithoutBlocking(store *Store, id body.StorageID) (result []byte) {
	store.StartRead(id, func(data, _ []byte) { result = data })
	return result
}

// immediateReader passes each read's bytes to change, which returns their count.
type immediateReader struct{ change func(read []byte) int }

func (r *immediateReader) StartRead(descriptor uintptr, destination []byte, offset int64, done func(int)) bool {
	count, err := unix.Pread(int(descriptor), destination, offset)
	if err == nil {
		done(r.change(destination[:count]))
	}
	return err == nil
}

func (*immediateReader) StartTogether(startReads func()) { startReads() }

func TestStartReadLeavesFailuresToRead(t *testing.T) {
	t.Parallel()
	reader, value := &immediateReader{}, makeBody(1, 2*directRecordBytes)
	store := openDirectStore(t, reader)
	require.Nil(t, readWithoutBlocking(store, value.StorageID), "absent body")
	require.NoError(t, store.Put([]Body{value}))
	require.Nil(t, readWithoutBlocking(store, value.StorageID), "closed file")
	_, err := store.Verify(value.StorageID) // opens the segment
	require.NoError(t, err)
	for name, change := range map[string]func([]byte) int{
		"error": func([]byte) int { return -int(unix.EIO) },
		"short": func([]byte) int { return blockSize },
		"damaged": func(read []byte) int {
			read[blockSize] ^= 1
			return len(read)
		},
	} {
		reader.change = change
		require.Nil(t, readWithoutBlocking(store, value.StorageID), name)
	}
	reader.change = func(read []byte) int { return len(read) }
	require.Equal(t, value.Data, readWithoutBlocking(store, value.StorageID))
}

func readBatch(store *Store, bodies []Body, shouldContinue func() bool) (found map[body.StorageID][]byte, readCount int) {
	found = map[body.StorageID][]byte{}
	readCount = store.ReadBatch(getHashes(bodies), shouldContinue, func(id body.StorageID, data []byte) { found[id] = slices.Clone(data) })
	return found, readCount
}

func TestReadBatchJoinsNeighborsAndOmitsWhatItCannotSupply(t *testing.T) {
	t.Parallel()
	store := openDirectStore(t, &immediateReader{func(read []byte) int { return len(read) }})
	first, second, oversized, absent := makeBodies(0, 50, 300), makeBodies(50, 50, 300), makeBody(100, MaxBatchedBodyBytes+1), makeBody(101, 300)
	require.NoError(t, store.Put(slices.Concat(first, []Body{oversized}, second)))
	corruptBody(t, store, first[7])
	requested := slices.Concat(second, []Body{oversized, absent}, first)
	slices.Reverse(requested)
	found, readCount := readBatch(store, requested, func() bool { return true })
	require.Equal(t, 2, readCount)
	require.Len(t, found, 99)
	for _, value := range slices.Concat(first[:7], first[8:], second) {
		require.Equal(t, value.Data, found[value.StorageID])
	}
	_, err := store.ReadForRepair(first[7].StorageID)
	require.ErrorIs(t, err, body.ErrCorrupt)
}

func TestReadBatchRepeatsARefusedReadAsAWhole(t *testing.T) {
	t.Parallel()
	store, bodies := openDirectStore(t, &immediateReader{func([]byte) int { return -int(unix.EAGAIN) }}), makeBodies(0, 50, 300)
	require.NoError(t, store.Put(bodies))
	found, readCount := readBatch(store, bodies, func() bool { return true })
	require.Equal(t, 1, readCount)
	require.Len(t, found, len(bodies))
}

func TestReadBatchStopsBetweenWavesAndOmitsFailedReads(t *testing.T) {
	t.Parallel()
	callCount := 0
	store := openDirectStore(t, &immediateReader{func(read []byte) int {
		if callCount++; callCount == 1 {
			return -int(unix.EIO)
		}
		return len(read)
	}})
	bodies := makeBodies(0, 4*maxWaveLength, 20<<10)
	require.NoError(t, store.Put(bodies))
	distant, _ := splitBodies(bodies, 2)
	found, readCount := readBatch(store, distant, func() bool { return callCount == 0 })
	require.Less(t, readCount, len(distant))
	require.Len(t, found, readCount-1)
}

func TestPositionsFollowTheOrderOfPuts(t *testing.T) {
	t.Parallel()
	store, previous := openDirectStore(t, &immediateReader{}), uint64(0)
	for _, value := range makeBodies(0, 20, 300) {
		getPosition := func() (found uint64) {
			store.FindCopies(1, func(int) *body.StorageID { return &value.StorageID }, func(_ int, position uint64) { found = position })
			return found
		}
		require.Zero(t, getPosition())
		require.NoError(t, store.Put([]Body{value}))
		require.Greater(t, getPosition(), previous)
		previous = getPosition()
	}
}
