package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/platform/eventloop"
)

const (
	modelStep    = 10 * time.Millisecond
	modelTimeout = 9 * time.Second
	modelSize    = 256 << 10
)

// fetchModel is a gateway that reads responsesPerStep responses in the order of their requests, expired or not.
type fetchModel struct {
	getsPerStep, responsesPerStep int
	latency                       time.Duration
	// From the 5th second on, the gateway or the storage nodes stand still for this long.
	gatewayPause, storagePause time.Duration
	// silentGetCount gets at the start are never answered.
	silentGetCount int

	loop                                   *eventloop.Loop
	scheduler                              *Scheduler
	pending                                []*modelFetch
	servedCount, refusedCount, failedCount int
	maxRefusalDelay                        time.Duration
}

type modelFetch struct {
	sentAt time.Time
	done   eventloop.Event
}

func (m *fetchModel) startGet(arrivedAt time.Time, isSilent bool) {
	m.loop.Go(func(task *eventloop.Task) {
		request := Request{TenantID: 1, Task: task, Deadline: arrivedAt.Add(modelTimeout)}
		lease, err := m.scheduler.AdmitFetch(request, modelSize, func() bool { return false })
		if err != nil && !isSilent {
			m.refusedCount, m.maxRefusalDelay = m.refusedCount+1, max(m.maxRefusalDelay, time.Since(arrivedAt))
		}
		defer lease.Release()
		if err != nil {
			return
		}
		fetch := &modelFetch{sentAt: time.Now()}
		if !isSilent {
			m.pending = append(m.pending, fetch)
		}
		if fetch.done.WaitUntil(task, request.Deadline) {
			m.scheduler.RecordFetch(modelSize, time.Since(fetch.sentAt))
			m.servedCount++
		} else if !isSilent {
			m.failedCount++
		}
	})
}

// runLoad offers gets for 20 s, and waits for their end.
func (m *fetchModel) runLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pauseStart, loadDuration = 5 * time.Second, 20 * time.Second
		var err error
		m.loop = eventloop.NewStepped()
		defer m.loop.Close()
		m.scheduler, err = NewScheduler(m.loop, 1, minMemoryBudget, prometheus.NewCounter(prometheus.CounterOpts{}))
		require.NoError(t, err)
		for range m.silentGetCount {
			m.startGet(time.Now(), true)
		}
		for age := time.Duration(0); age < loadDuration+2*modelTimeout; age += modelStep {
			time.Sleep(modelStep)
			for index := 0; index < m.getsPerStep && age < loadDuration; index++ {
				m.startGet(time.Now(), false)
			}
			if age >= pauseStart && age < pauseStart+m.gatewayPause {
				continue
			}
			isStoragePaused := age >= pauseStart && age < pauseStart+m.storagePause
			for count := 0; !isStoragePaused && count < m.responsesPerStep && len(m.pending) > 0 && time.Since(m.pending[0].sentAt) >= m.latency; count++ {
				m.pending[0].done.Set()
				m.pending = m.pending[1:]
			}
			m.loop.Step()
		}
	})
}

func TestOverloadRefusesGetsEarlyAndKeepsTheThroughput(t *testing.T) {
	m := fetchModel{getsPerStep: 5, responsesPerStep: 1}
	m.runLoad(t)
	require.Zero(t, m.failedCount)
	require.GreaterOrEqual(t, m.servedCount, 2000)
	require.Positive(t, m.refusedCount)
	require.LessOrEqual(t, m.maxRefusalDelay, modelTimeout/2)
}

func TestFetchWindowRefusesNothingWithoutAnOverload(t *testing.T) {
	for name, m := range map[string]fetchModel{
		"gateway pause":   {gatewayPause: 7 * time.Second, latency: modelStep},
		"storage pause":   {storagePause: 7 * time.Second, latency: modelStep},
		"slow storage":    {latency: 500 * time.Millisecond},
		"pause and delay": {gatewayPause: 6 * time.Second, latency: 100 * time.Millisecond},
		"silent holders":  {silentGetCount: 200, latency: modelStep},
	} {
		t.Run(name, func(t *testing.T) {
			m.getsPerStep, m.responsesPerStep = 4, 40
			m.runLoad(t)
			require.Equal(t, 8000, m.servedCount, "refused_count=%d failed_count=%d", m.refusedCount, m.failedCount)
		})
	}
}

func TestBacklogOfAPauseIsNoOverload(t *testing.T) {
	// The gateway needs 4 s for the gets that arrived during the pause.
	m := fetchModel{getsPerStep: 2, responsesPerStep: 3, storagePause: 6 * time.Second}
	m.runLoad(t)
	require.Equal(t, 4000, m.servedCount, "refused_count=%d failed_count=%d", m.refusedCount, m.failedCount)
}
