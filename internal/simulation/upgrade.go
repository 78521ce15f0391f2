package simulation

import (
	"errors"
	"fmt"

	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/index/store"
)

const (
	// upgradeSeedInterval selects the seeds that start at feature level 2, and upgrade under load and faults.
	upgradeSeedInterval = 3
	// The few keys take seconds to migrate, so that other faults, moves, scrubs and snapshots fall between the steps.
	migratedKeysPerSecond = 1
)

type upgradeState struct{ startsAtLevel2, isFinished bool }

// getLastUpgradedNode returns a node of the first map. The level could rise before any other has registered.
func (w *world) getLastUpgradedNode() *node { return w.listNodes(wire.Role_ROLE_CONTROL)[0] }

// getMaxFeatureLevel returns what n registers. One node suffices to keep the cluster's level low.
func (w *world) getMaxFeatureLevel(n *node) uint32 {
	if w.upgrade.startsAtLevel2 && !w.upgrade.isFinished && n == w.getLastUpgradedNode() {
		return release.FeatureLevel2
	}
	return release.MaxFeatureLevel
}

func (w *world) scheduleUpgrade(options Options) {
	w.upgrade.startsAtLevel2 = options.Seed%upgradeSeedInterval == 2
	if !w.upgrade.startsAtLevel2 {
		return
	}
	w.After(0, options.FaultDuration/5+w.drawDuration(options.FaultDuration/3), func() {
		w.recordEvent("upgrade")
		w.upgrade.isFinished = true
		w.interruptNode(w.getLastUpgradedNode(), 0)
	})
}

// verifyMigration requires that every head of every replica is compact.
func (w *world) verifyMigration() (err error) {
	for _, n := range w.listNodes(wire.Role_ROLE_CONTROL) {
		for _, groupID := range w.oracle.root.Map.ListIndexGroups() {
			if replica := n.process.control.host.Replica(groupID); replica != nil {
				if count := countOldHeads(replica); count > 0 {
					err = errors.Join(err, fmt.Errorf("group %d on %s has %d heads that are not compact", groupID, n.name, count))
				}
			}
		}
	}
	return err
}

func countOldHeads(replica *consensus.Replica) (count int) {
	database := replica.RetainStore()
	defer database.Release()
	iterator, err := database.DB.NewIter(nil)
	requireNoError(err)
	err = store.ScanBounds(iterator, store.GetPrefixBounds(store.HeadPrefix), func(_, record []byte) bool {
		if !store.IsCompactHead(record) {
			count++
		}
		return true
	})
	requireNoError(errors.Join(err, iterator.Close()))
	return count
}
