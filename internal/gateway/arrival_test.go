package gateway

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestWriteDeadlineCountsFromArrival(t *testing.T) {
	deadlinesMs := make(chan int64, 10)
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.onWrite = func(write *wire.Write) (wire.WriteStatus, error) {
			deadlinesMs <- write.DeadlineMs
			return wire.WriteStatus_WRITE_STATUS_COMMITTED, nil
		}
	})
	beginAfter := func(wait time.Duration) *Operation {
		return setTimeout(c.beginOperation(t), answerTimeout-wait)
	}
	key := []byte("key")
	require.NoError(t, beginAfter(3*time.Second).Delete(key, WriteOptions{}))
	require.LessOrEqual(t, <-deadlinesMs, time.Now().Add(answerTimeout-3*time.Second).UnixMilli())

	_, putErr := beginAfter(answerTimeout).Put(key, &Upload{}, Attributes{}, WriteOptions{})
	_, adminErr := beginAfter(answerTimeout).CallAdmin(&wire.AdminRequest{Method: http.MethodDelete})
	deleteErr, bulkErr := beginAfter(answerTimeout).Delete(key, WriteOptions{}), beginAfter(answerTimeout).WriteMany([]BulkWrite{{Key: key}})
	for _, err := range []error{putErr, adminErr, deleteErr, bulkErr} {
		require.ErrorContains(t, err, "waited up to")
	}
	require.Empty(t, deadlinesMs)
}
