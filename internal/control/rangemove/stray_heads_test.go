package rangemove

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index"
	"github.com/corvane/certkv/internal/control/index/state"
	"github.com/corvane/certkv/internal/platform/pace"
)

func (e *environment) FindStrayHeads(ctx context.Context, request *wire.FindStrayHeadsRequest) (*wire.StrayHeads, error) {
	return callGroup(ctx, e, (*index.Service).FindStrayHeads, request)
}

func (e *environment) publishSettings(settings *wire.Settings) {
	next := *e.Maps.Get()
	next.Epoch, next.Settings = next.Epoch+1, settings
	e.Maps.Publish(&next)
}

// commitEntry takes an entry that may be applied more than once.
func (e *environment) commitEntry(t *testing.T, groupID uint32, entry *wire.IndexEntry) {
	for attempt, failures := 0, make(chan error, 1); ; attempt++ {
		e.Hosts[attempt%len(e.Hosts)].Replica(groupID).Propose(state.EncodeEntry(entry), func(_ any, err error) { failures <- err })
		if <-failures == nil {
			return
		}
		require.True(t, pace.Sleep(e.ctx, releasePollInterval), "group %d has no leader", groupID)
	}
}

// eraseOwnership leaves what a canceled move of a suspended group did at feature level 1: heads, but no spans.
func (e *environment) eraseOwnership(t *testing.T, groupID uint32) {
	recorded, err := e.newMover(Policy{}).loadDriver(e.ctx)
	require.NoError(t, err)
	keyless := &wire.Span{End: []byte{0}}
	e.commitEntry(t, groupID, &wire.IndexEntry{InitialSpans: []*wire.Span{keyless}})
	if number := recorded.record.Number; number > 0 { // The group admits moves again after an assignment.
		e.commitEntry(t, groupID, &wire.IndexEntry{Repair: &wire.RepairGroupRequest{
			Number: number, Assignment: &wire.SpanAssignment{Spans: []*wire.Span{keyless}},
		}})
	}
	for _, phase := range []wire.MovePhase{state.PhaseExporting, state.PhaseFrozen, state.PhaseReleased, state.PhasePurged} {
		step := &wire.StepMoveRequest{Number: recorded.record.Number + 1, Span: keyless, Phase: phase}
		e.commitEntry(t, groupID, &wire.IndexEntry{MoveStep: step})
	}
	e.commitEntry(t, groupID, &wire.IndexEntry{IsSuspension: true})
	claimed, err := e.RepairGroup(e.ctx, &wire.RepairGroupRequest{GroupId: groupID})
	require.NoError(t, err)
	require.Empty(t, claimed.Spans)
	require.NoError(t, e.startGeneration(e.ctx))
}

// adoptErasedSpans leaves what an adoption by secondGroup did before repairs searched for stray heads.
func (e *environment) adoptErasedSpans(t *testing.T) {
	e.eraseOwnership(t, firstGroup)
	repair, err := e.newMover(Policy{}).loadDriver(e.ctx)
	require.NoError(t, err)
	claims, err := repair.sealGroups(e.ctx)
	require.NoError(t, err)
	claims[1].assigned, repair.record.IsFinished = resolveClaims(nil), true
	require.NoError(t, errors.Join(repair.deliverAssignments(e.ctx, claims), repair.saveEdit(e.ctx, []*wire.Route{{GroupId: secondGroup}}, nil)))
}

func (e *environment) getVersion(t *testing.T, key []byte) uint64 {
	head, err := e.getHead(key)
	require.NoError(t, err)
	return head.Version
}

