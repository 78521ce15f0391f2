// Package inflighttest admits requests for the tests of the read path and the write path.
package inflighttest

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/node"
	"github.com/corvane/certkv/internal/gateway/admission"
	"github.com/corvane/certkv/internal/gateway/fakecluster"
	"github.com/corvane/certkv/internal/gateway/inflight"
)

// StartAdmitter returns an admitter with a memory budget of 512 MiB.
func StartAdmitter(t *testing.T, base *node.Base, onRetry func()) *inflight.Admitter {
	t.Helper()
	options := inflight.Options{MemoryBudgetBytes: 512 << 20, OnRetry: onRetry}
	admitter, err := inflight.StartAdmitter(base, promauto.With(nil), options)
	require.NoError(t, err)
	return admitter
}

// BeginRequest returns an admitted request of tenant 1. It has an admin's grant, so a test may change the tenant.
func BeginRequest(t *testing.T, admitter *inflight.Admitter) *inflight.Request {
	t.Helper()
	request := &inflight.Request{}
	request.Begin(admitter, admitter.Loop.AdoptGoroutine(), fakecluster.FixedArrival(time.Now()), time.Now())
	t.Cleanup(request.Close)
	Admit(t, request)
	return request
}

// Admit admits a request that has begun, as BeginRequest does.
func Admit(t *testing.T, request *inflight.Request) {
	t.Helper()
	_, err := request.AcceptGrant(request.ShareGrant(clustermap.Grant{}))
	require.NoError(t, err)
	require.NoError(t, request.Admit(clustermap.Account{ID: 1}, nil, admission.ReadCost))
}
