package segment

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestBodyInThePageCacheIsReadFromThereAfterItsReadIsForgotten(t *testing.T) {
	store := openStore(t, Options{Directory: t.TempDir()})
	defer closeStore(t, store)
	bodies := makeBodies(0, 3, directReadBytes)
	require.NoError(t, store.Put(bodies))
	stored, err := store.findCopy(bodies[1].Hash)
	require.NoError(t, err)
	file, err := store.openForRead(formatSegmentName(stored.fileID), false)
	require.NoError(t, err)
	defer file.Close()
	var status unix.Cachestat_t
	if err := unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{Off: uint64(stored.offset), Len: 1}, &status, 0); err != nil || status.Cache > 0 {
		t.Skipf("the test needs cachestat and direct writes: error %v, %d cached pages", err, status.Cache)
	}
	require.False(t, store.prefersPageCache(stored), "first read")
	_, err = store.Read(stored.hash)
	require.NoError(t, err)
	store.recentReads = recentReads{}
	require.True(t, store.prefersPageCache(stored))
}
