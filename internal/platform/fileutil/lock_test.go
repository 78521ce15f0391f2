package fileutil

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLockDoesNotReturnAFileThatItsHolderRenamed(t *testing.T) {
	path := filepath.Join(t.TempDir(), "partial")
	first, err := openLocked(path, syscall.LOCK_EX)
	require.NoError(t, err)
	time.AfterFunc(100*time.Millisecond, func() {
		_ = os.Rename(path, path+".finished")
		_ = first.Close()
	})
	second, err := openLocked(path, syscall.LOCK_EX)
	require.NoError(t, err)
	defer second.Close()
	_, err = second.WriteString("second")
	require.NoError(t, err)
	content, err := os.ReadFile(path + ".finished")
	require.NoError(t, err)
	require.Empty(t, content)
}
