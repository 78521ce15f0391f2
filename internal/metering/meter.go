package metering

import (
	"context"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/pace"
	"github.com/corvane/certkv/internal/wire"
)

const (
	// CommitInterval is how long the root leader merges reports before it commits them as one entry.
	CommitInterval = 5 * time.Second
	// TargetRowCount is the size at which a report or an entry stops growing.
	TargetRowCount = 50_000

	reportPause = time.Second
	shardCount  = 64
)

// Meter holds the counts that a gateway has not yet delivered.
type Meter struct {
	shards [shardCount]meterShard

	incarnation uint64
	send        func(context.Context, *wire.RequestReport) error

	reportMutex    sync.Mutex
	pending        *wire.RequestReport // sent, and not acknowledged
	lastSequence   uint64
	nextShardIndex int
}

type meterShard struct {
	mutex sync.Mutex
	table Table
	_     [24]byte // fills a cache line
}

// NewMeter returns an empty meter. send returns nil once a report is committed.
func NewMeter(incarnation uint64, send func(context.Context, *wire.RequestReport) error) *Meter {
	return &Meter{incarnation: incarnation, send: send}
}

// Add counts requests of a tenant. It is safe for concurrent use.
func (m *Meter) Add(row Row) {
	shard := &m.shards[row.TenantID%shardCount]
	shard.mutex.Lock()
	shard.table.Add(row)
	shard.mutex.Unlock()
}

// ReportContinually delivers the counts until ctx ends. The leader's CommitInterval paces it.
func (m *Meter) ReportContinually(ctx context.Context) {
	for pace.Sleep(ctx, reportPause) {
		_, _ = m.deliverReport(ctx, false) // A failed report stays pending.
	}
}

// Flush delivers all counts without delay. It may run beside ReportContinually.
func (m *Meter) Flush(ctx context.Context) error {
	for {
		if hasReport, err := m.deliverReport(ctx, true); err != nil || !hasReport {
			return err
		}
	}
}

func (m *Meter) deliverReport(ctx context.Context, isUrgent bool) (hasReport bool, err error) {
	report := m.prepareReport()
	if report == nil {
		return false, nil
	}
	err = m.send(ctx, &wire.RequestReport{Incarnation: m.incarnation, Sequence: report.Sequence, Counts: report.Counts, IsUrgent: isUrgent})
	m.reportMutex.Lock()
	defer m.reportMutex.Unlock()
	if err == nil && m.pending == report {
		m.pending = nil
	}
	return true, err
}

// prepareReport returns the pending report or else a new one, or nil if there are no counts.
func (m *Meter) prepareReport() *wire.RequestReport {
	m.reportMutex.Lock()
	defer m.reportMutex.Unlock()
	if m.pending == nil {
		if rows := m.takeRows(); len(rows) > 0 {
			m.lastSequence++
			m.pending = &wire.RequestReport{Sequence: m.lastSequence, Counts: EncodeRows(rows...)}
		}
	}
	return m.pending
}

func (m *Meter) takeRows() (rows []Row) {
	for visitedCount := 0; visitedCount < shardCount && len(rows) < TargetRowCount; visitedCount++ {
		shard := &m.shards[m.nextShardIndex]
		m.nextShardIndex = (m.nextShardIndex + 1) % shardCount
		shard.mutex.Lock()
		rows = append(rows, shard.table.Rows...)
		shard.table.removeAll()
		shard.mutex.Unlock()
	}
	return rows
}
