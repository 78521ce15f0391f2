package segment

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/platform/fileutil"
)

// openStoreWithCachedBody returns a store that holds value between two other bodies, and has read it twice.
func openStoreWithCachedBody(t *testing.T, size int) (store *Store, value Body) {
	t.Helper()
	store = openStore(t, Options{Directory: t.TempDir(), LargeBodyBytes: 2 * minFilteredBytes})
	t.Cleanup(func() { closeStore(t, store) })
	bodies := makeBodies(0, 3, size)
	require.NoError(t, store.Put(bodies))
	value = bodies[1]
	stored, err := store.findCopy(value.Hash)
	require.NoError(t, err)
	file, err := store.acquireCopyFile(stored, useCache)
	require.NoError(t, err)
	defer file.release()
	var status unix.Cachestat_t
	if err := unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{}, &status, 0); err != nil || status.Cache > 0 {
		t.Skipf("the test needs cachestat and direct writes: error %v, %d cached pages", err, status.Cache)
	}
	for readCount := range 2 {
		start, end := stored.getExtent()
		require.False(t, isInPageCache(file.File, start, end), "after %d reads", readCount)
		_, err = store.Read(value.Hash)
		require.NoError(t, err)
	}
	return store, value
}

func TestRangeEntersThePageCacheAtItsSecondReadUnlessSuspended(t *testing.T) {
	store, value := openStoreWithCachedBody(t, 3*body.ChunkSize)
	stored, err := store.findCopy(value.Hash)
	require.NoError(t, err)
	file, err := store.acquireCopyFile(stored, useCache)
	require.NoError(t, err)
	defer file.release()
	isCachedAfterRead := func() bool {
		fileutil.DropCachedPages(file.File)
		chunks, err := store.ReadChunks(value.Hash, body.Range{End: body.ChunkSize}, false)
		require.NoError(t, err)
		require.Equal(t, value.Data[:body.ChunkSize], chunks.Data)
		return isInPageCache(file.File, 0, body.ChunkSize)
	}
	require.False(t, isCachedAfterRead())
	require.True(t, isCachedAfterRead())
	store.SuspendCached()
	require.False(t, isCachedAfterRead())
}

func TestReadsDoNotUpdateTheAccessTime(t *testing.T) {
	store, value := openStoreWithCachedBody(t, minFilteredBytes)
	stored, err := store.findCopy(value.Hash)
	require.NoError(t, err)
	path, accessTime := store.getPath(formatSegmentName(stored.fileID)), time.Unix(1e9, 0)
	require.NoError(t, os.Chtimes(path, accessTime, time.Time{}))
	data, err := store.Read(value.Hash)
	require.NoError(t, err)
	require.Equal(t, value.Data, data)
	var status unix.Stat_t
	require.NoError(t, unix.Stat(path, &status))
	require.EqualValues(t, accessTime.Unix(), status.Atim.Sec)
}

func TestStartReadWithoutAReaderReturnsOnlyAnIntactCopyFromThePageCache(t *testing.T) {
	store, value := openStoreWithCachedBody(t, minFilteredBytes+1)
	require.Equal(t, value.Data, readWithoutBlocking(store, value.Hash))
	require.Nil(t, readWithoutBlocking(store, makeBodies(3, 1, 1)[0].Hash), "absent body")
	stored, err := store.findCopy(value.Hash)
	require.NoError(t, err)

	store.files.evictFile(stored.fileID)
	require.Nil(t, readWithoutBlocking(store, value.Hash), "closed file")
	file, err := store.acquireCopyFile(stored, useCache)
	require.NoError(t, err)
	defer file.release()
	fileutil.DropCachedPages(file.File)
	require.Nil(t, readWithoutBlocking(store, value.Hash), "evicted pages")

	path := store.getPath(formatSegmentName(stored.fileID))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	content[stored.getDataOffset()] ^= 1
	require.NoError(t, os.WriteFile(path, content, 0o600))
	require.Nil(t, readWithoutBlocking(store, value.Hash), "damaged copy")
}

func TestDuplicateLeavesThePageCacheLikeANewBody(t *testing.T) {
	t.Parallel()
	for _, size := range []int{directRecordBytes / 2, directRecordBytes, minFilteredBytes - 1, 2 * minFilteredBytes} {
		store := openStore(t, Options{Directory: t.TempDir()})
		t.Cleanup(func() { closeStore(t, store) })
		value := makeBody(1, size)
		var isCached [2]bool
		for index := range isCached {
			require.NoError(t, store.Put([]Body{value}))
			stored, err := store.findCopy(value.Hash)
			require.NoError(t, err)
			file, err := store.acquireCopyFile(stored, useCache)
			require.NoError(t, err)
			start, _ := stored.getExtent()
			isCached[index] = isInPageCache(file.File, start, start+1)
			file.release()
		}
		require.Equal(t, isCached[0], isCached[1], "size=%d", size)
	}
}

// readWithoutBlocking requires an AsyncReader that finishes at once, or none.
func readWithoutBlocking(store *Store, hash body.Hash) (result []byte) {
	store.StartRead(hash, func(data, _ []byte) { result = data })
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

func TestStartReadLeavesFailuresAndAdmissionsToRead(t *testing.T) {
	t.Parallel()
	reader, value := &immediateReader{}, makeBody(1, 2*directRecordBytes)
	store := openStore(t, Options{Directory: t.TempDir(), AsyncReader: reader})
	defer closeStore(t, store)
	if !store.directIO {
		t.Skip("the test needs direct I/O")
	}
	require.NoError(t, store.Put([]Body{value}))
	_, err := store.Verify(value.Hash) // opens the segment, and caches no page
	require.NoError(t, err)
	require.Nil(t, readWithoutBlocking(store, value.Hash), "admitted to the page cache")

	store.admission.debtBytes.Store(2 * maxAdmissionDebt)
	for name, change := range map[string]func([]byte) int{
		"error": func([]byte) int { return -int(unix.EIO) },
		"short": func([]byte) int { return blockSize },
		"damaged": func(read []byte) int {
			read[blockSize] ^= 1
			return len(read)
		},
	} {
		reader.change = change
		require.Nil(t, readWithoutBlocking(store, value.Hash), name)
	}
	reader.change = func(read []byte) int { return len(read) }
	require.Equal(t, value.Data, readWithoutBlocking(store, value.Hash))
}
