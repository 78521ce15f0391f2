package rangemove

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index"
	"github.com/corvane/certkv/internal/control/index/indextest"
	"github.com/corvane/certkv/internal/platform/pace"
)

const (
	firstGroup  = 2
	secondGroup = 3
	tenantID    = 7
	testTimeout = 5 * time.Minute
)

// environment is the Store and the Groups of a Mover.
type environment struct {
	*indextest.Cluster
	ctx      context.Context
	groupIDs []uint32
	// afterCall, if set, runs after each call of the Mover has taken effect. Its error replaces the reply.
	afterCall func(request any) error
	isPurged  atomic.Bool

	mutex    sync.Mutex
	revision uint64
	state    []byte
}

func startEnvironment(t *testing.T, furtherGroupIDs ...uint32) *environment {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	groupIDs := append([]uint32{firstGroup, secondGroup}, furtherGroupIDs...)
	return &environment{Cluster: indextest.Start(t, 3, groupIDs...), ctx: ctx, groupIDs: groupIDs}
}

func (e *environment) newMover(policy Policy) *Mover {
	listGroups := func() []uint32 { return e.groupIDs }
	hasTenant := func(id uint64) bool { return id == tenantID && !e.isPurged.Load() }
	return New(Options{
		Store: e, Groups: e, Maps: e.Maps, ListGroups: listGroups, HasTenant: hasTenant, Policy: policy,
		StartGeneration: e.startGeneration, AdoptGroups: func(context.Context) error { return nil }, Logger: slog.New(slog.DiscardHandler),
	})
}

func (e *environment) startMover(t *testing.T, policy Policy) *Mover {
	ctx, cancel := context.WithCancel(e.ctx)
	mover, running := e.newMover(policy), &sync.WaitGroup{}
	running.Go(func() { mover.Run(ctx) })
	t.Cleanup(func() {
		cancel()
		running.Wait()
	})
	return mover
}

// repeatWhileCanceled repeats a move for which a stalled machine has exceeded frozenTimeout.
func repeatWhileCanceled(move func() error) error {
	const maxAttemptCount = 5
	for attempt := 1; ; attempt++ {
		if err := move(); !errors.Is(err, ErrCanceled) || attempt == maxAttemptCount {
			return err
		}
	}
}

// moveSpan moves span to secondGroup.
func (e *environment) moveSpan(span *wire.Span) error {
	return repeatWhileCanceled(func() error { return e.newMover(Policy{}).MoveSpan(e.ctx, span, secondGroup) })
}

func (e *environment) LoadMoveState(context.Context) (uint64, []byte, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.revision, e.state, nil
}

func (e *environment) SaveMoveState(_ context.Context, expectedRevision uint64, state []byte, routes []*wire.Route) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if expectedRevision != e.revision {
		return fmt.Errorf("revision is %d, expected %d", e.revision, expectedRevision)
	}
	e.revision, e.state = e.revision+1, state
	if routes != nil {
		next := *e.Maps.Get()
		next.Epoch, next.Routes = next.Epoch+1, routes
		e.Maps.Publish(&next)
	}
	return e.injectFailure(state)
}

func (e *environment) injectFailure(request any) error {
	if e.afterCall == nil {
		return nil
	}
	return e.afterCall(request)
}

func callGroup[Q, R any](ctx context.Context, e *environment, method func(*index.Service, *Q, func(*R, error)), request *Q) (*R, error) {
	response, err := indextest.Call(ctx, e.Cluster, method, request)
	if err = errors.Join(err, e.injectFailure(request)); err != nil {
		return nil, err
	}
	return response, nil
}

func (e *environment) StepMove(ctx context.Context, request *wire.StepMoveRequest) (*wire.StepMoveResponse, error) {
	return callGroup(ctx, e, (*index.Service).StepMove, request)
}

func (e *environment) ExportMove(ctx context.Context, request *wire.ExportMoveRequest) (*wire.MoveChunk, error) {
	return callGroup(ctx, e, (*index.Service).ExportMove, request)
}

