package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/gateway/fakecluster"
	"github.com/corvane/certkv/internal/gateway/inflight/inflighttest"
	"github.com/corvane/certkv/internal/gateway/limits"
	"github.com/corvane/certkv/internal/gateway/writepath"
)

type fakeCluster struct {
	*fakecluster.Cluster
	gateway *Gateway
}

// startFakeCluster calls configure before the gateway can send a request.
func startFakeCluster(t *testing.T, configure func(*fakeCluster)) *fakeCluster {
	t.Helper()
	c := &fakeCluster{}
	fakecluster.Start(t, func(cluster *fakecluster.Cluster) {
		c.Cluster = cluster
		configure(c)
	})
	var err error
	c.gateway, err = Start(c.Base, Options{})
	require.NoError(t, err)
	return c
}

func (c *fakeCluster) beginOperation(t *testing.T) *Operation {
	t.Helper()
	operation := c.gateway.Begin(c.Base.Loop.AdoptGoroutine(), fakecluster.FixedArrival(time.Now()), time.Now())
	t.Cleanup(operation.Close)
	inflighttest.Admit(t, &operation.Request)
	return operation
}

func setTimeout(operation *Operation, timeout time.Duration) *Operation {
	deadline := time.Now().Add(timeout)
	arrivedAt := deadline.Add(-limits.AnswerTimeout)
	operation.Input = fakecluster.FixedArrival(arrivedAt)
	operation.SetArrivalTime(arrivedAt)
	return operation
}

func (c *fakeCluster) putValue(t *testing.T, value string, timeout time.Duration) error {
	t.Helper()
	writer := &setTimeout(c.beginOperation(t), timeout).writer
	_, err := writer.Put([]byte("key"), writer.NewUpload([]byte(value)), writepath.Attributes{}, writepath.Options{})
	return err
}
