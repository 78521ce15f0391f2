package streamserver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// limitModel is a gateway that serves capacity requests per millisecond, and a client that keeps to the limit.
type limitModel struct {
	limiter
	now                      time.Time
	capacity, inServiceCount int
	// undelayedCount further requests succeed in each millisecond without a backlog.
	undelayedCount int
	openCount      int
}

func (m *limitModel) getBacklogTime() time.Duration {
	return time.Duration(max(m.openCount-m.inServiceCount, 0)) * time.Millisecond / time.Duration(m.capacity)
}

// offerLoad returns the requests that were served and refused.
func (m *limitModel) offerLoad(duration time.Duration, ratePerMs int, isStalled bool) (servedCount, refusedCount int) {
	for range duration / time.Millisecond {
		m.now = m.now.Add(time.Millisecond)
		acceptedCount := min(ratePerMs, requestCredit-m.openCount)
		if m.limit > 0 {
			acceptedCount = min(acceptedCount, max(m.limit-m.openCount, 0))
		}
		m.openCount, m.arrivalCount = m.openCount+acceptedCount, m.arrivalCount+acceptedCount+m.undelayedCount
		refusedCount += ratePerMs - acceptedCount
		for count := min(m.capacity, m.capacity*m.openCount/m.inServiceCount); count > 0 && !isStalled; count-- {
			m.recordSuccess(m.getBacklogTime(), false)
			m.openCount, servedCount = m.openCount-1, servedCount+1
		}
		for range m.undelayedCount {
			m.recordSuccess(0, false)
		}
		m.updateLimit(m.now, m.openCount, 0)
	}
	return servedCount, refusedCount
}

func TestLimitKeepsTheGatewayBusyWithAShortBacklog(t *testing.T) {
	for _, inServiceCount := range []int{100, 3000} {
		for _, factor := range []int{2, 4} {
			m := &limitModel{now: time.Now(), capacity: 10, inServiceCount: inServiceCount}
			m.offerLoad(3*time.Second, factor*m.capacity, false)
			for range 10 {
				servedCount, _ := m.offerLoad(time.Second, factor*m.capacity, false)
				require.Greater(t, servedCount, 980*m.capacity)
				require.Less(t, m.getBacklogTime(), 2*targetBacklogTime)
			}
			m.offerLoad(2*time.Second, 7, false)
			require.Zero(t, m.limit)
		}
	}
}

func TestStallBelowCapacitySetsNoLimit(t *testing.T) {
	m := &limitModel{now: time.Now(), capacity: 10, inServiceCount: 100}
	m.offerLoad(time.Second, 7, false)
	m.offerLoad(500*time.Millisecond, 7, true)
	_, refusedCount := m.offerLoad(3*time.Second, 7, false)
	require.Zero(t, refusedCount)
}

func TestOneSlowLaneSetsNoLimit(t *testing.T) {
	m := &limitModel{now: time.Now(), capacity: 1, inServiceCount: 100, undelayedCount: 2}
	m.offerLoad(3*time.Second, 2, false)
	require.Greater(t, m.getBacklogTime(), time.Second)
	require.Zero(t, m.limit)
}

func TestQueueForTransferTurnsSetsALimitNearTheTurnCount(t *testing.T) {
	const turnCount, arrivalsPerInterval = 32, 50
	l, waiterCount := &limiter{startedAt: time.Now()}, 0
	for _, successCount := range []int{16, 0, 32, 16} {
		for range successCount {
			l.recordSuccess(0, true)
		}
		waiterCount += arrivalsPerInterval - successCount
		l.updateLimit(l.startedAt.Add(limitInterval), turnCount+waiterCount, waiterCount)
	}
	require.InDelta(t, 1.25*turnCount, l.limit, 2)

	for range calmIntervalCount {
		l.recordSuccess(0, false)
		l.updateLimit(l.startedAt.Add(limitInterval), turnCount, 0)
	}
	require.Zero(t, l.limit)
	l.recordSuccess(0, true)
	require.True(t, l.updateLimit(l.startedAt.Add(limitInterval), turnCount+arrivalsPerInterval, arrivalsPerInterval))
}
