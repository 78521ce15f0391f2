package testcluster

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"

	"github.com/stretchr/testify/require"
)

// WipeDirectory empties the data directory of a stopped node.
func (c *Cluster) WipeDirectory(name string) {
	c.reportEvent("wipe", []string{name})
	c.emptyDirectory(c.GetNode(name).DataDirectory)
}

func (c *Cluster) emptyDirectory(directory string) {
	entries, err := os.ReadDir(directory)
	require.NoError(c.t, err)
	for _, entry := range entries {
		path := filepath.Join(directory, entry.Name())
		err := os.RemoveAll(path)
		for errors.Is(err, syscall.ENOTEMPTY) { // A node that still runs has created a file meanwhile.
			err = os.RemoveAll(path)
		}
		require.NoError(c.t, err)
	}
}

// CopyDirectory copies a node's data directory and returns the copy's path. A running node is paused
// meanwhile, so the copy is what a volume snapshot would hold.
func (c *Cluster) CopyDirectory(name string) string {
	if !c.stoppedNodes[name] {
		c.PauseNodes(name)
		defer c.ResumeNodes(name)
	}
	snapshot := c.makeScratchDirectory(name)
	runCommand(c.t, "cp", "-a", c.GetNode(name).DataDirectory+"/.", snapshot)
	return snapshot
}

func (c *Cluster) makeScratchDirectory(name string) string {
	require.NoError(c.t, os.MkdirAll(c.getScratchDirectory(), 0o700))
	directory, err := os.MkdirTemp(c.getScratchDirectory(), name+"-")
	require.NoError(c.t, err)
	return directory
}

// RestoreDirectory replaces the data of a stopped node with snapshot, and deletes snapshot.
func (c *Cluster) RestoreDirectory(name, snapshot string) {
	c.reportEvent("restore an old directory of", []string{name})
	directory := c.GetNode(name).DataDirectory
	c.emptyDirectory(directory)
	runCommand(c.t, "cp", "-a", snapshot+"/.", directory)
	require.NoError(c.t, os.RemoveAll(snapshot))
}

// walkFiles visits the node's files. It skips those that a running node deletes meanwhile.
func (c *Cluster) walkFiles(name string, visit func(path string, size int64) error) {
	err := filepath.Walk(c.GetNode(name).DataDirectory, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() {
			err = visit(path, info.Size())
		}
		if os.IsNotExist(err) {
			return nil
		}
		return err
	})
	require.NoError(c.t, err)
}

// FlipBits flips one bit in every strideBytes of each of the node's files that has at least minFileBytes.
func (c *Cluster) FlipBits(name string, random *rand.Rand, minFileBytes, strideBytes int64) {
	c.reportEvent("flip bits of", []string{name})
	flipCount := 0
	c.walkFiles(name, func(path string, size int64) error {
		if size < minFileBytes {
			return nil
		}
		file, err := os.OpenFile(path, os.O_RDWR, 0)
		if err != nil {
			return err
		}
		defer file.Close()
		for start := int64(0); start < size; start += strideBytes {
			offset, content := start+random.Int64N(min(strideBytes, size-start)), []byte{0}
			if _, err := file.ReadAt(content, offset); err != nil {
				break // The node has truncated the file.
			}
			content[0] ^= 1 << random.IntN(8)
			if _, err := file.WriteAt(content, offset); err != nil {
				return err
			}
			flipCount++
		}
		return nil
	})
	require.Positive(c.t, flipCount, "%s has no file of at least %d bytes", name, minFileBytes)
}

// MeasureDirectory returns the total size of the node's files.
func (c *Cluster) MeasureDirectory(name string) (totalBytes int64) {
	c.walkFiles(name, func(_ string, size int64) error {
		totalBytes += size
		return nil
	})
	return totalBytes
}
