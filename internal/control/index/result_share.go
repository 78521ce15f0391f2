package index

import (
	"slices"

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

// refuseExcessWrites removes from pending the writes of the tenants that hold their share of the result table.
func (c *committer) refuseExcessWrites(pending *pendingCommit) {
	current := c.group.machine.GetSummary()
	maxTenantCount := resultShareRatio * (c.maxResultCount - current.ResultCount)
	if current.ResultCount < maxTenantCount {
		return
	}
	refusal := state.Outcome{Status: wire.WriteStatus_WRITE_STATUS_TOO_MANY_RESULTS}
	commands, done := pending.commands, pending.done
	var admittedIndexes []int
	pending.commands = nil
	for index, command := range commands {
		if current.CountTenantResults(store.GetTenantID(command.GetFirstKey())) < maxTenantCount {
			pending.commands, admittedIndexes = append(pending.commands, command), append(admittedIndexes, index)
		}
	}
	pending.done = func(admitted commitResult, err error) {
		outcomes := slices.Repeat([]state.Outcome{refusal}, len(commands))
		for index, outcome := range admitted.outcomes {
			outcomes[admittedIndexes[index]] = outcome
		}
		done(commitResult{outcomes, admitted.position}, err)
	}
}