func TestRepairReturnsErasedSpansToTheGroupWithTheirHeads(t *testing.T) {
	e := startEnvironment(t)
	e.preloadKeys(t, 20)
	expectedVersion := e.getVersion(t, makeKey(5))
	e.eraseOwnership(t, firstGroup)
	reported, err := (&wire.MoveRecord{Number: firstRepairNumber, UnownedSpans: []*wire.Span{{}}}).MarshalVT()
	require.NoError(t, errors.Join(err, e.SaveMoveState(e.ctx, e.revision, reported, nil)))

	require.NoError(t, repeatWhileCanceled(func() error {
		return e.newMover(Policy{}).adoptSpan(e.ctx, &moveRequest{span: &wire.Span{}, groupID: secondGroup})
	}))
	require.Equal(t, expectedVersion, e.getVersion(t, makeKey(5)))
}

func TestOutdatedStrayHeadsDoNotReturnWithoutAnOperator(t *testing.T) {
	e := startEnvironment(t)
	e.preloadKeys(t, 20)
	e.adoptErasedSpans(t)
	written, err := e.commitWrite(e.NewPut(makeKey(30), nil))
	require.NoError(t, err)
	e.eraseOwnership(t, secondGroup)

	mover := e.newMover(Policy{})
	for range 2 { // The first attempt may only find a higher number.
		require.ErrorIs(t, mover.ResumeMove(e.ctx), errRepairIncomplete)
	}
	recorded, err := mover.loadDriver(e.ctx)
	require.NoError(t, err)
	require.Len(t, recorded.record.StrayHeads, 2)
	require.NoError(t, repeatWhileCanceled(func() error { return mover.adoptSpan(e.ctx, &moveRequest{span: &wire.Span{}, groupID: secondGroup}) }))
	require.Equal(t, written.Version, e.getVersion(t, makeKey(30)))
	require.Zero(t, e.getVersion(t, makeKey(5)))
}

func TestSpanWithStrayHeadsCannotStartEmpty(t *testing.T) {
	all := resolveClaims(nil)
	claims := []*claim{{groupID: firstGroup, strayHeads: all}, {groupID: secondGroup}}
	require.ErrorIs(t, assignAdopted(claims, all, secondGroup), ErrInvalidMove)
	require.NoError(t, assignAdopted(claims, all, firstGroup))
}

func TestOperatorRestoresStrayHeadsAfterAnAdoption(t *testing.T) {
	e := startEnvironment(t)
	e.preloadKeys(t, 20)
	expectedVersion := e.getVersion(t, makeKey(5))
	e.adoptErasedSpans(t)
	written, err := e.commitWrite(e.NewPut(makeKey(6), nil))
	require.NoError(t, err)
	e.publishSettings(&wire.Settings{FeatureLevel: release.FeatureLevel2})

	mover, request := e.newMover(Policy{}), &moveRequest{span: &wire.Span{}, groupID: firstGroup}
	e.afterCall = func(request any) error {
		if _, isExport := request.(*wire.ExportMoveRequest); isExport {
			return errors.New("the source has no leader")
		}
		return nil
	}
	require.ErrorIs(t, mover.adoptSpan(e.ctx, request), ErrCanceled)
	e.afterCall = nil
	require.NoError(t, repeatWhileCanceled(func() error { return mover.adoptSpan(e.ctx, request) }))
	require.Equal(t, expectedVersion, e.getVersion(t, makeKey(5)))
	require.Equal(t, written.Version, e.getVersion(t, makeKey(6)))
	require.Equal(t, [2]uint64{20, 0}, e.getKeyCounts(t))
}

func TestSuspensionDuringAPendingRepairPausesCollectionAgain(t *testing.T) {
	e := startEnvironment(t)
	require.NoError(t, e.startGeneration(e.ctx))
	e.publishSettings(&wire.Settings{IsCollectionPaused: false})
	e.commitEntry(t, firstGroup, &wire.IndexEntry{IsSuspension: true})

	for mover := e.newMover(Policy{}); mover.ResumeMove(e.ctx) != nil; {
		require.NoError(t, e.ctx.Err())
	}
	require.True(t, e.isOwner(t, firstGroup, makeKey(0)))
	require.True(t, e.Maps.Get().Settings.IsCollectionPaused)
}
