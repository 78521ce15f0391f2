package inflight

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/gateway/admission"
	"github.com/corvane/certkv/internal/gateway/fakecluster"
	"github.com/corvane/certkv/internal/gateway/limits"
)

func beginRequest(t *testing.T) *Request {
	t.Helper()
	base := fakecluster.Start(t, func(*fakecluster.Cluster) {}).Base
	admitter, err := StartAdmitter(base, promauto.With(nil), Options{MemoryBudgetBytes: 512 << 20, OnRetry: func() {}})
	require.NoError(t, err)
	request := &Request{}
	request.Begin(admitter, base.Loop.AdoptGoroutine(), fakecluster.FixedArrival(time.Now()), time.Now())
	t.Cleanup(request.Close)
	require.NoError(t, request.Admit(clustermap.Account{ID: 1}, nil, admission.ReadCost))
	return request
}

func TestRetryDelaysGrowWithTheRequestsAge(t *testing.T) {
	request, startedAt := beginRequest(t), time.Now()
	request.SetArrivalTime(startedAt.Add(-limits.AnswerTimeout / 2))
	require.True(t, request.waitToRetry(100))
	require.GreaterOrEqual(t, time.Since(startedAt), MaxRetryDelay)
}

func TestAttemptsEndAtTheirCountOrTheDeadline(t *testing.T) {
	request := beginRequest(t)
	countAttempts := func(restartCount int) (count int) {
		for attempts := request.StartAttempts(RetryPolicy{MaxCount: 3}); attempts.Next(); {
			count++
			require.Equal(t, count > 1, attempts.IsRetry())
			if count == restartCount {
				attempts.Restart()
			}
		}
		return count
	}
	request.SetArrivalTime(time.Now().Add(time.Hour))
	require.Equal(t, 3, countAttempts(0))
	require.Equal(t, 5, countAttempts(3))
	request.SetArrivalTime(time.Now().Add(-limits.AnswerTimeout))
	require.Equal(t, 1, countAttempts(0))
}

// Each stage used to have a timeout of its own, and they added up to more than the promised 10 s.
func TestAuthenticationEndsAtTheRequestsDeadline(t *testing.T) {
	request := beginRequest(t)
	request.Input = fakecluster.FixedArrival(time.Now().Add(-limits.AnswerTimeout))
	_, err := request.Authenticate([]byte("unknown"))
	require.ErrorContains(t, err, "waited up to")
	_, err = request.ReadTenants()
	require.ErrorContains(t, err, "before the request's deadline")
}
