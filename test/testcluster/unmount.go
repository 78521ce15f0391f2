package testcluster

import (
	"slices"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// DetachVolume unmounts the volume of a node, which keeps its open files if it is running.
func (c *Cluster) DetachVolume(name string) {
	c.reportEvent("unmount the volume of", []string{name})
	directory := c.GetNode(name).DataDirectory
	require.Contains(c.t, c.mountPoints, directory)
	require.NoError(c.t, unix.Unmount(directory, unix.MNT_DETACH))
	c.mountPoints = slices.DeleteFunc(c.mountPoints, func(mountPoint string) bool { return mountPoint == directory })
}

// AttachEmptyVolume mounts a new tmpfs on the data directory of a stopped node.
func (c *Cluster) AttachEmptyVolume(name string) {
	requireIsolatedTools(c.t)
	directory := c.GetNode(name).DataDirectory
	require.NoError(c.t, unix.Mount("tmpfs", directory, "tmpfs", 0, "mode=0700"))
	c.mountPoints = append(c.mountPoints, directory)
}
