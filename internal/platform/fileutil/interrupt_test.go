package fileutil

import (
	"context"
	"io"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/corvane/certkv/internal/platform/interrupt"
)

// interruptedPipe ends directly after a signal, as the output of a producer in the same process group does.
type interruptedPipe struct{}

func (interruptedPipe) Read([]byte) (int, error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := unix.Tgkill(unix.Getpid(), unix.Gettid(), unix.SIGINT); err != nil {
		return 0, err
	}
	return 0, io.EOF
}

func TestEndOfAnInterruptedPipeIsAnError(t *testing.T) {
	for range 50 {
		ctx := interrupt.NewContext(t.Context())
		_, err := io.ReadAll(NewCancelableReader(ctx, interruptedPipe{}))
		require.ErrorIs(t, err, context.Canceled)
		<-ctx.Done()
	}
}