func (e *environment) VerifyExport(ctx context.Context, request *wire.VerifyExportRequest) error {
	_, err := callGroup(ctx, e, (*index.Service).VerifyExport, request)
	return err
}

func (e *environment) SuggestSpan(ctx context.Context, request *wire.SuggestSpanRequest) (*wire.SuggestSpanResponse, error) {
	return callGroup(ctx, e, (*index.Service).SuggestSpan, request)
}

func (e *environment) GetGroupStats(ctx context.Context, request *wire.GetGroupStatsRequest) (*wire.GetGroupStatsResponse, error) {
	return callGroup(ctx, e, (*index.Service).GetGroupStats, request)
}

func makeKey(number int) []byte {
	return fmt.Appendf(wire.AppendIndexKey(nil, tenantID, nil), "%05d", number)
}

func (e *environment) preloadKeys(t *testing.T, count int) {
	request := &wire.CommitRequest{GroupId: firstGroup}
	for number := range count {
		request.Writes = append(request.Writes, e.NewPut(makeKey(number), nil))
	}
	_, err := indextest.Call(e.ctx, e.Cluster, (*index.Service).Commit, request)
	require.NoError(t, err)
}

// commitWrite follows the routes, as a gateway does.
func (e *environment) commitWrite(write *wire.Write) (*wire.WriteResult, error) {
	for {
		request := &wire.CommitRequest{GroupId: e.Maps.Get().FindIndexGroup(write.Key), Writes: []*wire.Write{write}}
		response, err := indextest.Call(e.ctx, e.Cluster, (*index.Service).Commit, request)
		if err != nil {
			return nil, err
		}
		if result := response.Results[0]; result.Status != wire.WriteStatus_WRITE_STATUS_NOT_OWNED {
			return result, nil
		}
		pace.Sleep(e.ctx, time.Millisecond)
	}
}

func (e *environment) getHead(key []byte) (*wire.Head, error) {
	for {
		request := &wire.LookupRequest{GroupId: e.Maps.Get().FindIndexGroup(key), Keys: [][]byte{key}}
		response, err := indextest.Call(e.ctx, e.Cluster, (*index.Service).Lookup, request)
		if err != nil {
			return nil, err
		}
		if len(response.UnownedIndexes) == 0 {
			head := &wire.Head{}
			return head, head.UnmarshalVT(response.Heads[0])
		}
		pace.Sleep(e.ctx, time.Millisecond)
	}
}

// overwriteKey is the key's only writer, so each read and each condition must see its last write.
func (e *environment) overwriteKey(key []byte) error {
	previous, err := e.getHead(key)
	if err != nil {
		return err
	}
	write := e.NewPut(key, fmt.Append(nil, previous.Version))
	write.Condition = &wire.Condition{MatchVersions: []uint64{previous.Version}}
	result, err := e.commitWrite(write)
	if err != nil {
		return err
	}
	repeated, repeatErr := e.commitWrite(write)
	head, err := e.getHead(key)
	if result.Version <= previous.Version || repeated.GetVersion() != result.Version || head.GetVersion() != result.Version {
		return errors.Join(fmt.Errorf("key %q: previous %v, result %v, repeated result %v, head %v", key, previous, result, repeated, head), repeatErr, err)
	}
	return nil
}

func (e *environment) getKeyCounts(t *testing.T) (counts [2]uint64) {
	for position, groupID := range []uint32{firstGroup, secondGroup} {
		stats, err := indextest.Call(e.ctx, e.Cluster, (*index.Service).GetGroupStats, &wire.GetGroupStatsRequest{GroupId: groupID})
		require.NoError(t, err)
		counts[position] = stats.KeyCount
	}
	return counts
}

