package rangemove

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/pace"
)

// slowCopyClock advances by 3 hours before each step that has several chunks, which ends the contexts that time out by then.
type slowCopyClock struct {
	pace.SystemRuntime
	delay   time.Duration
	mutex   sync.Mutex
	cancels []context.CancelFunc
}

func (c *slowCopyClock) Now() time.Time { return time.Now().Add(c.delay) }

func (c *slowCopyClock) WithTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.cancels = append(c.cancels, cancel)
	return ctx, cancel
}

func (c *slowCopyClock) RunAll(count, limit int, task func(int)) {
	if count > 1 {
		c.delay += 3 * time.Hour
		for _, cancel := range c.cancels {
			cancel()
		}
	}
	c.SystemRuntime.RunAll(count, limit, task)
}

func TestSlowCopyThatProgressesIsNotCanceled(t *testing.T) {
	const keyCount = 3000
	e, clock := startEnvironment(t), &slowCopyClock{}
	e.preloadKeys(t, keyCount)
	require.NoError(t, repeatWhileCanceled(func() error {
		mover := e.newMover(Policy{})
		mover.options.Clock = clock
		return mover.MoveSpan(e.ctx, keyspan.ForTenant(tenantID), secondGroup)
	}))
	require.Greater(t, clock.delay, 2*minCatchUpTimeout)
	require.Equal(t, [2]uint64{0, keyCount}, e.getKeyCounts(t))
}

func TestCopyThatWritersOutrunTimesOut(t *testing.T) {
	startedAt, chunk := time.Now(), &wire.MoveChunk{Keys: make([][]byte, 100)}
	progress := &copyProgress{1000, startedAt, startedAt}
	hourCount := 1
	for ; hourCount < 100 && progress.recordChunk(chunk, startedAt.Add(time.Duration(hourCount)*time.Hour)) == nil; hourCount++ {
	}
	require.Equal(t, 10+10+2+1, hourCount)
}
