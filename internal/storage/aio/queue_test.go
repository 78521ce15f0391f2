package aio

import (
	"bytes"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/corvane/certkv/internal/platform/eventloop/eventlooptest"
)

const blockSize = 4096

func TestEachReadGetsItsOwnBytesAndCount(t *testing.T) {
	const blockCount = 4 * maxOperationCount
	var content []byte
	for index := range blockCount {
		content = append(content, bytes.Repeat([]byte{byte(index)}, blockSize)...)
	}
	content = content[:len(content)-1]
	path := filepath.Join(t.TempDir(), "blocks")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_DIRECT, 0)
	if err != nil {
		t.Skipf("the test needs O_DIRECT: %v", err)
	}
	defer file.Close()
	require.NoError(t, file.Sync())
	memory, err := unix.Mmap(-1, 0, blockCount*blockSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	require.NoError(t, err)
	queue, err := NewQueue(eventlooptest.StartLoop(t))
	require.NoError(t, err)

	var reads sync.WaitGroup
	for offset := 0; offset < len(content); offset += blockSize {
		reads.Add(1)
		require.True(t, queue.StartRead(file.Fd(), memory[offset:][:blockSize], int64(offset), func(count int) {
			defer reads.Done()
			// The shared disk's queue may be full.
			if expected := content[offset:min(offset+blockSize, len(content))]; count != -int(unix.EAGAIN) {
				assert.True(t, count == len(expected) && bytes.Equal(expected, memory[offset:][:count]), "offset=%d count=%d", offset, count)
			}
		}))
	}
	reads.Wait()
	require.False(t, bytes.Equal(make([]byte, len(memory)), memory), "no read succeeded")
	result := make(chan int, 1)
	require.True(t, queue.StartRead(^uintptr(0), memory, 0, func(count int) { result <- count }))
	require.Equal(t, -int(unix.EBADF), <-result)
	queue.Close()
	require.False(t, queue.StartRead(file.Fd(), memory, 0, nil), "closed queue")
}

func TestSyncDataReportsItsResult(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "records"))
	require.NoError(t, err)
	defer file.Close()
	syncer, err := NewSyncer()
	require.NoError(t, err)
	requireSync := func(descriptor uintptr, isExpected bool) {
		isStarted, err := syncer.TrySyncData(descriptor)
		require.Equal(t, isExpected, isStarted)
		require.True(t, !isStarted || err == nil, "error=%v", err)
		require.Empty(t, syncer.context.takeCompletions(make([]completion, 1)), "an earlier call returned before its completion")
	}
	for range 2 * maxOperationCount {
		_, err = file.WriteString("record")
		require.NoError(t, err)
		requireSync(file.Fd(), true)
	}
	requireSync(^uintptr(0), false)
	requireSync(file.Fd(), true)
	syncer.Close()
	requireSync(file.Fd(), false)
}
