package fault

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/test/testcluster"
)

const identityConflictText = "another process"

// waitUntilRegistered waits until the cluster has a node that is up at the address of each named process.
func (s *scenario) waitUntilRegistered(names ...string) {
	s.t.Helper()
	for _, name := range names {
		address := s.GetNode(name).Address
		s.WaitForStatus(name+" is registered", func(status *admin.Status) error {
			if !slices.ContainsFunc(status.Nodes, func(node admin.Node) bool { return node.Address == address && node.State == admin.NodeUp }) {
				return fmt.Errorf("no node is up at %s", address)
			}
			return nil
		})
	}
}

// copyNodes duplicates the named nodes with their directories. Copies of control nodes are the seeds of all copies.
func (s *scenario) copyNodes(names ...string) (copies []string) {
	var seeds []string
	for _, name := range names {
		duplicate := s.GetNode(s.DuplicateNode(name))
		s.RestoreDirectory(duplicate.Name, s.CopyDirectory(name))
		copies = append(copies, duplicate.Name)
		if duplicate.Role == testcluster.Control {
			seeds = append(seeds, duplicate.Address)
		}
	}
	for _, name := range copies {
		flags := []string{"--control=" + strings.Join(seeds, ",")}
		if copied := s.GetNode(name); copied.Role == testcluster.Control {
			flags = append(flags, "--allow-move-to="+copied.Address)
		}
		s.SetFlags(name, flags...)
	}
	return copies
}

func TestSecondProcessDoesNotDisplaceRunningNode(t *testing.T) {
	testcluster.RequireFullSuite(t)
	runScenario(t, func(s *scenario) {
		s.startLoad()
		for _, name := range []string{"control-0", "storage-0", "gateway-0"} {
			duplicate := s.DuplicateNode(name)
			s.RestoreDirectory(duplicate, s.CopyDirectory(name))
			s.StartRefusedNode(duplicate, identityConflictText)
			s.WipeDirectory(duplicate)
			s.StartRefusedNode(duplicate, identityConflictText)
			s.waitUntilRegistered(name)
		}
		s.requireFullRepair()
	})
}

func TestReplacedProcessesExitWhenResumed(t *testing.T) {
	testcluster.RequireFullSuite(t)
	runScenario(t, func(s *scenario) {
		// The workload does not use the added gateway.
		names := []string{"control-0", "storage-0", s.AddNode(testcluster.Gateway, "")}
		s.waitUntilRegistered(names...)
		s.startLoad()
		s.startCollection()
		for _, name := range names {
			s.PauseNodes(name)
			successor := s.DuplicateNode(name)
			s.StartNodes(successor)
			s.waitUntilRegistered(successor)
			s.ResumeNodes(name)
			s.WaitUntilExited(name, identityConflictText)
			s.StartRefusedNode(name, identityConflictText) // as a service manager would
			s.waitUntilRegistered(successor)
			if s.GetNode(name).Role == testcluster.Gateway {
				s.KillNodes(successor)
				s.StartNodes(name)
				s.waitUntilRegistered(name)
			}
		}
		s.requireFullRepair()
	})
}

func TestControlProcessesReplacedTogetherExitWhenResumed(t *testing.T) {
	testcluster.RequireFullSuite(t)
	runScenario(t, func(s *scenario) {
		s.startLoad()
		names := []string{"control-0", "control-1"}
		s.PauseNodes(names...)
		successors := []string{s.DuplicateNode(names[0]), s.DuplicateNode(names[1])}
		s.StartNodes(successors...)
		s.waitUntilRegistered(successors...)
		s.ResumeNodes(names...)
		for _, name := range names {
			s.WaitUntilExited(name, identityConflictText)
		}
		s.waitUntilRegistered(successors...)
		s.requireFullRepair()
	})
}

// The replaced process and its successor each get two of the other four voters. One of the former's has been cut off
// with it throughout, so only the other can tell it of the successor.
func TestReplacedVoterCompletesNoQuorumBehindPartition(t *testing.T) {
	testcluster.RequireFullSuite(t)
	runScenario(t, func(s *scenario) {
		s.RequirePartitions()
		s.startLoad()
		voters := s.FindBusiestGroup(admin.GroupIndex).Voters
		successor, minority := s.DuplicateNode(voters[0]), []string{voters[0], voters[1], "gateway-2"}
		others := append(testcluster.Subtract(s.ListNodes(), minority...), successor)
		s.Partition(testcluster.Symmetric, minority, others)
		s.StartNodes(successor)
		s.waitUntilRegistered(successor)
		time.Sleep(faultDuration)
		s.waitForService("gateway-0")

		s.ReplacePartitions(testcluster.Symmetric, append(minority, voters[2]), testcluster.Subtract(others, voters[2]))
		time.Sleep(3 * faultDuration)
		s.HealNetwork()
		s.WaitUntilExited(voters[0], identityConflictText)
		s.waitUntilRegistered(successor)
		s.requireFullRepair()
	})
}

func TestCopyOfClusterDoesNotMergeWithOriginal(t *testing.T) {
	testcluster.RequireFullSuite(t)
	runScenario(t, func(s *scenario) {
		s.startLoad()
		originals := s.ListNodes()
		// The copy keeps dialing the original at the addresses of the nodes that it lacks.
		copied := testcluster.Subtract(originals, "control-0", "storage-0")
		s.KillNodes(originals...)
		copies := s.copyNodes(copied...)
		s.StartNodes(originals...)
		s.waitForRecovery()
		s.StartRefusedNode(copies[slices.Index(copied, "control-1")], identityConflictText)

		s.CutOff(testcluster.Symmetric, copies...)
		s.StartNodes(copies...)
		time.Sleep(3 * faultDuration)
		s.HealNetwork()
		s.startCollection()
		time.Sleep(3 * faultDuration)
		s.waitUntilRegistered(originals...)
		s.KillNodes(copies...)
		s.requireFullRepair()
	})
}
