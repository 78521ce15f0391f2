package segment

import (
	"io"
	"os"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/corvane/certkv/internal/fileutil"
)

// openStoreWithCachedBody returns a store that holds value between two other bodies, and has read it twice.
func openStoreWithCachedBody(t *testing.T, size int) (store *Store, value Body) {
	t.Helper()
	store = openStore(t, Options{Directory: t.TempDir(), LargeBodyBytes: 2 * MinCachedSize})
	t.Cleanup(func() { closeStore(t, store) })
	bodies := makeBodies(0, 3, size)
	require.NoError(t, store.Put(bodies))
	value = bodies[1]
	stored, err := store.findCopy(value.Hash)
	require.NoError(t, err)
	file, err := store.acquireCopyFile(stored, false)
	require.NoError(t, err)
	defer file.release()
	var status unix.Cachestat_t
	if err := unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{}, &status, 0); err != nil || status.Cache > 0 {
		t.Skipf("the test needs cachestat and direct writes: error %v, %d cached pages", err, status.Cache)
	}
	for readCount := range 2 {
		require.Nil(t, store.OpenCached(value.Hash), "after %d reads", readCount)
		_, err = store.Read(value.Hash)
		require.NoError(t, err)
	}
	return store, value
}

func TestCachedCopyIsAvailableAfterTheSecondReadAndOutlivesDeletion(t *testing.T) {
	for name, size := range map[string]int{"segment": MinCachedSize + 1, "own file": 2*MinCachedSize + 1} {
		t.Run(name, func(t *testing.T) {
			store, value := openStoreWithCachedBody(t, size)
			cached := store.OpenCached(value.Hash)
			require.NotNil(t, cached)
			defer cached.Close()
			deleteBodies(t, store, []Body{value})
			require.Nil(t, store.OpenCached(value.Hash))
			require.NoError(t, iotest.TestReader(cached, value.Data))
		})
	}
}

func TestShortCachedReadSuspendsOpenCached(t *testing.T) {
	store, value := openStoreWithCachedBody(t, 2*MinCachedSize+100)
	stored, err := store.findCopy(value.Hash)
	require.NoError(t, err)
	require.NoError(t, os.Truncate(store.getPath(formatLargeName(stored)), int64(stored.size)-1)) // keeps every page
	cached := store.OpenCached(value.Hash)
	require.NotNil(t, cached)
	defer cached.Close()
	_, err = io.ReadAll(cached)
	require.ErrorContains(t, err, "cached bytes at offset")
	require.Nil(t, store.OpenCached(value.Hash))

	store.cachedResumeTime.Add(-int64(cachedSuspension))
	resumed := store.OpenCached(value.Hash)
	require.NotNil(t, resumed)
	resumed.Close()
}

func TestCachedCopyIsReadFromTheDiskAfterEviction(t *testing.T) {
	store, value := openStoreWithCachedBody(t, 2*maxUnscheduledReadBytes+1)
	cached := store.OpenCached(value.Hash)
	require.NotNil(t, cached)
	defer cached.Close()
	fileutil.DropCachedPages(cached.file.File)
	require.NoError(t, iotest.TestReader(cached, value.Data))
}

func TestReadsDoNotUpdateTheAccessTime(t *testing.T) {
	store, value := openStoreWithCachedBody(t, MinCachedSize)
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

func TestReadCachedReturnsOnlyAnIntactCopyFromThePageCache(t *testing.T) {
	store, value := openStoreWithCachedBody(t, MinCachedSize+1)
	require.Equal(t, value.Data, store.ReadCached(value.Hash))
	require.Nil(t, store.ReadCached(makeBodies(3, 1, 1)[0].Hash), "absent body")
	stored, err := store.findCopy(value.Hash)
	require.NoError(t, err)

	store.files.evictSegment(stored.fileID)
	require.Nil(t, store.ReadCached(value.Hash), "closed file")
	cached := store.OpenCached(value.Hash)
	require.NotNil(t, cached)
	defer cached.Close()
	fileutil.DropCachedPages(cached.file.File)
	require.Nil(t, store.ReadCached(value.Hash), "evicted pages")

	path := store.getPath(formatSegmentName(stored.fileID))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	content[cached.offset] ^= 1
	require.NoError(t, os.WriteFile(path, content, 0o600))
	require.Nil(t, store.ReadCached(value.Hash), "damaged copy")
}
