package backup

import (
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/time/rate"

	"github.com/corvane/certkv/internal/cli/display"
)

const (
	progressInterval        = 2 * time.Second
	maxReportedFailureCount = 100
	// burstsPerSecond keeps bursts short enough not to queue in front of other clients' requests.
	burstsPerSecond = 200
)

// Summary counts the work of one operation.
type Summary struct {
	BackupID string `json:"backup_id"`
	KeyCount int64  `json:"key_count"`
	// ValueCount and ValueBytes count the values that were copied, or verified.
	ValueCount int64 `json:"value_count"`
	ValueBytes int64 `json:"value_bytes"`
	// OmittedTenants has the names of the tenants that were deleted or created during a backup.
	OmittedTenants []string `json:"omitted_tenants,omitempty"`
}

// meter limits the rate of one operation and reports its progress. It is safe for concurrent use.
type meter struct {
	keyCount, valueCount, valueBytes, failureCount atomic.Int64

	requests, bytes *rate.Limiter
	stop            func()

	mutex    sync.Mutex
	messages io.Writer
}

func newLimiter(perSecond int64) *rate.Limiter {
	if perSecond <= 0 {
		return nil
	}
	return rate.NewLimiter(rate.Limit(perSecond), int(max(1, perSecond/burstsPerSecond)))
}

func (r *Repository) startMeter() *meter {
	m := &meter{requests: newLimiter(r.options.RequestsPerSecond), bytes: newLimiter(r.options.BytesPerSecond), messages: r.options.Messages}
	stopped, ticker := make(chan struct{}), time.NewTicker(progressInterval)
	m.stop = func() { stopped <- struct{}{} }
	go func() {
		defer ticker.Stop()
		for startedAt := time.Now(); ; {
			select {
			case <-stopped:
				return
			case <-ticker.C:
				m.printMessage("%s: %d keys scanned; %d values, %s", time.Since(startedAt).Round(time.Second),
					m.keyCount.Load(), m.valueCount.Load(), humanize.IBytes(uint64(m.valueBytes.Load())))
			}
		}
	}()
	return m
}

// waitForRate returns early if ctx ends, which the caller's next step reports.
func (m *meter) waitForRate(ctx context.Context, requestCount int, sizeBytes int64) {
	waitForTokens(ctx, m.requests, requestCount)
	waitForTokens(ctx, m.bytes, int(sizeBytes))
}

func waitForTokens(ctx context.Context, limiter *rate.Limiter, count int) {
	for limiter != nil && count > 0 && limiter.WaitN(ctx, min(count, limiter.Burst())) == nil {
		count -= limiter.Burst()
	}
}

func (m *meter) countValue(sizeBytes int) {
	m.valueCount.Add(1)
	m.valueBytes.Add(int64(sizeBytes))
}

func (m *meter) printMessage(format string, values ...any) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	fmt.Fprintln(m.messages, display.Escape(fmt.Sprintf(format, values...)))
}

// reportFailure records a failure that concerns one key or value, after which the operation continues.
func (m *meter) reportFailure(format string, values ...any) {
	if m.failureCount.Add(1) <= maxReportedFailureCount {
		m.printMessage(format, values...)
	}
}

func (m *meter) buildSummary(backupID string) Summary {
	return Summary{BackupID: backupID, KeyCount: m.keyCount.Load(), ValueCount: m.valueCount.Load(), ValueBytes: m.valueBytes.Load()}
}
