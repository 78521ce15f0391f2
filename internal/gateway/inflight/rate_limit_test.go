package inflight

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/gateway/fakecluster"
)

func TestRequestsThatArrivedSlowlyDoNotRefillTheRateLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit = 10
		operation := &Request{admitter: new(Admitter), Input: fakecluster.FixedArrival{}, Tenant: clustermap.Account{ID: 1, RequestsPerSecond: limit}}
		admittedCount := 0
		for index := range 10 * limit {
			operation.StartedAt = time.Now().Add(-time.Duration(index%2) * time.Second)
			if operation.checkRateLimit() == nil {
				admittedCount++
			}
		}
		require.Equal(t, limit, admittedCount)
	})
}
