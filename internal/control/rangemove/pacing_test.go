package rangemove

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/state"
	"github.com/corvane/certkv/internal/platform/pace"
)

// stoppedClock makes every step take no time, and counts the pauses after full chunks.
type stoppedClock struct {
	pace.SystemRuntime
	now        time.Time
	pauseCount int
}

func (c *stoppedClock) Now() time.Time { return c.now }

func (c *stoppedClock) Sleep(ctx context.Context, duration time.Duration) bool {
	if duration == state.MaxChunkKeyCount*minDurationPerKey {
		c.pauseCount++
	}
	return c.SystemRuntime.Sleep(ctx, duration)
}

func TestDriverPacesACopyOnlyBelowFeatureLevel3(t *testing.T) {
	e := startEnvironment(t)
	e.preloadKeys(t, 3*state.MaxChunkKeyCount)
	countPauses := func(featureLevel, targetGroup uint32) int {
		e.publishSettings(&wire.Settings{FeatureLevel: featureLevel})
		clock := &stoppedClock{now: time.Now()}
		require.NoError(t, repeatWhileCanceled(func() error {
			mover := e.newMover(Policy{})
			mover.options.Clock = clock
			return mover.MoveSpan(e.ctx, keyspan.ForTenant(tenantID), targetGroup)
		}))
		return clock.pauseCount
	}
	require.GreaterOrEqual(t, countPauses(release.FeatureLevel2, secondGroup), 2)
	require.Zero(t, countPauses(release.FeatureLevel3, firstGroup))
}