func TestWritesStayCorrectWhileTheirRangeMoves(t *testing.T) {
	e := startEnvironment(t)
	e.preloadKeys(t, 3000)
	var isDone atomic.Bool
	var writers errgroup.Group
	for writer := range 8 {
		writers.Go(func() (err error) {
			for err == nil && !isDone.Load() {
				err = e.overwriteKey(makeKey(writer * 400))
			}
			return err
		})
	}
	mover := e.startMover(t, Policy{Interval: time.Hour})
	for _, groupID := range []uint32{secondGroup, firstGroup, secondGroup, firstGroup} {
		require.NoError(t, repeatWhileCanceled(func() error { return mover.Move(e.ctx, &wire.Span{Start: makeKey(100), End: makeKey(2500)}, groupID) }))
	}
	isDone.Store(true)
	require.NoError(t, writers.Wait())
	require.Equal(t, [2]uint64{3000, 0}, e.getKeyCounts(t))
	require.Len(t, e.Maps.Get().Routes, 1)
}

func TestNewDriverFinishesAfterACrashAtAnyCall(t *testing.T) {
	e := startEnvironment(t)
	e.preloadKeys(t, 10)
	for crashAt, hasCrashed := 1, true; hasCrashed; crashAt++ {
		ctx, crash := context.WithCancel(e.ctx)
		callCount := 0
		e.afterCall = func(any) error {
			if callCount++; callCount == crashAt {
				crash()
			}
			return ctx.Err()
		}
		target := firstGroup + secondGroup - e.Maps.Get().FindIndexGroup(makeKey(0))
		hasCrashed = e.newMover(Policy{}).MoveSpan(ctx, keyspan.ForTenant(tenantID), target) != nil
		crash()
		e.afterCall = nil
		_, err := e.newMover(Policy{}).resumeMove(e.ctx)
		require.NoError(t, err)

		var expectedCounts [2]uint64
		expectedCounts[e.Maps.Get().FindIndexGroup(makeKey(0))-firstGroup] = 10
		require.Equal(t, expectedCounts, e.getKeyCounts(t), "crash at call %d", crashAt)
		require.NoError(t, e.overwriteKey(makeKey(0)))
		require.True(t, hasCrashed || crashAt > 10)
	}
}

func TestFailedCopyCancelsTheMove(t *testing.T) {
	e := startEnvironment(t)
	e.preloadKeys(t, 10)
	e.afterCall = func(request any) error {
		if step, ok := request.(*wire.StepMoveRequest); ok && step.Chunk.GetIsFinal() {
			return errors.New("target is unreachable")
		}
		return nil
	}
	require.ErrorIs(t, e.startMover(t, Policy{Interval: time.Hour}).Move(e.ctx, keyspan.ForTenant(tenantID), secondGroup), ErrCanceled)
	require.Equal(t, [2]uint64{10, 0}, e.getKeyCounts(t))
	require.NoError(t, e.overwriteKey(makeKey(0)))
}

func TestNewGroupGetsHalfOfOneTenant(t *testing.T) {
	e := startEnvironment(t)
	e.preloadKeys(t, 1000)
	e.startMover(t, Policy{Interval: 10 * time.Millisecond, MinKeyDifference: 100, MaxKeyCount: 250})
	for e.getKeyCounts(t) != [2]uint64{500, 500} {
		require.True(t, pace.Sleep(e.ctx, 10*time.Millisecond))
	}
	require.Len(t, e.Maps.Get().Routes, 2, "adjacent spans coalesce")
}

func TestRoutesInsideAPurgedTenantAreMerged(t *testing.T) {
	e := startEnvironment(t)
	mover := e.newMover(Policy{})
	withoutTenants := &wire.Span{Start: keyspan.ForTenant(tenantID + 5).Start}
	for _, span := range []*wire.Span{{Start: makeKey(1), End: makeKey(2)}, {Start: makeKey(3), End: keyspan.ForTenant(tenantID).End}, withoutTenants} {
		require.NoError(t, repeatWhileCanceled(func() error { return mover.MoveSpan(e.ctx, span, secondGroup) }))
	}
	countRoutesAfterPlanning := func() int {
		for delay := time.Duration(0); delay == 0; {
			require.NoError(t, repeatWhileCanceled(func() (err error) {
				delay, err = mover.rebalance(e.ctx)
				return err
			}))
		}
		return len(e.Maps.Get().Routes)
	}
	require.Equal(t, 6, countRoutesAfterPlanning())
	e.isPurged.Store(true)
	require.Equal(t, 2, countRoutesAfterPlanning())
	require.Equal(t, withoutTenants.Start, e.Maps.Get().Routes[1].Start)
}

