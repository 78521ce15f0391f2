package fault

import (
	"time"

	"github.com/corvane/certkv/test/testcluster"
)

// injector starts a fault on the named nodes and returns the function that ends it.
type injector func(s *scenario, names ...string) (undo func())

func killNodes(s *scenario, names ...string) func() {
	s.KillNodes(names...)
	return func() { s.StartNodes(names...) }
}

func stopNodes(s *scenario, names ...string) func() {
	s.StopNodes(names...)
	return func() { s.StartNodes(names...) }
}

func pauseNodes(s *scenario, names ...string) func() {
	s.PauseNodes(names...)
	return func() { s.ResumeNodes(names...) }
}

func cutOffNodes(kind testcluster.PartitionKind) injector {
	return func(s *scenario, names ...string) func() {
		s.CutOff(kind, names...)
		return s.HealNetwork
	}
}

func cutOffEdge(gateways ...string) injector {
	return func(s *scenario, names ...string) func() {
		s.CutOffEdge(names[0], gateways...)
		return s.HealNetwork
	}
}

// cutOffOthers is cutOffNodes with the direction reversed.
func cutOffOthers(kind testcluster.PartitionKind) injector {
	return func(s *scenario, names ...string) func() {
		s.Partition(kind, testcluster.Subtract(s.ListNodes(), names...), names)
		return s.HealNetwork
	}
}

var partitionInjectors = []injector{
	cutOffNodes(testcluster.Symmetric),
	cutOffNodes(testcluster.OneWayPackets), cutOffOthers(testcluster.OneWayPackets),
	cutOffNodes(testcluster.OneWayCalls), cutOffOthers(testcluster.OneWayCalls),
}

// damageDisks kills the nodes and calls damage for each. The fault model allows one domain's disks to
// be faulty at a time, so the returned function waits until the nodes have caught up.
func damageDisks(s *scenario, names []string, damage func(name string)) func() {
	s.KillNodes(names...)
	for _, name := range names {
		damage(name)
	}
	return func() {
		s.WaitUntilSuspected(names...)
		s.StartNodes(names...)
		s.WaitUntilHealthy()
	}
}

func wipeDisks(s *scenario, names ...string) func() { return damageDisks(s, names, s.WipeDirectory) }

func rollBackDisks(s *scenario, names ...string) func() {
	snapshots := map[string]string{}
	for _, name := range names {
		snapshots[name] = s.CopyDirectory(name)
	}
	time.Sleep(faultDuration)
	return damageDisks(s, names, func(name string) { s.RestoreDirectory(name, snapshots[name]) })
}

func corruptDisks(s *scenario, names ...string) func() {
	return damageDisks(s, names, func(name string) { s.FlipBits(name, s.random, 4<<10, 64<<10) })
}

// listDisks returns the control and storage nodes in the domain of the named node.
func (s *scenario) listDisks(name string) []string {
	return testcluster.Subtract(s.ListDomain(name), s.ListNodes(testcluster.Gateway)...)
}
