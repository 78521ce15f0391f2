package testcluster

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// SelectRelease makes Start run a build of commit, and returns the binary that it would have run.
// It needs RunIsolated, because it changes the environment.
func SelectRelease(t *testing.T, commit string) (currentBinary string) {
	requireIsolatedTools(t, "git", "tar")
	currentBinary, directory := getBinary(t), t.TempDir()
	archivePath, releasedBinary := filepath.Join(directory, "source.tar"), filepath.Join(directory, "certkv")
	runCommand(t, "git", "-C", FindModuleDirectory(t), "archive", "--output", archivePath, commit)
	runCommand(t, "tar", "-C", directory, "-xf", archivePath)
	require.NoError(t, BuildBinary(directory, releasedBinary))
	require.NoError(t, os.Setenv(BinaryVariable, releasedBinary))
	return currentBinary
}

// SetBinary selects the binary of the nodes that start from now on.
func (c *Cluster) SetBinary(path string) { c.launcher.Executable = path }
