// Package rangemove moves spans of keys between index groups, on the root group's leader. A group has one move at a
// time, and the moves of different groups run together in rounds.
//
// The target copies the span while the source still serves it. Then the source freezes writes, the
// target imports the last changes, the source releases the span, the target activates it, the routes
// change, and the source purges its heads. Until the release, a failure cancels the move.
package rangemove

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/index/store"
	"github.com/corvane/certkv/internal/platform/pace"
)

const (
	// An unfinished move may have released a span that nobody serves yet, so it is resumed soon.
	resumeDelay = 100 * time.Millisecond
	// All routes travel in one log entry.
	maxRouteTableBytes = consensus.MaxEntryBytes / 2
	// The longest useful boundary is the successor of a key.
	maxBoundaryBytes = store.MaxKeySize + 1
)

// ErrInvalidMove reports a request for a move that cannot be made.
var ErrInvalidMove = errors.New("invalid range move")

// Store is a replicated cell in the root group.
type Store interface {
	// LoadMoveState reads the cell linearizably. Afterwards Options.Maps has the routes of that revision
	// or a later one.
	LoadMoveState(ctx context.Context) (revision uint64, state []byte, err error)
	// SaveMoveState fails unless the revision is expectedRevision. Otherwise it atomically increments the
	// revision, stores state and, if routes is not nil, publishes a map with those routes.
	SaveMoveState(ctx context.Context, expectedRevision uint64, state []byte, routes []*wire.Route) error
}

// Options configures a Mover.
type Options struct {
	Store  Store
	Groups Groups
	Maps   *clustermap.Holder
	// ListGroups returns the index groups that may store keys.
	ListGroups func() []uint32
	// HasTenant reports whether a tenant exists and is not purged. Only Run calls it.
	HasTenant func(tenantID uint64) bool
	// HasAtomicWrites, unless nil, reports the tenants that one group must own.
	HasAtomicWrites func(tenantID uint64) bool
	// StartGeneration records a loss of log entries, which replaces the move state by a pending route repair.
	StartGeneration func(ctx context.Context) error
	// AdoptGroups precedes a route repair. After it has returned nil, ListGroups includes the groups that the root group had lost.
	AdoptGroups func(ctx context.Context) error
	Policy      Policy
	// Clock times the steps of a move. The default is the system's.
	Clock  pace.Runtime
	Logger *slog.Logger
}

// Mover plans and drives moves.
type Mover struct {
	options         Options
	requests        chan moveRequest
	loadCooldownEnd time.Time // owned by Run
}

type moveRequest struct {
	span       *wire.Span
	groupID    uint32
	isAdoption bool
	result     chan error
}

// New returns a Mover that is idle until Run.
func New(options Options) *Mover {
	options.Logger = cmp.Or(options.Logger, slog.Default())
	options.Clock = cmp.Or[pace.Runtime](options.Clock, pace.SystemRuntime{})
	options.Policy = options.Policy.withDefaults()
	return &Mover{options: options, requests: make(chan moveRequest)}
}

// Run resumes an unfinished move, and then makes requested and planned moves until ctx ends. The caller
// runs it while its node leads the root group.
func (m *Mover) Run(ctx context.Context) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	_, replaced := m.options.Maps.Watch()
	for isResuming := true; ; {
		var isAdoption bool
		var err error
		delay := m.options.Policy.Interval
		select {
		case <-ctx.Done():
			return
		case request := <-m.requests:
			isAdoption, err = m.serveRequests(ctx, request)
		case <-replaced: // The root group changes the map when it requests a route repair.
			_, replaced = m.options.Maps.Watch()
			if recorded, err := m.loadDriver(ctx); err != nil || recorded.record.IsRepairPending() {
				isResuming = true
				timer.Reset(0)
			}
			continue
		case <-timer.C:
			if isResuming {
				err = m.ResumeMove(ctx)
			} else {
				delay, err = m.rebalance(ctx)
			}
		}
		if err != nil && ctx.Err() == nil {
			m.options.Logger.Warn("range move failed", "error", err)
		}
		isResuming = err != nil || isAdoption
		if errors.Is(err, errRepairIncomplete) {
			delay = repairRetryDelay
		} else if isResuming {
			delay = resumeDelay
		}
		timer.Reset(delay)
	}
}

