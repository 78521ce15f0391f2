// Package rangemove moves spans of keys between index groups, one at a time, on the root group's leader.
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
	options  Options
	requests chan moveRequest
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
	return &Mover{options, make(chan moveRequest)}
}

// Run resumes an unfinished move, and then makes requested and planned moves until ctx ends. The caller
// runs it while its node leads the root group.
func (m *Mover) Run(ctx context.Context) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	_, replaced := m.options.Maps.Watch()
	for isResuming := true; ; {
		var request moveRequest
		var err error
		delay := m.options.Policy.Interval
		select {
		case <-ctx.Done():
			return
		case request = <-m.requests:
			if request.isAdoption {
				err = m.adoptSpan(ctx, &request)
			} else {
				err = m.MoveSpan(ctx, request.span, request.groupID)
			}
			request.result <- err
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
		isResuming = err != nil || request.isAdoption
		if errors.Is(err, errRepairIncomplete) {
			delay = repairRetryDelay
		} else if isResuming {
			delay = resumeDelay
		}
		timer.Reset(delay)
	}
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

// MoveSpan makes one move for each route that overlaps span and belongs to another group. It must not
// run concurrently with Run.
func (m *Mover) MoveSpan(ctx context.Context, span *wire.Span, groupID uint32) error {
	return m.moveParts(ctx, span, groupID, false)
}

func (m *Mover) moveParts(ctx context.Context, span *wire.Span, groupID uint32, keepsStrayHeads bool) error {
	for {
		previous, err := m.resumeMove(ctx)
		if err != nil {
			return err
		}
		record := findNextMove(m.options.Maps.Get().Routes, span, groupID)
		if record == nil {
			return nil
		}
		if err := checkRouteTable(m.options.Maps.Get().Routes, record); err != nil {
			return err
		}
		if err := m.checkUndivided(span); err != nil && !keepsStrayHeads { // A recovery may divide a tenant until the next plan.
			return err
		}
		record.Number, record.KeepsStrayHeads = previous.record.Number+1, keepsStrayHeads
		next, start := &driver{Mover: m, revision: previous.revision, record: record}, time.Now()
		if err := next.saveRecord(ctx, nil); err != nil {
			return err
		}
		if err := next.finishMove(ctx); err != nil {
			return fmt.Errorf("move %d from group %d to group %d: %w", record.Number, record.SourceGroupId, groupID, err)
		}
		m.options.Logger.Info("moved a range", "move_number", record.Number, "source_group_id", record.SourceGroupId,
			"target_group_id", groupID, "duration", time.Since(start))
	}
}

// checkRouteTable refuses a move whose routes the root group might not accept, because the span would be
// released by then. A move that does not enlarge them is always allowed.
func checkRouteTable(routes []*wire.Route, record *wire.MoveRecord) error {
	rerouted := keyspan.Reroute(routes, record.Span, record.TargetGroupId)
	if size := (&wire.MapDelta{Routes: rerouted}).SizeVT(); size > maxRouteTableBytes && size > (&wire.MapDelta{Routes: routes}).SizeVT() {
		return fmt.Errorf("%w: its %d routes would take %d bytes, and the limit is %d; move adjacent ranges to one group first",
			ErrInvalidMove, len(rerouted), size, maxRouteTableBytes)
	}
	return nil
}

func findNextMove(routes []*wire.Route, span *wire.Span, groupID uint32) *wire.MoveRecord {
	for index, route := range routes {
		if routed := keyspan.GetRouteSpan(routes, index); route.GroupId != groupID && keyspan.Overlaps(routed, span) {
			return &wire.MoveRecord{Span: keyspan.Intersect(routed, span), SourceGroupId: route.GroupId, TargetGroupId: groupID}
		}
	}
	return nil
}

func (m *Mover) loadDriver(ctx context.Context) (*driver, error) {
	revision, state, err := m.options.Store.LoadMoveState(ctx)
	if err != nil {
		return nil, fmt.Errorf("load the move record: %w", err)
	}
	recorded := &driver{Mover: m, revision: revision, record: &wire.MoveRecord{}}
	if err := recorded.record.UnmarshalVT(state); err != nil {
		return nil, fmt.Errorf("decode the move record of revision %d: %w", revision, err)
	}
	return recorded, nil
}

// resumeMove finishes the recorded move or route repair if necessary, and returns its driver.
func (m *Mover) resumeMove(ctx context.Context) (*driver, error) {
	recorded, err := m.loadDriver(ctx)
	if err != nil || recorded.record.Number == 0 || recorded.record.IsFinished {
		return recorded, err
	}
	if recorded.record.IsRepairPending() {
		return recorded, recorded.repairRoutes(ctx, nil)
	}
	if err = recorded.finishMove(ctx); errors.Is(err, errRepairRequired) {
		err = errors.Join(err, m.startGeneration(ctx))
	}
	if err != nil && !errors.Is(err, ErrCanceled) {
		return nil, fmt.Errorf("resume move %d: %w", recorded.record.Number, err)
	}
	return recorded, nil
}
