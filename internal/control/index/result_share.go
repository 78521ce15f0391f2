package index

import (
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/state"
	"github.com/corvane/certkv/internal/control/index/store"
)

const (
	// maxResultCount bounds the result table at about 1 GiB.
	maxResultCount = 25 << 19
	// A tenant may hold this multiple of the free capacity: 80% of the table if it is alone.
	resultShareRatio = 4
)

// removeExcessWrites removes from pending the writes of the tenants that hold their share of the result table.
// It returns their former indexes in ascending order.
func (c *committer) removeExcessWrites(pending *pendingCommit) (refusedIndexes []int) {
	current := c.group.machine.GetSummary()
	maxTenantCount := resultShareRatio * (c.maxResultCount - current.ResultCount)
	if current.ResultCount < maxTenantCount {
		return nil
	}
	var admitted []*pendingCommand
	for index, command := range pending.commands {
		if current.CountTenantResults(store.GetTenantID(command.GetFirstKey())) < maxTenantCount {
			admitted = append(admitted, command)
		} else {
			refusedIndexes = append(refusedIndexes, index)
		}
	}
	pending.commands = admitted
	return refusedIndexes
}

// insertRefusals returns the outcomes of all writes of a request. It does not change admitted, whose array the other
// requests of its entry share.
func insertRefusals(admitted []state.Outcome, refusedIndexes []int) []state.Outcome {
	if len(refusedIndexes) == 0 {
		return admitted
	}
	outcomes := make([]state.Outcome, 0, len(admitted)+len(refusedIndexes))
	for _, index := range refusedIndexes {
		count := index - len(outcomes)
		outcomes, admitted = append(outcomes, admitted[:count]...), admitted[count:]
		outcomes = append(outcomes, state.Outcome{Status: wire.WriteStatus_WRITE_STATUS_TOO_MANY_RESULTS})
	}
	return append(outcomes, admitted...)
}
