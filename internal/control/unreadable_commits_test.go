package control

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	api "github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/storage/commitfile"
)

func TestStorageNodeThatCannotOpenItsCommitsIsAProblem(t *testing.T) {
	c, directory := startCluster(t, 3), t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, commitfile.Name), 0o700))
	c.runStorageNode(c.newConfig("storage-0", credentials.RoleStorage, 0, reserveAddress(t)), directory)
	c.waitForStatus(func(status api.Status) bool {
		return strings.Contains(strings.Join(status.ListReportedProblems(), "\n"), "witnesses no commit")
	})
	require.NoError(t, os.Remove(filepath.Join(directory, commitfile.Name)))
	c.waitForStatus(func(status api.Status) bool {
		_, err := os.Stat(filepath.Join(directory, commitfile.Name))
		return err == nil && !strings.Contains(strings.Join(status.ListReportedProblems(), "\n"), "witnesses no commit")
	})
}
