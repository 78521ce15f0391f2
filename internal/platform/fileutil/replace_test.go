package fileutil

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFailedReplacementLeavesTheDirectoryUnchanged(t *testing.T) {
	const maxFileBytes = 1 << 20 // The limit also applies to the test binary's own log.
	t.Chdir(t.TempDir())
	require.NoError(t, os.WriteFile("existing", []byte("previous"), 0o600))
	var limit syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_FSIZE, &limit))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: maxFileBytes, Max: limit.Max}))
	defer func() { require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &limit)) }()
	for _, path := range []string{"existing", "new"} {
		require.ErrorIs(t, ReplaceFile(path, make([]byte, maxFileBytes+1)), syscall.EFBIG)
	}
	names, err := filepath.Glob("*")
	require.NoError(t, err)
	require.Equal(t, []string{"existing"}, names)
	content, err := os.ReadFile("existing")
	require.NoError(t, err)
	require.Equal(t, "previous", string(content))
}

func TestReplacementKeepsLinksModesAndDescriptors(t *testing.T) {
	t.Chdir(t.TempDir())
	name := strings.Repeat("n", 255)
	require.NoError(t, os.WriteFile(name, nil, 0o600))
	require.NoError(t, os.Symlink(name, "link"))
	require.NoError(t, ReplaceFile("link", []byte("new")))
	information, err := os.Lstat(name)
	require.NoError(t, err)
	require.EqualValues(t, 0o600, information.Mode())
	require.EqualValues(t, 3, information.Size())

	file, err := os.Open(name)
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, ReplaceFile(fmt.Sprint("/dev/fd/", file.Fd()), []byte("in place")))
	content, err := io.ReadAll(file)
	require.NoError(t, err)
	require.Equal(t, "in place", string(content))
}
