package socket

import (
	"errors"
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// With one processor and a transfer that never waits, only the transfer's yields give the other goroutine
// many turns. The runtime's own preemption gives one in 10 ms.
func TestLongTransferYields(t *testing.T) {
	const pieceCount = 100
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for _, writeBytes := range []int{minCountedBytes, pieceCount * pieceBytes} {
		descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK, 0)
		require.NoError(t, err)
		var turnCount atomic.Int64
		var isDone atomic.Bool
		go func() {
			for ; !isDone.Load(); runtime.Gosched() {
				turnCount.Add(1)
			}
		}()
		discarded := make([]byte, pieceBytes)
		drainUntilDone := func(attempt func(uintptr) bool) error {
			for !attempt(uintptr(descriptors[0])) {
				if _, err := unix.Read(descriptors[1], discarded); err != nil {
					return err
				}
			}
			return nil
		}
		var output stream
		data := make([]byte, writeBytes)
		for range pieceCount * pieceBytes / writeBytes {
			count, err := output.writeAll(data, drainUntilDone)
			require.NoError(t, err)
			require.Equal(t, writeBytes, count)
		}
		isDone.Store(true)
		require.Greater(t, turnCount.Load(), int64(pieceCount/4), "writes of %d bytes", writeBytes)
		require.NoError(t, errors.Join(unix.Close(descriptors[0]), unix.Close(descriptors[1])))
	}
}
