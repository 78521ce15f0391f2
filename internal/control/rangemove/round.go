package rangemove

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/cluster/wire"
)

const lockPollInterval = time.Millisecond

// round is the content of the root group's cell: a route repair, or moves of which no two share a group.
//
// The moves copy and purge concurrently, but only records[0] may be between its freeze and its routes. So at most one
// span is released under the routes of one epoch, and a route repair has to settle only that move.
type round struct {
	*Mover
	// isLocked guards revision and the records. It is polled, because a simulated task must not block on a mutex.
	isLocked atomic.Bool
	revision uint64
	records  []*wire.MoveRecord
	// hasFailedSave forbids later saves, which would store an edit without its routes.
	hasFailedSave bool
	// hasFailedMove makes the other moves give up their copies, so that the failed one is resumed soon.
	hasFailedMove atomic.Bool
}

var errRoundFailed = errors.New("another move of the round has failed")

func (m *Mover) loadRound(ctx context.Context) (*round, error) {
	revision, state, err := m.options.Store.LoadMoveState(ctx)
	if err != nil {
		return nil, fmt.Errorf("load the move record: %w", err)
	}
	first := &wire.MoveRecord{}
	if err := first.UnmarshalVT(state); err != nil {
		return nil, fmt.Errorf("decode the move record of revision %d: %w", revision, err)
	}
	records := append([]*wire.MoveRecord{first}, first.ConcurrentMoves...)
	first.ConcurrentMoves = nil
	return &round{Mover: m, revision: revision, records: records}, nil
}

func (r *round) newDriver(record *wire.MoveRecord) *driver { return &driver{round: r, record: record} }

func (r *round) getLastNumber() (number uint64) {
	for _, record := range r.records {
		number = max(number, record.Number)
	}
	return number
}

// finishMoves returns the result of driver.finishMove for each record that was unfinished, in the present order.
func (r *round) finishMoves(ctx context.Context) []error {
	records := slices.Clone(r.records)
	results := make([]error, len(records))
	r.options.Clock.RunAll(len(records), len(records), func(index int) {
		record, startedAt := records[index], r.options.Clock.Now()
		if record.Number == 0 || record.IsFinished {
			return
		}
		if err := r.newDriver(record).finishMove(ctx); err != nil {
			results[index] = fmt.Errorf("move %d from group %d to group %d: %w", record.Number, record.SourceGroupId, record.TargetGroupId, err)
			r.hasFailedMove.CompareAndSwap(false, !errors.Is(err, ErrCanceled))
			return
		}
		r.options.Logger.Info("moved a range", "move_number", record.Number, "source_group_id", record.SourceGroupId,
			"target_group_id", record.TargetGroupId, "duration", r.options.Clock.Now().Sub(startedAt))
	})
	return results
}

func (r *round) runLocked(ctx context.Context, action func() error) error {
	for !r.isLocked.CompareAndSwap(false, true) {
		if !r.options.Clock.Sleep(ctx, lockPollInterval) {
			return ctx.Err()
		}
	}
	defer r.isLocked.Store(false)
	return action()
}

// saveEdit stores the records after edit, which may be nil, together with routes.
func (r *round) saveEdit(ctx context.Context, routes []*wire.Route, edit func()) error {
	return r.runLocked(ctx, func() error {
		if edit != nil {
			edit()
		}
		return r.saveLocked(ctx, routes)
	})
}

func (r *round) saveLocked(ctx context.Context, routes []*wire.Route) error {
	if r.hasFailedSave {
		return errRoundFailed
	}
	first := r.records[0].CloneVT()
	first.ConcurrentMoves = r.records[1:]
	encoded, err := first.MarshalVT()
	if err == nil {
		err = r.options.Store.SaveMoveState(ctx, r.revision, encoded, routes)
	}
	if r.hasFailedSave = err != nil; err != nil {
		return fmt.Errorf("save move %d at revision %d: %w", first.Number, r.revision, err)
	}
	r.revision++
	return nil
}

// checkRevisionLocked also brings the routes of Options.Maps up to date.
func (r *round) checkRevisionLocked(ctx context.Context) (isRead bool, err error) {
	revision, _, err := r.options.Store.LoadMoveState(ctx)
	if err == nil && revision != r.revision {
		return true, fmt.Errorf("the move record has revision %d, expected %d", revision, r.revision)
	}
	return err == nil, err
}

// acquireRelease reports whether the move of record may now be frozen.
func (r *round) acquireRelease(ctx context.Context, record *wire.MoveRecord) (isAcquired bool, err error) {
	err = r.runLocked(ctx, func() error {
		first := r.records[0]
		isHeld := first.IsReleasing && !first.IsRouted && !first.IsFinished
		if isAcquired = len(r.records) == 1 || !isHeld || first == record; len(r.records) == 1 || isHeld {
			return nil
		}
		r.records[slices.Index(r.records, record)], r.records[0] = first, record
		record.IsReleasing = true
		if err := r.saveLocked(ctx, nil); err != nil {
			return err
		}
		_, err := r.checkRevisionLocked(ctx)
		return err
	})
	return isAcquired, err
}
