package gateway

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/clustermap"
	"github.com/corvane/certkv/internal/wire"
)

type fixedArrival time.Time

func (a fixedArrival) GetArrivalTime() time.Time { return time.Time(a) }

func TestWriteDeadlineCountsFromArrival(t *testing.T) {
	deadlinesMs := make(chan int64, 10)
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.onWrite = func(write *wire.Write) (wire.WriteStatus, error) {
			deadlinesMs <- write.DeadlineMs
			return wire.WriteStatus_WRITE_STATUS_COMMITTED, nil
		}
	})
	beginAfter := func(wait time.Duration) *Operation {
		operation := c.beginOperation(t)
		operation.UseInput(fixedArrival(time.Now().Add(-wait)))
		return operation
	}
	key, arrivalTime := []byte("key"), time.Now().Add(-answerTimeout)
	require.NoError(t, beginAfter(3*time.Second).Delete(key, WriteOptions{}))
	require.LessOrEqual(t, <-deadlinesMs, time.Now().Add(answerTimeout-3*time.Second).UnixMilli())

	require.Nil(t, c.gateway.NewEarlyPut(clustermap.Account{ID: 1}, key, NewUpload(nil), Attributes{}, WriteOptions{}, arrivalTime, time.Now()))
	_, putErr := beginAfter(answerTimeout).Put(key, NewUpload(nil), Attributes{}, WriteOptions{})
	_, adminErr := c.gateway.CallAdmin(&wire.AdminRequest{Method: http.MethodDelete}, arrivalTime)
	deleteErr, bulkErr := beginAfter(answerTimeout).Delete(key, WriteOptions{}), beginAfter(answerTimeout).WriteMany([]BulkWrite{{Key: key}})
	for _, err := range []error{putErr, adminErr, deleteErr, bulkErr} {
		require.ErrorContains(t, err, "waited up to")
	}
	require.Empty(t, deadlinesMs)
}
