package fault

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/test/testcluster"
)

// damageLeaderDomains damages the control and storage disks of three domains in turn. Three are enough
// to lose every copy of a body, or a majority of a log, unless each domain was really rebuilt.
func damageLeaderDomains(inject injector) func(*scenario) {
	return func(s *scenario) {
		s.startLoad()
		for _, kind := range []string{admin.GroupIndex, admin.GroupRoot, admin.GroupIndex} {
			undo := inject(s, s.listDisks(s.FindBusiestGroup(kind).Leader)...)
			s.waitForService()
			undo()
		}
		s.clearGatewayCaches(s.ListNodes(testcluster.Gateway)...)
		s.requireFullRepair()
	}
}

func TestWipedDirectories(t *testing.T) {
	testcluster.RequireFullSuite(t)
	runScenario(t, damageLeaderDomains(wipeDisks))
}

func TestRolledBackDirectories(t *testing.T) {
	testcluster.RequireFullSuite(t)
	runScenario(t, damageLeaderDomains(rollBackDisks))
}

// Corruption of a stopped node, as in BUG-08. A corrupt body that nothing has read yet is still a disk
// fault, so only one domain is damaged.
func TestCorruptDirectories(t *testing.T) {
	testcluster.RequireFullSuite(t)
	runScenario(t, func(s *scenario) {
		s.startLoad()
		disks := s.listDisks(s.FindBusiestGroup(admin.GroupIndex).Leader)
		for range 3 {
			time.Sleep(faultDuration)
			corruptDisks(s, disks...)()
			// Elections that need the repaired voter.
			others := testcluster.Subtract(s.FindBusiestGroup(admin.GroupIndex).Voters, disks...)[:2]
			s.PauseNodes(others...)
			s.waitForService()
			s.ResumeNodes(others...)
			s.waitForRecovery()
		}
		s.clearGatewayCaches(s.ListNodes(testcluster.Gateway)...)
		s.requireFullRepair()
	})
}

// Most bodies of a running storage node get a flipped bit, and the gateways must read them again.
func TestBitFlipsNeverReachClients(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.startLoad()
		time.Sleep(time.Second)
		s.FlipBits(s.chooseName(s.ListNodes(testcluster.Storage)), s.random, 4<<10, 2<<10)
		s.clearGatewayCaches(s.ListNodes(testcluster.Gateway)...)
		s.waitForService()
		time.Sleep(faultDuration)
		s.options.DomainCount = 3
	}, disableValueCaches)
}

// A voter forgets entries that only it and two unreachable voters hold. It must not form a majority
// with the two voters that never had them (BUG-16).
func TestForgetfulVoterJoinsStaleMinority(t *testing.T) {
	testcluster.RequireFullSuite(t)
	t.Parallel()
	useFiveVoters := func(options *testcluster.Options) {
		options.ControlNodeCount, options.IndexGroupCount, options.RepairDelay = 5, 1, time.Hour
	}
	for _, damage := range []string{"rollback", "wipe"} {
		t.Run(damage, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.RequirePartitions()
				s.startLoad()
				voters := s.ListNodes(testcluster.Control)
				current, forgetful, stale := voters[:2], voters[2], voters[3:]
				snapshot := s.CopyDirectory(forgetful)
				s.Partition(testcluster.Symmetric, stale, voters[:3])
				s.waitForService()
				time.Sleep(faultDuration)

				s.KillNodes(forgetful)
				if damage == "wipe" {
					s.WipeDirectory(forgetful)
				} else {
					s.RestoreDirectory(forgetful, snapshot)
				}
				s.PauseNodes(current...)
				// The kernel retransmits what a paused leader has sent, which would bring the stale voters up to date.
				s.ReplacePartitions(testcluster.Symmetric, stale, current)
				s.StartNodes(forgetful)
				time.Sleep(4 * faultDuration)
				s.HealNetwork()
				s.ResumeNodes(current...)
				s.waitForRecovery()
			}, useFiveVoters)
		})
	}
}

func TestFullDisks(t *testing.T) {
	testcluster.RequireFullSuite(t)
	runScenario(t, func(s *scenario) {
		control, storage := s.FindBusiestGroup(admin.GroupRoot).Leader, s.ListNodes(testcluster.Storage)
		s.MoveToMemoryVolumes(append(storage, control)...)
		s.startLoad()
		reconcileCount := s.startCollection()

		// A control node cannot work without its log and may exit, so it is restarted.
		s.FillDisk(control)
		s.FillDisk(storage[0])
		time.Sleep(2 * faultDuration)
		s.waitForService()
		s.GrowDisk(control)
		killNodes(s, control)()

		// Storage nodes must keep running and reading, and accept bodies again without a restart (BUG-07).
		for _, name := range storage[1:] {
			s.FillDisk(name)
		}
		s.clearGatewayCaches(s.ListNodes(testcluster.Gateway)...)
		time.Sleep(3 * faultDuration)
		for _, name := range storage {
			s.GrowDisk(name)
		}
		s.waitForRecovery()
		// Each background call may otherwise meet a fault, or be canceled with the load.
		previousCount := reconcileCount.Load()
		s.Reconcile()
		s.WaitUntil("a background reconcile succeeds after the faults", func(context.Context) error {
			if reconcileCount.Load() == previousCount {
				return fmt.Errorf("reconcileCount is still %d", previousCount)
			}
			return nil
		})
		s.requireFullRepair()
	}, disableValueCaches)
}

// A new group makes the node create a store, and Pebble treats a failed write of its MANIFEST as fatal.
func TestControlNodeWithFullDiskRecoversWithoutRestart(t *testing.T) {
	testcluster.RequireFullSuite(t)
	runScenario(t, func(s *scenario) {
		full := s.FindBusiestGroup(admin.GroupRoot).Leader
		s.MoveToMemoryVolumes(full)
		s.startLoad()
		s.FillDisk(full)
		require.NoError(t, s.Admin.Call(t.Context(), http.MethodPost, "/v1/admin/groups", nil, nil))
		time.Sleep(2 * faultDuration)
		s.waitForService()
		require.True(t, s.GetNode(full).IsRunning())

		s.GrowDisk(full)
		s.WaitUntilHealthy()
		s.Reconcile()
		// Every quorum now needs the node.
		s.KillNodes(testcluster.Subtract(s.ListNodes(testcluster.Control), full)[:2]...)
		s.waitForService()
	}, func(options *testcluster.Options) { options.ControlNodeCount, options.RepairDelay = 5, time.Hour })
}
