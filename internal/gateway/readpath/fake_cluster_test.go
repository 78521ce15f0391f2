package readpath

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/gateway/bodycache"
	"github.com/corvane/certkv/internal/gateway/fakecluster"
	"github.com/corvane/certkv/internal/gateway/indexclient"
	"github.com/corvane/certkv/internal/gateway/inflight"
	"github.com/corvane/certkv/internal/gateway/inflight/inflighttest"
	"github.com/corvane/certkv/internal/gateway/limits"
	"github.com/corvane/certkv/internal/gateway/storageclient"
)

type fakeCluster struct {
	*fakecluster.Cluster
	admitter *inflight.Admitter
	service  *Service
}

// startFakeCluster calls configure before the gateway can send a request.
func startFakeCluster(t *testing.T, configure func(*fakeCluster)) *fakeCluster {
	t.Helper()
	c := &fakeCluster{}
	fakecluster.Start(t, func(cluster *fakecluster.Cluster) {
		c.Cluster = cluster
		configure(c)
	})
	cache, err := bodycache.New(1 << 30)
	require.NoError(t, err)
	factory := promauto.With(nil)
	index, storage := indexclient.Start(c.Base, factory), storageclient.Start(c.Base, factory)
	c.admitter = inflighttest.StartAdmitter(t, c.Base, index.RequestWallClockReport)
	c.service = NewService(c.admitter, index, storage, cache, factory)
	return c
}

func (c *fakeCluster) beginOperation(t *testing.T) *Reader {
	t.Helper()
	reader := &Reader{}
	reader.Begin(c.service, inflighttest.BeginRequest(t, c.admitter))
	t.Cleanup(reader.Close)
	return reader
}

func setTimeout(operation *Reader, timeout time.Duration) *Reader {
	deadline := time.Now().Add(timeout)
	arrivedAt := deadline.Add(-limits.AnswerTimeout)
	operation.request.Input = fakecluster.FixedArrival(arrivedAt)
	operation.request.SetArrivalTime(arrivedAt)
	return operation
}
