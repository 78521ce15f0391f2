package simulation

import (
	"bytes"
	"slices"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/writepath"
)

const atomicClientCount = 2

// atomicWrite is in the history as one operation for each key, so that every check of single keys applies to it.
type atomicWrite struct {
	parts  []*operation
	checks []writepath.Check
	// checkedParts has the part of each check, and failedIndexes the checks of a 412.
	checkedParts  []*operation
	failedIndexes []int
}

// runAtomicClient selects keys of one group. The simulated moves divide any tenant, so they may separate them meanwhile.
func (c *clientProcess) runAtomicClient() {
	for {
		if c.sleepFor(c.drawDuration(maxThinkTime)); !c.history.isLoadEnabled {
			continue
		}
		first, current := c.pickKey(), c.oracle.root.Map
		c.executeAtomicWrite(slices.DeleteFunc(slices.Clone(c.history.keys), func(key []byte) bool {
			isEligible := bytes.HasPrefix(key, first[:wire.TenantIDSize]) && current.FindIndexGroup(key) == current.FindIndexGroup(first)
			return !bytes.Equal(key, first) && (!isEligible || c.drawChance(0.4))
		}))
	}
}

func (c *clientProcess) executeAtomicWrite(keys [][]byte) {
	checkedHeads := map[int]*wire.Head{}
	for index, key := range keys {
		if !c.drawChance(0.25) {
			continue
		}
		if head, err := c.executeGet(key, false); err == nil {
			checkedHeads[index] = head
		}
	}
	write := &atomicWrite{}
	for index, key := range keys {
		var part *operation
		switch choice := c.random.IntN(5); {
		case choice == 0:
			part = c.startOperation(kindDelete, key)
		case choice < 3:
			part = c.startPut(key, c.drawValue())
		default:
			part = c.startPut(key, pickElement(c.world, c.history.values))
		}
		if head, isChecked := checkedHeads[index]; isChecked {
			if part.isConditional = true; head != nil {
				part.expectedPut = c.findWriter(head)
			}
			write.checks = append(write.checks, writepath.Check{Key: key[wire.TenantIDSize:], Version: head.GetVersion()})
			write.checkedParts = append(write.checkedParts, part)
		}
		part.atomicWrite, write.parts = write, append(write.parts, part)
	}
	first := write.parts[0]
	first.isIdempotent = c.drawChance(0.5)
	c.executeWrite(first, nil)
	c.recordEvent("atomic write " + string(first.outcome))
	result := first.outcome
	if result == outcomeConditionFailed { // That says nothing about the keys whose checks held.
		result = outcomeRefused
	}
	for _, part := range write.parts {
		part.outcome, part.returnTime = result, first.returnTime
	}
	for _, index := range write.failedIndexes {
		if result == outcomeRefused {
			write.checkedParts[index].outcome = outcomeConditionFailed
		}
	}
}

// sendWrite returns no result, because the oracle reads the version of each part at the leader.
func (a *atomicWrite) sendWrite(writer *writepath.Writer, options writepath.Options) error {
	var writes []writepath.BulkWrite
	for _, part := range a.parts {
		write := writepath.BulkWrite{Key: part.key[wire.TenantIDSize:], IsDelete: part.kind == kindDelete}
		if !write.IsDelete {
			write.Value, write.Attributes.Metadata = part.value, part.encodeID()
		}
		writes = append(writes, write)
	}
	_, failedIndexes, err := writer.WriteAtomically(a.checks, writes, options)
	if failedIndexes != nil {
		a.failedIndexes = failedIndexes
	}
	return err
}

// completeObservedAtomicWrites ends every part of an atomic write when a read has returned one. So the check of each
// key fails if its part is missing or late.
func (w *world) completeObservedAtomicWrites() {
	for _, read := range w.history.operations {
		observed := read.observedPut
		if observed == nil || observed.atomicWrite == nil || !observed.mayHaveEffect() {
			continue
		}
		for _, part := range observed.atomicWrite.parts {
			part.outcome, part.returnTime = outcomeSucceeded, min(part.returnTime, read.returnTime)
			if part.kind == kindPut {
				w.observeVersion(part, observed.version, 0)
			}
		}
	}
}
