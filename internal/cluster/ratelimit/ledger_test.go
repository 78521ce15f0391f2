package ratelimit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
)

const gatewayCount = 10

// model is one tenant on a cluster whose gateways report at different times.
type model struct {
	ledger      Ledger
	limiters    [gatewayCount]Limiter
	limit       uint32
	now         time.Time
	isRootDown  bool
	stepCount   int
	offeredRest float64
}

// offerLoad spreads rate over count gateways from firstIndex on, and returns the admitted requests per second.
func (m *model) offerLoad(duration time.Duration, rate float64, firstIndex, count int) float64 {
	admittedCount, offeredCount := 0, 0
	for range duration / time.Millisecond {
		m.now, m.stepCount = m.now.Add(time.Millisecond), m.stepCount+1
		for m.offeredRest += rate / 1000; m.offeredRest >= 1; m.offeredRest-- {
			if offeredCount++; m.limiters[firstIndex+offeredCount%count].TryAdmit(m.limit, m.now) {
				admittedCount++
			}
		}
		if index := m.stepCount % 250 / 25; m.stepCount%25 == 0 {
			m.report(index)
		}
	}
	return float64(admittedCount) / duration.Seconds()
}

func (m *model) report(index int) {
	limiter := &m.limiters[index]
	switch usage := limiter.TakeUsage(1); {
	case usage == nil:
	case m.isRootDown:
		limiter.ApplyShare(nil, m.now)
	default:
		answer := m.ledger.RecordUsage(uint32(index), &wire.RateReport{Usages: []*wire.RateUsage{usage}}, m.now)
		limiter.ApplyShare(answer.Shares[0], m.now)
	}
}

func TestAllGatewaysTogetherAdmitTheLimit(t *testing.T) {
	for _, limit := range []uint32{3, 10, 1000} {
		for _, count := range []int{1, 3, gatewayCount} {
			for _, factor := range []float64{1.5, 50} {
				m := &model{limit: limit, now: time.Now()}
				actual := m.offerLoad(5*time.Minute, factor*float64(limit), 0, count)
				require.InEpsilon(t, limit, actual, 0.06, "limit=%d gateways=%d factor=%v", limit, count, factor)
			}
		}
	}
}

func TestTenantBelowItsLimitIsNotRefusedWhenItsTrafficMoves(t *testing.T) {
	m := &model{limit: 1000, now: time.Now()}
	for _, gateways := range [][2]int{{0, 1}, {5, 1}, {0, gatewayCount}, {2, 3}, {9, 1}} {
		require.InDelta(t, 900, m.offerLoad(3*time.Second, 900, gateways[0], gateways[1]), 0.5, gateways)
	}
}

func TestBurstsOnAllGatewaysAreRepaid(t *testing.T) {
	m, total := &model{limit: 100, now: time.Now()}, 0.0
	const burstCount, period = 100, 3 * time.Second
	for range burstCount {
		total += m.offerLoad(10*time.Millisecond, 1e6, 0, gatewayCount) / 100
		m.offerLoad(period, 0, 0, 1)
	}
	require.Less(t, total, 1.05*100*burstCount*period.Seconds())
}

func TestLimitAppliesToEachGatewayWithoutARootLeader(t *testing.T) {
	m := &model{limit: 100, now: time.Now()}
	m.offerLoad(10*time.Second, 1000, 0, 2)
	m.isRootDown = true
	require.InEpsilon(t, 200, m.offerLoad(time.Minute, 1000, 0, 2), 0.05)
}
