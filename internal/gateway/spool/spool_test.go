package spool

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/platform/fairshare"
)

var content = bytes.Repeat([]byte("0123456"), 30_000)

// fillSpool adds content, and waits for delay after the first chunk.
func fillSpool(t *testing.T, directory *Directory, memory *fairshare.Pool, delay time.Duration) (spool *Spool, err error) {
	t.Helper()
	lease, _ := memory.TryAcquire(1, int64(len(content)))
	spool = directory.NewSpool(1, len(content), lease)
	t.Cleanup(func() {
		spool.Close()
		require.Zero(t, directory.space.GetUsed())
	})
	for chunk := range slices.Chunk(content, body.ChunkSize) {
		err = spool.AddChunk(bytes.Clone(chunk))
		time.Sleep(delay)
		synctest.Wait()
		delay = 0
	}
	return spool, err
}

func TestBodyIsInMemoryOnlyWhileItIsFast(t *testing.T) {
	const ample = 1 << 20
	for name, testCase := range map[string]struct {
		memoryBytes, diskBytes int64
		subdirectory           string
		delay                  time.Duration
		expected               string
	}{
		"fast":                    {ample, ample, "", SpillDelay - 1, "memory"},
		"slow":                    {ample, ample, "", SpillDelay, "file"},
		"no memory":               {1, ample, "", 0, "file"},
		"no disk space":           {ample, 1, "", RetryDelay, "memory"},
		"no directory":            {ample, ample, "missing", RetryDelay, "memory"},
		"slow without disk space": {ample, 1, "", SpillDelay + RetryDelay, "error"},
		"neither":                 {1, 1, "", 0, "error"},
	} {
		synctest.Test(t, func(t *testing.T) {
			path, memory := t.TempDir(), fairshare.NewPool(testCase.memoryBytes)
			spool, addErr := fillSpool(t, newDirectory(filepath.Join(path, testCase.subdirectory), testCase.diskBytes), memory, testCase.delay)
			require.Equal(t, testCase.expected == "memory", memory.GetUsed() > 0, name)
			chunks, _ := spool.TakeChunks()
			var readErr error
			if chunks == nil {
				readErr = spool.ReadChunks(func(chunk []byte) error {
					chunks = append(chunks, chunk)
					return nil
				})
			}
			require.Equal(t, addErr, readErr, name)
			require.Equal(t, testCase.expected == "error", readErr != nil, name)
			require.True(t, readErr != nil || bytes.Equal(content, bytes.Join(chunks, nil)), name)
			entries, err := os.ReadDir(path)
			require.NoError(t, err)
			require.Empty(t, entries, name)
		})
	}
}

func TestDamagedFileIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		spool, err := fillSpool(t, newDirectory(t.TempDir(), 1<<20), fairshare.NewPool(1), 0)
		require.NoError(t, err)
		_, err = spool.file.WriteAt([]byte("x"), body.ChunkSize)
		require.NoError(t, err)
		err = spool.ReadChunks(func(chunk []byte) error {
			require.Equal(t, content[:body.ChunkSize], chunk)
			return nil
		})
		require.ErrorContains(t, err, "checksum")
	})
}
