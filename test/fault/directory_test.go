package fault

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/test/testcluster"
)

// Every node loses its files in turn. The restart then discards what only the descriptors of removed files hold.
func TestDataFilesRemovedUnderRunningNode(t *testing.T) {
	testcluster.RequireFullSuite(t)
	useThreeNodes := func(options *testcluster.Options) { options.StorageNodeCount = 3 }
	runScenario(t, func(s *scenario) {
		names := s.ListNodes(testcluster.Storage)
		s.startLoad()
		for _, name := range names {
			paths, err := filepath.Glob(filepath.Join(s.GetNode(name).DataDirectory, "0*"))
			require.NoError(t, err)
			require.NotEmpty(t, paths)
			for _, path := range paths {
				require.NoError(t, os.RemoveAll(path))
			}
			time.Sleep(2 * faultDuration)
			s.Reconcile()
		}
		s.KillNodes(names...)
		s.StartNodes(names...)
		s.clearGatewayCaches(s.ListNodes(testcluster.Gateway)...)
		s.waitForService()
	}, useThreeNodes, disableValueCaches)
}

func TestMissingMountIsNotRebuilt(t *testing.T) {
	testcluster.RequireFullSuite(t)
	runScenario(t, func(s *scenario) {
		storage, control := s.ListNodes(testcluster.Storage)[0], s.ListNodes(testcluster.Control)[0]
		s.MoveToMemoryVolumes(storage, control)
		s.startLoad()
		s.DetachVolume(storage)
		s.WaitUntilExited(storage, "removed, replaced or unmounted")
		s.KillNodes(control)
		s.DetachVolume(control)
		for _, name := range []string{storage, control} {
			s.StartRefusedNode(name, "--allow-unmounted") // The mount point has the data from before the move.
			s.WipeDirectory(name)
			s.StartRefusedNode(name, "--allow-unmounted")
			require.Less(t, s.MeasureDirectory(name), int64(4<<10), "a control node saves only its incarnation")
			s.AttachEmptyVolume(name)
			s.StartNodes(name)
		}
		s.waitForRecovery()

		// One start with the flag gives up the mount for good.
		s.KillNodes(storage)
		s.DetachVolume(storage)
		s.SetFlags(storage, "--allow-unmounted")
		s.StartNodes(storage)
		s.Reconcile()
		s.KillNodes(storage)
		s.SetFlags(storage)
		s.StartNodes(storage)
		s.clearGatewayCaches(s.ListNodes(testcluster.Gateway)...)
		s.requireFullRepair()
	})
}
