package fault

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/test/history"
	"github.com/corvane/certkv/test/testcluster"
)

// enableExtensions adds increments, atomic writes, reads of the past, scoped tokens and list options to the later load.
func (s *scenario) enableExtensions() {
	ctx, cancel := context.WithTimeout(s.t.Context(), testcluster.RecoveryTimeout)
	defer cancel()
	require.NoError(s.t, s.recorder.EnableExtensions(ctx))
}

// The scrub at the end audits the records of the history, which every move has carried.
func TestExtensionsSurviveMovesAndFailovers(t *testing.T) {
	testcluster.RequireFullSuite(t)
	runScenario(t, func(s *scenario) {
		s.enableExtensions()
		s.startFeeds(s.listEndpoints(nil))
		s.startLoad()
		s.startCollection()
		s.startRangeMoves()
		for _, inject := range []injector{killNodes, pauseNodes, stopNodes} {
			undo := inject(s, s.FindBusiestGroup("index").Leader)
			time.Sleep(faultDuration)
			undo()
			s.waitForRecovery()
			killNodes(s, s.chooseName(s.ListNodes(testcluster.Gateway)))()
		}
		s.requireFullRepair()
		s.requireEqualReplicas()
	})
}

// Each tenant has a mover of its own. The wiped node then gets snapshots of groups that are importing and exporting.
func TestConcurrentMovesSurviveFailoversAndSnapshots(t *testing.T) {
	testcluster.RequireFullSuite(t)
	runScenario(t, func(s *scenario) {
		s.enableExtensions()
		s.startFeeds(s.listEndpoints(nil))
		s.startLoad()
		s.waitForCollection(s.startCollection()) // Later ones delete whenever no range moves between their lists.
		for _, tenant := range s.recorder.GetTenants() {
			s.startRangeMovesOf([]string{tenant})
		}
		for _, inject := range []injector{killNodes, pauseNodes, wipeDisks} {
			for _, kind := range []string{"root", "index"} {
				undo := inject(s, s.FindBusiestGroup(kind).Leader)
				time.Sleep(faultDuration)
				undo()
				s.waitForRecovery()
			}
		}
		s.requireFullRepair()
		s.requireEqualReplicas()
	}, func(options *testcluster.Options) { options.IndexGroupCount = 8 })
}

func (s *scenario) waitForCollection(successCount *atomic.Int64) {
	s.WaitUntil("a collection ends", func(context.Context) error {
		if successCount.Load() == 0 {
			return errors.New("none has succeeded")
		}
		return nil
	})
}

func TestRandomFaultsWithExtensions(t *testing.T) {
	testcluster.RequireFullSuite(t)
	t.Parallel()
	for name, driver := range map[string]history.Driver{"native": history.NativeDriver{}, "stream": history.StreamDriver{}} {
		t.Run(name, func(t *testing.T) {
			runScenarioWithDriver(t, driver, func(s *scenario) {
				s.enableExtensions()
				injectRandomFaults(s)
			}, setRepairDelay(2*time.Second))
		})
	}
}
