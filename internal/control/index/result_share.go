package index

import (
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/store"
)

const (
	// maxResultCount bounds the result table at about 1 GiB.
	maxResultCount = 25 << 19
	// A tenant may hold this multiple of the free capacity: 80% of the table if it is alone.
	resultShareRatio = 4
)

// refuseExcessWrites refuses the writes of the tenants that hold their share of the result table.
func (c *committer) refuseExcessWrites(pending *pendingCommit) {
	current := c.group.machine.GetSummary()
	maxTenantCount := resultShareRatio * (c.maxResultCount - current.ResultCount)
	if current.ResultCount >= maxTenantCount {
		pending.refuseCommands(wire.WriteStatus_WRITE_STATUS_TOO_MANY_RESULTS, func(command *pendingCommand) bool {
			return current.CountTenantResults(store.GetTenantID(command.GetFirstKey())) >= maxTenantCount
		})
	}
}
