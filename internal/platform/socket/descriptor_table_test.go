package socket

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func getDescriptorTableSize(t *testing.T) (size int) {
	t.Helper()
	status, err := os.ReadFile("/proc/self/status")
	require.NoError(t, err)
	_, field, _ := strings.Cut(string(status), "FDSize:")
	_, err = fmt.Sscan(field, &size)
	require.NoError(t, err)
	return size
}

func TestDescriptorTableGrowsUpToTheResourceLimit(t *testing.T) {
	var original unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &original))
	t.Cleanup(func() { require.NoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &original)) })
	lowered := unix.Rlimit{Cur: min(original.Cur, 4096), Max: original.Max}
	require.NoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &lowered))

	GrowDescriptorTable(2 * int(lowered.Cur))

	require.GreaterOrEqual(t, getDescriptorTableSize(t), int(lowered.Cur))
	_, err := unix.FcntlInt(uintptr(lowered.Cur-1), unix.F_GETFD, 0)
	require.ErrorIs(t, err, unix.EBADF, "the duplicate must be closed")
}