func TestInvalidMoveIsRefused(t *testing.T) {
	mover := (&environment{Cluster: &indextest.Cluster{}, groupIDs: []uint32{firstGroup, secondGroup}}).newMover(Policy{})
	require.ErrorIs(t, mover.Move(t.Context(), &wire.Span{Start: makeKey(2), End: makeKey(1)}, secondGroup), ErrInvalidMove)
	require.ErrorContains(t, mover.Move(t.Context(), &wire.Span{}, 9), "group_id is 9")
}

func TestPlans(t *testing.T) {
	policy := Policy{}.withDefaults()
	bySize := func(keyCount uint64) []plan {
		return []plan{{&wire.SuggestSpanRequest{GroupId: 2, MaxKeyCount: keyCount}, 3}}
	}
	for name, test := range map[string]struct {
		groups   []groupStats
		expected []plan
	}{
		"one group":              {[]groupStats{{2, 9e6, 9e6, true, false}}, nil},
		"small and quiet":        {[]groupStats{{2, 9e5, 5e5, true, false}, {3, 0, 0, true, false}}, nil},
		"large, busy and even":   {[]groupStats{{2, 35e6, 1e6, true, false}, {3, 30e6, 8e5, true, false}}, nil},
		"uneven size":            {[]groupStats{{2, 9e6, 0, true, false}, {3, 1e6, 0, true, false}, {4, 5e6, 0, true, false}}, bySize(500_000)},
		"new group":              {[]groupStats{{2, 100, 0, true, false}, {4, 0, 0, true, false}, {3, 0, 0, false, false}}, bySize(50)},
		"new group without keys": {[]groupStats{{2, 0, 0, true, false}, {3, 0, 0, false, false}}, nil},
		"uneven load": {
			[]groupStats{{2, 10, 1e6, true, false}, {3, 10, 5e5, true, false}},
			[]plan{{&wire.SuggestSpanRequest{GroupId: 2, MaxKeyCount: 500_000, LoadShare: 0.25}, 3}},
		},
	} {
		require.Equal(t, test.expected, policy.planMoves(test.groups), name)
	}
}

func TestFullRouteTableAllowsOnlyMovesThatAddNoRoute(t *testing.T) {
	e := startEnvironment(t)
	full := *e.Maps.Get()
	makeLongKey := func(number int) []byte { return append(makeKey(number), make([]byte, 1000)...) }
	for number := range maxRouteTableBytes / 1000 {
		full.Routes = append(full.Routes, &wire.Route{Start: makeLongKey(number), GroupId: uint32(secondGroup - number%2)})
	}
	full.Epoch++
	e.Maps.Publish(&full)
	mover := e.newMover(Policy{})
	require.ErrorIs(t, mover.MoveSpan(e.ctx, keyspan.ForTenant(tenantID-1), secondGroup), ErrInvalidMove)
	require.NoError(t, repeatWhileCanceled(func() error {
		return mover.MoveSpan(e.ctx, &wire.Span{Start: makeLongKey(1), End: makeLongKey(2)}, secondGroup)
	}))
	require.Len(t, e.Maps.Get().Routes, len(full.Routes)-2)
}

func TestMoveIsCanceledIfASecondReplicaRefusesAChunk(t *testing.T) {
	e := startEnvironment(t)
	e.preloadKeys(t, 10)
	e.afterCall = func(request any) error {
		if _, isVerification := request.(*wire.VerifyExportRequest); isVerification {
			return rpc.Errorf(rpc.CodeInvalid, "a replica is damaged")
		}
		return nil
	}
	require.ErrorIs(t, e.newMover(Policy{}).MoveSpan(e.ctx, &wire.Span{Start: makeKey(0), End: makeKey(10)}, secondGroup), ErrCanceled)
	require.EqualValues(t, firstGroup, e.Maps.Get().FindIndexGroup(makeKey(0)))
}
