package node

import (
	"cmp"
	"context"
	"fmt"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/incarnation"
	"github.com/corvane/certkv/internal/platform/fileutil"
)

// RunIfMounted calls run, unless directory has lost the filesystem that it was on at the node's earlier starts.
// The node would otherwise be rebuilt onto the filesystem below the mount point. The map records the mount point,
// because the node's only writable directory is the one that is missing.
func (b *Base) RunIfMounted(ctx context.Context, directory string, run func(context.Context) error) error {
	if b.IsUnmountedAllowed {
		return run(ctx)
	}
	directory, err := fileutil.ResolvePath(directory)
	if err != nil {
		return err
	}
	if b.mountPoint, err = fileutil.FindMountPoint(directory); err != nil {
		return err
	}
	if err := fileutil.MakeDirectory(directory); err != nil {
		return err
	}
	entries, err := fileutil.ListData(directory)
	if err != nil {
		return err
	}
	// A directory with data cannot wait for a map, because the control layer may need it to start.
	if len(entries) == 0 || len(entries) == 1 && entries[0].Name() == incarnation.FileName {
		b.Logger.Info("data directory is empty; waiting for the cluster map", "control_addresses", b.ControlAddresses)
		current, _ := b.Maps.WaitForEpoch(ctx, 1)
		if err := b.checkMount(current, directory); err != nil || ctx.Err() != nil {
			return err
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	checked := make(chan error)
	go func() {
		var err error
		b.Maps.Follow(ctx, func(current *clustermap.Map) {
			if err == nil && current.Nodes[b.Identity.NodeID].GetIncarnation() == b.Incarnation {
				if err = b.checkMount(current, directory); err != nil {
					cancel()
				}
			}
		})
		checked <- err
	}()
	err = run(ctx)
	cancel()
	return cmp.Or(<-checked, err)
}

func (b *Base) checkMount(current *clustermap.Map, directory string) error {
	recorded := current.Nodes[b.Identity.NodeID].GetMountPoint()
	if fileutil.IsInside(recorded, b.mountPoint) && (directory == recorded || fileutil.IsInside(directory, recorded)) {
		return fmt.Errorf("data directory %s was on a filesystem mounted at %s, and is now on that of %s; "+
			"mount the disk or its replacement, or start once with --allow-unmounted", directory, recorded, b.mountPoint)
	}
	return nil
}
