package rangemove

import (
	"bytes"
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index"
	"github.com/corvane/certkv/internal/control/index/indextest"
	"github.com/corvane/certkv/internal/platform/pace"
)

// slowLink fails the test for a chunk that could not be imported in time at 64 KiB/s, without waiting for that long.
type slowLink struct {
	*environment
	t          *testing.T
	verifiedAt sync.Map // by chunk, a time that precedes the start of the import's timeouts
}

func (l *slowLink) VerifyExport(ctx context.Context, request *wire.VerifyExportRequest) error {
	defer func() { l.verifiedAt.Store(request.Chunk, time.Now()) }()
	return l.environment.VerifyExport(ctx, request)
}

func (l *slowLink) StepMove(ctx context.Context, request *wire.StepMoveRequest) (*wire.StepMoveResponse, error) {
	if size := request.Chunk.SizeVT(); size > 64<<10 {
		deadline, _ := ctx.Deadline()
		require.Less(l.t, size, 140<<10, "so large an entry delays the heartbeats of its group")
		verifiedAt, _ := l.verifiedAt.Load(request.Chunk)
		require.Greater(l.t, deadline.Sub(verifiedAt.(time.Time)), time.Duration(size)*time.Second/(64<<10))
	}
	return l.environment.StepMove(ctx, request)
}

func TestChunksOfLongKeysFitASlowLink(t *testing.T) {
	const keyCount = 300
	e := startEnvironment(t)
	request := &wire.CommitRequest{GroupId: firstGroup}
	for number := range keyCount {
		request.Writes = append(request.Writes, e.NewPut(append(makeKey(number), bytes.Repeat([]byte("k"), 1000)...), nil))
	}
	_, err := indextest.Call(e.ctx, e.Cluster, (*index.Service).Commit, request)
	require.NoError(t, err)
	require.NoError(t, repeatWhileCanceled(func() error {
		mover := e.newMover(Policy{})
		mover.options.Groups = &slowLink{environment: e, t: t}
		return mover.MoveSpan(e.ctx, keyspan.ForTenant(tenantID), secondGroup)
	}))
	require.Equal(t, [2]uint64{0, keyCount}, e.getKeyCounts(t))
}

// delayingTarget is also the Mover's clock. It delays the first refusalCount chunks beyond the target's limit.
type delayingTarget struct {
	*environment
	pace.SystemRuntime
	refusalCount int
	delay        time.Duration
}

func (d *delayingTarget) Now() time.Time { return time.Now().Add(d.delay) }

func (d *delayingTarget) StepMove(ctx context.Context, request *wire.StepMoveRequest) (*wire.StepMoveResponse, error) {
	if request.Chunk == nil || d.refusalCount == 0 {
		return d.environment.StepMove(ctx, request)
	}
	d.refusalCount, d.delay = d.refusalCount-1, d.delay+8*time.Second
	delayed := request.CloneVT()
	delayed.Chunk.TimeMs -= time.Hour.Milliseconds()
	return d.environment.StepMove(ctx, delayed)
}

func TestDelayedChunkIsExportedAgainALimitedNumberOfTimes(t *testing.T) {
	e := startEnvironment(t)
	e.preloadKeys(t, 10)
	moveSpan := func(refusalCount int) error {
		target, mover := &delayingTarget{environment: e, refusalCount: refusalCount}, e.newMover(Policy{})
		mover.options.Groups, mover.options.Clock = target, target
		return mover.MoveSpan(e.ctx, keyspan.ForTenant(tenantID), secondGroup)
	}
	require.ErrorIs(t, moveSpan(100), ErrCanceled)
	require.NoError(t, repeatWhileCanceled(func() error { return moveSpan(2) }))
	require.Equal(t, [2]uint64{0, 10}, e.getKeyCounts(t))
}
