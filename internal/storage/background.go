package storage

import (
	"context"
	"time"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/routing"
	"github.com/corvane/certkv/internal/platform/budget"
	"github.com/corvane/certkv/internal/platform/pace"
	"github.com/corvane/certkv/internal/storage/segment"
)

const (
	// With several workers, one batch lists while another pulls, and a timeout stalls only one of them.
	passWorkerCount = 3

	compactionBytesPerSecond = 256 << 20
	// relocationCostBytes is charged for the CPU time of each body, unless less than urgentFreeFraction of the node's space is free.
	relocationCostBytes  = 4 << 10
	urgentFreeFraction   = 0.2
	compactionRetryDelay = 10 * time.Second
	// A collection deletes from every segment, so compaction waits for its end and copies each body once.
	// It waits no longer than maxCompactionDelay, and not at all with less than minFreeFraction free.
	maxCompactionDelay = 30 * time.Second
	minFreeFraction    = 0.05

	// The check of the data files takes a few microseconds per file. `status --wait` waits for one, which bounds the interval.
	minFileCheckInterval = 3 * time.Second
	maxFileCheckInterval = 8 * time.Second
	checkIntervalPerFile = time.Millisecond
)

func (p *process) listBackgroundTasks() []func(context.Context) {
	reconciler := p.service.Reconciler
	tasks := []func(context.Context){
		p.sendHeartbeats,
		p.followMap,
		p.checkFiles,
		p.probeWrites,
		func(ctx context.Context) { p.RepeatErasure(ctx, p.eraseSegments) },
		func(ctx context.Context) { p.readWatchdog.probeReads(ctx, p.store) },
		p.restoreSignal.NewWorker(func(ctx context.Context) { reconciler.RunRestores(ctx) }),
		p.dropSignal.NewWorker(reconciler.RunDrops),
		p.compactionSignal.NewWorker(p.compactSegments),
		p.scrubSignal.NewWorker(newScrubber(p).scrubIfDue),
	}
	for range passWorkerCount {
		tasks = append(tasks, p.passSignal.NewWorker(p.runPasses))
	}
	return tasks
}

// followMap starts the passes that wait for a floor or a membership, without waiting for a heartbeat.
func (p *process) followMap(ctx context.Context) {
	p.Maps.Follow(ctx, func(*clustermap.Map) {
		p.dropSignal.Notify() // It records the history point.
		if p.service.Reconciler.HasOrders() {
			p.passSignal.Notify()
		}
	})
}

func (p *process) checkFiles(ctx context.Context) {
	remaining := minFileCheckInterval
	for range iterateTicks(ctx, routing.HeartbeatInterval) {
		remaining -= routing.HeartbeatInterval
		if remaining > 0 {
			continue
		}
		start := time.Now()
		remaining = max(minFileCheckInterval, min(time.Duration(p.store.CheckFiles())*checkIntervalPerFile, maxFileCheckInterval))
		p.filesCheckedAt.Store(&start)
	}
}

func (p *process) runPasses(ctx context.Context) {
	for ctx.Err() == nil {
		batch := p.service.Reconciler.ClaimBatch()
		if batch == nil {
			return
		}
		p.passSignal.Notify() // another worker takes the next batch
		batch.Run(ctx)
		p.heartbeatSignal.Notify()
	}
}

// maintenanceSchedule belongs to the heartbeat goroutine.
type maintenanceSchedule struct {
	deletedCount     int64
	lastDeletionTime time.Time
	// lastCompactTime is when compaction was last started or had nothing to do.
	lastCompactTime time.Time
}

func newMaintenanceSchedule(now time.Time) *maintenanceSchedule {
	return &maintenanceSchedule{lastCompactTime: now}
}

// isCompactionDue takes the number of bodies deleted since the node started.
func (m *maintenanceSchedule) isCompactionDue(stats *segment.Stats, deletedCount int64, now time.Time) bool {
	if deletedCount != m.deletedCount {
		m.deletedCount, m.lastDeletionTime = deletedCount, now
	}
	isDue := stats.ReclaimableBytes > 0 && (now.Sub(m.lastDeletionTime) >= routing.HeartbeatInterval ||
		now.Sub(m.lastCompactTime) >= maxCompactionDelay || float64(stats.FreeBytes) < minFreeFraction*float64(stats.CapacityBytes))
	if isDue || stats.ReclaimableBytes == 0 {
		m.lastCompactTime = now
	}
	return isDue && stats.Failure == nil
}

func (p *process) scheduleMaintenance(schedule *maintenanceSchedule, stats *segment.Stats, now time.Time) {
	p.budget.ObserveShare(now)
	if schedule.isCompactionDue(stats, p.service.Reconciler.Counters.DeletedBodies.Load(), now) {
		p.compactionSignal.Notify()
	}
	p.dropSignal.Notify()
	p.scrubSignal.Notify()
}

func (p *process) newCompactionThrottle(ctx context.Context) func(byteCount, bodyCount int) error {
	limiter := budget.Limiter{Budget: p.budget, Clock: pace.SystemRuntime{}, GetBytesPerSecond: func() float64 { return compactionBytesPerSecond }}
	return func(byteCount, bodyCount int) error {
		if stats := p.stats.Load(); float64(stats.FreeBytes) < urgentFreeFraction*float64(stats.DiskBytes+stats.FreeBytes) {
			return limiter.Wait(ctx, budget.Urgent, byteCount)
		}
		return limiter.Wait(ctx, budget.Normal, byteCount+bodyCount*relocationCostBytes)
	}
}

func (p *process) eraseSegments(ctx context.Context) error {
	return p.store.Erase(p.newCompactionThrottle(ctx))
}

func (p *process) compactSegments(ctx context.Context) {
	if err := p.store.Compact(p.newCompactionThrottle(ctx)); err != nil && ctx.Err() == nil {
		p.Logger.Warn("compaction failed", "error", err)
		pace.Sleep(ctx, compactionRetryDelay)
	}
}
