package node

import (
	"context"
	"time"

	"github.com/corvane/certkv/internal/cluster/erasure"
)

// RepeatErasure calls runPass as often as the cluster's erasure period requires, until ctx ends.
func (b *Base) RepeatErasure(ctx context.Context, runPass func(context.Context) error) {
	getPeriod := func() time.Duration {
		return time.Duration(b.Maps.Get().Settings.GetErasurePeriodMs()) * time.Millisecond
	}
	schedule := erasure.Schedule{NodeID: b.Identity.NodeID, GetPeriod: getPeriod, RunPass: runPass, Problems: b.Router.Problems, Logger: b.Logger}
	schedule.Run(ctx)
}
