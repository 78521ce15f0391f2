package segment

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestFileThatIsRemovedWhileItOpensIsNotCached(t *testing.T) {
	t.Parallel()
	var cache fileCache
	cache.initialize(1)
	const fileID = 1
	for _, isRemoved := range []bool{true, false} {
		shared, err := cache.acquireFile(fileID, func() (*sharedFile, error) {
			if isRemoved {
				cache.evictFile(fileID)
			}
			return newSharedFile(vfs.NewMemFile(nil)), nil
		})
		require.NoError(t, err)
		shared.release()
		require.Equal(t, isRemoved, cache.tryAcquireFile(fileID) == nil)
	}
}
