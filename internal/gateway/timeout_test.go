package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/inflight"
	"github.com/corvane/certkv/internal/gateway/writepath"
)

func putWithTimeout(t *testing.T, c *fakeCluster, timeout time.Duration) error {
	operation := c.beginOperation(t)
	operation.SetTimeout(timeout)
	_, err := operation.writer.Put([]byte("key"), operation.writer.NewUpload([]byte("value")), writepath.Attributes{}, writepath.Options{})
	return operation.AttributeToTimeout(err)
}

func TestWriteIsNotCommittedAfterItsTimeout(t *testing.T) {
	const timeout = 300 * time.Millisecond
	writeCount := 0
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.BeforeStore = func(uint32) { time.Sleep(timeout) }
		c.OnWrite = func(*wire.Write) (wire.WriteStatus, error) {
			writeCount++
			return wire.WriteStatus_WRITE_STATUS_COMMITTED, nil
		}
	})
	require.Equal(t, "request_expired", apierror.Classify(putWithTimeout(t, c, timeout)).Code)
	c.RunLocked(func() { require.Zero(t, writeCount) })
}

func TestTimeoutAfterAnUnansweredAttemptLeavesTheOutcomeUnknown(t *testing.T) {
	const timeout = 2 * time.Second
	writeCount := 0
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.OnWrite = func(*wire.Write) (wire.WriteStatus, error) {
			writeCount++
			time.Sleep(timeout)
			return 0, rpc.Errorf(rpc.CodeUnknown, "no answer")
		}
	})
	require.Equal(t, apierror.KindOutcomeUnknown, apierror.Classify(putWithTimeout(t, c, timeout)).Kind)
	c.RunLocked(func() { require.Equal(t, 1, writeCount) })
}

func TestRetriesOfAReadEndAtItsTimeout(t *testing.T) {
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.OnLookup = func(uint32, *wire.LookupRequest) (*wire.Head, error) {
			return nil, rpc.Errorf(rpc.CodeUnavailable, "no leader")
		}
	})
	operation := c.beginOperation(t)
	operation.SetTimeout(300 * time.Millisecond)
	_, err := operation.Reader.GetHead([]byte("key"))
	require.Equal(t, "request_expired", apierror.Classify(operation.AttributeToTimeout(err)).Code)
	require.Greater(t, time.Until(operation.Deadline), inflight.MaxRetryDelay)
}
