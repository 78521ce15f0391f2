package gateway

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/apierror"
)

func TestCopyStartsNoCallAfterItsDeadline(t *testing.T) {
	const remainingTime = 200 * time.Millisecond
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.onLookup = func(uint32, *wire.LookupRequest) (*wire.Head, error) {
			time.Sleep(remainingTime)
			return nil, nil
		}
		c.onWrite = func(*wire.Write) (wire.WriteStatus, error) { return wire.WriteStatus_WRITE_STATUS_COMMITTED, nil }
	})
	operation := c.beginOperation(t)
	operation.input = fixedArrival(time.Now().Add(remainingTime - answerTimeout))
	_, err := operation.Copy([]byte("key"), CopySource{Key: []byte("source")}, Attributes{}, WriteOptions{IdempotencyKey: []byte("id")})
	require.Error(t, err)
	require.Equal(t, http.StatusServiceUnavailable, apierror.Classify(err).Status)
}
