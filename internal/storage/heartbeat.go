package storage

import (
	"context"
	"errors"
	"iter"
	"time"

	"github.com/corvane/certkv/internal/cluster/routing"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/pace"
	"github.com/corvane/certkv/internal/storage/segment"
)

// minHeartbeatSpacing bounds the extra heartbeats that finished passes cause.
const minHeartbeatSpacing = 50 * time.Millisecond

const problemPlacementDisputed = "placement_disputed"

// register records the incarnation in the root group, and pins every copy.
func (p *process) register(ctx context.Context) error {
	stats := p.stats.Load()
	request := p.NewRegistration(uint64(stats.CapacityBytes))
	request.HistoryPoint, request.HasBodies = p.service.Reconciler.GetHistoryPoint(), stats.BodyCount > 0
	request.DirectoryEpoch = p.service.Reconciler.GetSavedEpoch()
	registered, err := p.Router.Register(ctx, request)
	if err == nil {
		p.service.PinAll(registered)
	}
	return err
}

// sendHeartbeats also signals most background work, which spares an idle node other timers.
func (p *process) sendHeartbeats(ctx context.Context) {
	ticker := time.NewTicker(routing.HeartbeatInterval)
	defer ticker.Stop()
	for schedule := newMaintenanceSchedule(time.Now()); ; {
		stats := p.refreshStats()
		if errors.Is(stats.Failure, segment.ErrDirectoryChanged) {
			p.stopServing(stats.Failure) // The next start decides whether to rebuild the directory.
			return
		}
		p.exchangeHeartbeat(ctx, stats)
		p.scheduleMaintenance(schedule, stats, time.Now())
		select {
		case <-ticker.C:
		case <-p.heartbeatSignal:
			pace.Sleep(ctx, minHeartbeatSpacing)
		case <-ctx.Done():
			return
		}
	}
}

// iterateTicks yields every interval until ctx ends. Tickers that start with the heartbeats' stay in phase with them,
// and so wake an idle node once together.
func iterateTicks(ctx context.Context, interval time.Duration) iter.Seq[time.Time] {
	return func(yield func(time.Time) bool) {
		ticker := time.NewTicker(interval)
		defer ticker.Stop()
		for {
			select {
			case now := <-ticker.C:
				if !yield(now) {
					return
				}
			case <-ctx.Done():
				return
			}
		}
	}
}

func (p *process) refreshStats() *segment.Stats {
	stats := p.store.Stats()
	p.checkWrites(&stats)
	p.checkReads(&stats)
	p.stats.Store(&stats)
	return &stats
}

func (p *process) exchangeHeartbeat(ctx context.Context, stats *segment.Stats) {
	reconciler := p.service.Reconciler
	counters := &reconciler.Counters
	request := &wire.HeartbeatRequest{Incarnation: p.Incarnation, Storage: &wire.StorageStats{
		BodyCount: uint64(stats.BodyCount), BodyBytes: uint64(stats.BodyBytes), DiskBytes: uint64(stats.DiskBytes),
		FreeBytes: uint64(stats.FreeBytes), IsDiskFailed: stats.Failure != nil,
		RepairBacklogBodies: uint64(counters.BacklogBodies.Load()), RepairBacklogBytes: uint64(counters.BacklogBytes.Load()),
		RepairedBodies: uint64(counters.RepairedBodies.Load()), RepairedBytes: uint64(counters.RepairedBytes.Load()),
		FileCheckLagMs: uint32(max(time.Since(*p.filesCheckedAt.Load())-minFileCheckInterval, 0).Milliseconds()),
		DirectoryEpoch: reconciler.GetSavedEpoch(), PutBytes: uint64(p.service.putBytes.Load()),
	}}
	reconciler.FillHeartbeat(request)
	request.UnregisteredWriters = p.unregistered.takeWriters()
	if reconciler.IsPlacementDisputed() {
		p.Router.Problems.Report(problemPlacementDisputed, "its placement differs from that of a root replica "+
			"(run `certkv reconcile`, which replaces a damaged replica, and restart this node if the problem remains)")
	} else {
		p.Router.Problems.Clear(problemPlacementDisputed)
	}
	response, err := p.Router.SendHeartbeat(ctx, request)
	if err != nil || response.MustRegister {
		p.unregistered.addWriters(request.UnregisteredWriters)
	}
	switch {
	case err != nil:
		p.Logger.Debug("heartbeat failed", "error", err)
	case response.MustRegister:
		if err := p.register(ctx); err != nil && ctx.Err() == nil {
			p.Logger.Warn("cannot register again", "error", err)
		}
	default:
		reconciler.ApplyHeartbeat(request, response)
	}
	if reconciler.HasPendingRepair() {
		p.budget.RecordPendingRepair(time.Now())
	}
	if reconciler.HasOrders() {
		p.passSignal.Notify()
	}
}