// serveRequests serves first together with the requests that are waiting, up to an adoption.
func (m *Mover) serveRequests(ctx context.Context, first moveRequest) (hasAdoption bool, err error) {
	requests := []moveRequest{first}
	for isWaiting := true; isWaiting && !requests[len(requests)-1].isAdoption; {
		select {
		case request := <-m.requests:
			requests = append(requests, request)
		default:
			isWaiting = false
		}
	}
	var goals []Goal
	for _, request := range requests {
		if !request.isAdoption {
			goals = append(goals, Goal{Span: request.span, GroupID: request.groupID})
		}
	}
	finish := func(index int, result error) {
		requests[index].result <- result
		err = errors.Join(err, result)
	}
	m.reachGoals(ctx, goals, finish)
	if hasAdoption = len(goals) < len(requests); hasAdoption {
		finish(len(goals), m.adoptSpan(ctx, &requests[len(goals)]))
	}
	return hasAdoption, err
}

// Move returns nil once groupID owns all of span and the previous owners have purged it. It needs Run,
// and continues there if ctx ends after the move has started.
func (m *Mover) Move(ctx context.Context, span *wire.Span, groupID uint32) error {
	return m.submitRequest(ctx, span, groupID, false)
}

// AdoptSpan gives groupID the keys of span for which a route repair found no owner. They start absent, unless the group
// stores them. If every key has an owner, it restores those that the group stores without owning them. It needs Run.
func (m *Mover) AdoptSpan(ctx context.Context, span *wire.Span, groupID uint32) error {
	return m.submitRequest(ctx, span, groupID, true)
}

func (m *Mover) submitRequest(ctx context.Context, span *wire.Span, groupID uint32, isAdoption bool) error {
	if !keyspan.IsBeforeEnd(span.Start, span.End) {
		return fmt.Errorf("%w: start %q is not before end %q", ErrInvalidMove, span.Start, span.End)
	}
	if size := max(len(span.Start), len(span.End)); size > maxBoundaryBytes {
		return fmt.Errorf("%w: start or end has %d bytes, with the tenant id; the limit is %d", ErrInvalidMove, size, maxBoundaryBytes)
	}
	if groupIDs := m.options.ListGroups(); !slices.Contains(groupIDs, groupID) {
		return fmt.Errorf("%w: group_id is %d, expected one of %v", ErrInvalidMove, groupID, groupIDs)
	}
	request := moveRequest{span, groupID, isAdoption, make(chan error, 1)}
	for requests := m.requests; ; requests = nil {
		select {
		case requests <- request:
		case err := <-request.result:
			return err
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// ResumeMove finishes the recorded move, if there is one. It must not run concurrently with Run.
func (m *Mover) ResumeMove(ctx context.Context) error {
	_, err := m.resumeMove(ctx)
	return err
}

// loadDriver returns the driver of the outermost record, which is the only one during a route repair.
func (m *Mover) loadDriver(ctx context.Context) (*driver, error) {
	recorded, err := m.loadRound(ctx)
	if err != nil {
		return nil, err
	}
	return recorded.newDriver(recorded.records[0]), nil
}

// resumeMove finishes the recorded moves or route repair if necessary, and returns their round.
func (m *Mover) resumeMove(ctx context.Context) (*round, error) {
	recorded, err := m.loadRound(ctx)
	if err != nil {
		return nil, err
	}
	if first := recorded.records[0]; first.IsRepairPending() {
		return recorded, recorded.newDriver(first).repairRoutes(ctx, nil)
	}
	err = errors.Join(slices.DeleteFunc(recorded.finishMoves(ctx), func(err error) bool { return errors.Is(err, ErrCanceled) })...)
	if errors.Is(err, errRepairRequired) {
		err = errors.Join(err, m.startGeneration(ctx))
	}
	if err != nil {
		return nil, fmt.Errorf("resume: %w", err)
	}
	return recorded, nil
}
