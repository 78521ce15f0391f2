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
	currentBinary = getBinary(t)
	require.NoError(t, os.Setenv(BinaryVariable, BuildRelease(t, commit)))
	return currentBinary
}

// BuildRelease returns the path of a build of commit, which must be in the repository's history.
func BuildRelease(t *testing.T, commit string) string {
	directory := t.TempDir()
	archivePath, binary := filepath.Join(directory, "source.tar"), filepath.Join(directory, "certkv")
	runCommand(t, "git", "-C", FindModuleDirectory(t), "archive", "--output", archivePath, commit)
	runCommand(t, "tar", "-C", directory, "-xf", archivePath)
	require.NoError(t, BuildBinary(directory, binary))
	return binary
}

// SetBinary selects the binary of the nodes that start from now on.
func (c *Cluster) SetBinary(path string) { c.launcher.Executable = path }
