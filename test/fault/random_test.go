package fault

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/test/history"
	"github.com/corvane/certkv/test/testcluster"
)

var randomDuration = flag.Duration("duration", 2*time.Minute, "duration of the scenarios with random faults")

// startRangeMoves keeps moving halves of the prefixes that the workload writes and scans.
func (s *scenario) startRangeMoves() { s.startRangeMovesOf(s.recorder.GetTenants()) }

func (s *scenario) listIndexGroupIDs() (groupIDs []uint32) {
	for _, group := range s.GetStatus().Groups {
		if group.Kind == admin.GroupIndex {
			groupIDs = append(groupIDs, group.ID)
		}
	}
	return groupIDs
}

func (s *scenario) startRangeMovesOf(tenants []string) {
	groupIDs := s.listIndexGroupIDs()
	s.moverCount++
	random := rand.New(rand.NewPCG(*seed, s.moverCount))
	s.startRepeatedCall("/v1/admin/ranges/move", func() any {
		// The workload starts a new prefix about every 10 s, and hot keys stay in the first ones.
		prefix := fmt.Sprintf("p%05d/", random.IntN(1+random.IntN(1+int(s.recorder.GetTime()/(10*time.Second)))))
		bounds := [][2]string{{"0", "8"}, {"8", "g"}}[random.IntN(2)]
		request := admin.MoveRangeRequest{Tenant: tenants[random.IntN(len(tenants))], GroupID: groupIDs[random.IntN(len(groupIDs))]}
		if !s.recorder.HasAtomicWrites(request.Tenant) {
			request.Start, request.End = prefix+bounds[0], prefix+bounds[1]
		}
		return request
	})
}

// Scans cross ranges that are split and moved between their pages (BUG-20).
func TestRangeMovesFailNoRequest(t *testing.T) {
	testcluster.RequireFullSuite(t)
	runScenario(t, func(s *scenario) {
		s.startFeeds(s.listEndpoints(nil))
		s.startLoad()
		s.startCollection()
		s.startRangeMoves()
		time.Sleep(20 * time.Second)
		s.requireFullRepair()
		s.requireNoFailedAttempt(0)
	})
}

// chooseVictims returns a leader, a random node, a domain, or a random third of the cluster.
func (s *scenario) chooseVictims() []string {
	names := s.ListNodes()
	switch s.random.IntN(5) {
	case 0:
		return []string{s.FindBusiestGroup(admin.GroupRoot).Leader}
	case 1:
		return []string{s.FindBusiestGroup(admin.GroupIndex).Leader}
	case 2:
		return []string{s.chooseName(names)}
	case 3:
		return s.ListDomain(s.chooseName(names))
	default:
		s.random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
		return names[:len(names)/3]
	}
}

func (s *scenario) sleepRandomly(limit time.Duration) {
	time.Sleep(time.Duration(s.random.Int64N(int64(limit))))
}

// injectTransientFaults overlaps a partition or a pause with a crash. It may take away any quorum.
func (s *scenario) injectTransientFaults() {
	victims, others := s.chooseVictims(), s.chooseVictims()
	injectors := append([]injector{pauseNodes, pauseNodes, killNodes, killNodes, stopNodes}, partitionInjectors...)
	undo := injectors[s.random.IntN(len(injectors))](s, victims...)
	s.sleepRandomly(2 * faultDuration)
	if others = testcluster.Subtract(others, victims...); len(others) > 0 && s.random.IntN(2) == 0 {
		defer killNodes(s, others...)()
		s.sleepRandomly(faultDuration)
	}
	undo()
}

// injectDiskFault first waits until the last one is repaired. Only corruptibleNode's domain gets bit
// flips, because a corrupt copy stays unnoticed until it is read.
func (s *scenario) injectDiskFault(corruptibleNode string) {
	s.WaitUntilHealthy()
	s.Reconcile()
	disks := s.listDisks(s.chooseName(s.ListNodes(testcluster.Storage)))
	var undo func()
	switch s.random.IntN(4) {
	case 0:
		undo = wipeDisks(s, disks...)
	case 1:
		undo = rollBackDisks(s, disks...)
	case 2:
		// Wiping afterwards ends the fault, so that the next one is again the only one.
		corruptDisks(s, s.listDisks(corruptibleNode)...)()
		s.sleepRandomly(faultDuration)
		undo = wipeDisks(s, s.listDisks(corruptibleNode)...)
	default:
		s.FillDisk(corruptibleNode)
		undo = func() { s.GrowDisk(corruptibleNode) }
	}
	s.sleepRandomly(2 * faultDuration)
	undo()
}

func injectRandomFaults(s *scenario) {
	s.RequirePartitions()
	s.options.MaxReplyTime = 0 // Gateways are paused too.
	corruptibleNode := s.chooseName(s.ListNodes(testcluster.Storage))
	s.MoveToMemoryVolumes(corruptibleNode)
	s.startFeeds(s.listEndpoints(nil))
	s.startLoad()
	s.startCollection()
	s.startRangeMoves()
	for end := time.Now().Add(*randomDuration); time.Now().Before(end); {
		switch draw := s.random.IntN(12); {
		case draw == 0:
			killNodes(s, s.ListNodes()...)()
		case draw <= 2:
			s.injectDiskFault(corruptibleNode)
		default:
			s.injectTransientFaults()
		}
		// Repair and rejoin may still be running when the next fault starts.
		s.waitForService()
		s.sleepRandomly(faultDuration)
	}
	s.requireFullRepair()
}

func TestRandomFaults(t *testing.T) {
	testcluster.RequireFullSuite(t)
	t.Parallel()
	drivers := map[string]history.Driver{"native": history.NativeDriver{}, "stream": history.StreamDriver{}, "workers": history.WorkersDriver{}}
	for name, driver := range drivers {
		t.Run(name, func(t *testing.T) {
			runScenarioWithDriver(t, driver, injectRandomFaults, setRepairDelay(2*time.Second))
		})
	}
}
