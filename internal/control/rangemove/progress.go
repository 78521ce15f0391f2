package rangemove

import (
	"context"
	"fmt"
	"time"

	"github.com/corvane/certkv/internal/cluster/wire"
)

// minCatchUpTimeout is the least time that a copy gets for the writes that arrived during it.
const minCatchUpTimeout = 2 * time.Hour

// copyProgress ends a copy that writers outrun. A copy makes progress, however slowly, until it has as many keys as its
// source had at the start. All further keys were written meanwhile, and get as much time again, plus minCatchUpTimeout.
type copyProgress struct {
	remainingKeyCount       int64
	startedAt, progressedAt time.Time
}

func (d *driver) startProgress(ctx context.Context) (*copyProgress, error) {
	ctx, cancel := d.options.Clock.WithTimeout(ctx, chunkTimeout)
	defer cancel()
	stats, err := d.options.Groups.GetGroupStats(ctx, &wire.GetGroupStatsRequest{GroupId: d.record.SourceGroupId})
	if err != nil {
		return nil, fmt.Errorf("count the keys of group %d: %w", d.record.SourceGroupId, err)
	}
	now := d.options.Clock.Now()
	return &copyProgress{int64(stats.KeyCount), now, now}, nil
}

// recordChunk fails once the copy has timed out.
func (p *copyProgress) recordChunk(chunk *wire.MoveChunk, now time.Time) error {
	if p.remainingKeyCount > 0 {
		p.remainingKeyCount, p.progressedAt = p.remainingKeyCount-int64(len(chunk.Keys)), now
	}
	if timeout := minCatchUpTimeout + p.progressedAt.Sub(p.startedAt); now.Sub(p.progressedAt) > timeout {
		return fmt.Errorf("the copy has not caught up with the span's writes within %s", timeout)
	}
	return nil
}
