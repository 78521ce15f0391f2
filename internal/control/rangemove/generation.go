package rangemove

import (
	"context"
	"fmt"

	"github.com/corvane/certkv/internal/cluster/wire"
)

// startGeneration first requires every group to report that it is not rolled back. A generation erases that
// evidence, and only an operator may accept the loss.
func (m *Mover) startGeneration(ctx context.Context) error {
	for _, groupID := range m.options.ListGroups() {
		statsCtx, cancel := m.options.Clock.WithTimeout(ctx, statsTimeout)
		stats, err := m.options.Groups.GetGroupStats(statsCtx, &wire.GetGroupStatsRequest{GroupId: groupID})
		cancel()
		switch {
		case err != nil:
			return fmt.Errorf("check group %d for a rollback: %w", groupID, err)
		case stats.IsRolledBack:
			return fmt.Errorf("group %d has lost committed entries, and waits for `certkv group accept-rollback`", groupID)
		}
	}
	return m.options.StartGeneration(ctx)
}
