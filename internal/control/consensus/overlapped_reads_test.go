package consensus

import (
	"bytes"
	"crypto/rand"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestOverlappingReadEqualsAPlainOneWhateverIsCached(t *testing.T) {
	const pageBytes = checksumPageBytes
	contents, path := make([]byte, 8*pageBytes+100), filepath.Join(t.TempDir(), "1"+tableSuffix)
	_, _ = rand.Read(contents) // It never fails.
	require.NoError(t, os.WriteFile(path, contents, 0o600))
	fs := &overlappingFS{FS: vfs.Default}
	table, err := fs.Open(path, vfs.RandomReadsOption)
	require.NoError(t, err)
	defer table.Close()
	require.NoError(t, table.Sync())

	for _, firstUncachedPage := range []int64{9, 3, 0} {
		for _, offset := range []int64{0, 1, 2*pageBytes + 7, 7 * pageBytes, int64(len(contents))} {
			_, err := table.ReadAt(make([]byte, len(contents)), 0)
			require.NoError(t, err)
			require.NoError(t, unix.Fadvise(int(table.Fd()), firstUncachedPage*pageBytes, 0, unix.FADV_DONTNEED))
			expected, actual, previousCount := make([]byte, 2*pageBytes), make([]byte, 2*pageBytes), fs.diskReadCount.Load()
			expectedCount, expectedErr := bytes.NewReader(contents).ReadAt(expected, offset)
			count, err := table.ReadAt(actual, offset)
			require.Equal(t, expected[:expectedCount], actual[:count], "first_uncached_page=%d offset=%d", firstUncachedPage, offset)
			require.Equal(t, expectedErr, err)
			if firstUncachedPage == 9 && expectedErr != io.EOF {
				require.Equal(t, previousCount, fs.diskReadCount.Load(), "a cached read counts as one of the disk")
			}
		}
	}
}
