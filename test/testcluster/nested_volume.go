package testcluster

import (
	"os"
	"path/filepath"
	"sync"
	"syscall"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// OuterVolume is a file system that holds the images of some nodes' loop volumes. While it is frozen, their syncs
// block, and their page caches still accept writes.
type OuterVolume struct {
	cluster   *Cluster
	directory string
	names     []string
}

// MoveToNestedVolumes is MoveToLoopVolumes with the images on one OuterVolume.
func (c *Cluster) MoveToNestedVolumes(names ...string) *OuterVolume {
	requireIsolatedTools(c.t, "mkfs.ext4", "mount")
	RequireLoopDevices(c.t)
	image := filepath.Join(c.makeScratchDirectory("outer"), "ext4.image")
	outer := &OuterVolume{c, c.makeScratchDirectory("images"), names}
	c.createImage(image, (1+len(names))*volumeBytes)
	c.mountImage(image, outer.directory)
	c.moveToVolumes(names, func(name, directory string) { c.mountNewImage(name, filepath.Join(outer.directory, name), directory) })
	c.mountPoints = append(c.mountPoints, outer.directory) // It can be unmounted only after the inner volumes.
	return outer
}

// CutPowerAfter blocks the nodes' syncs, calls wait, and then discards all that they have not synced. CutPower kills
// first, which lets a sync finish that the node has started but not awaited.
func (v *OuterVolume) CutPowerAfter(wait func()) {
	c := v.cluster
	c.reportEvent("block the syncs of", v.names)
	require.NoError(c.t, controlLoopVolume(v.directory, freezeRequest, 0))
	thaw := sync.OnceFunc(func() { require.NoError(c.t, controlLoopVolume(v.directory, thawRequest, 0)) })
	defer thaw()
	wait()
	copies := c.makeScratchDirectory("copies")
	for _, name := range v.names {
		runCommand(c.t, "cp", "--sparse=always", c.loopImages[name], copies)
	}
	// A process that waits for the file system exits only after the thaw, and must not answer then.
	require.NoError(c.t, c.launcher.SignalNodes(syscall.SIGKILL, v.names...))
	thaw()
	c.KillNodes(v.names...)
	for _, name := range v.names {
		image, directory := c.loopImages[name], c.GetNode(name).DataDirectory
		require.NoError(c.t, unix.Unmount(directory, 0))
		require.NoError(c.t, os.Remove(image))
		runCommand(c.t, "mv", filepath.Join(copies, name), image)
		c.mountImage(image, directory)
	}
}
