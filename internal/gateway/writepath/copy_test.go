package writepath

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/fakecluster"
	"github.com/corvane/certkv/internal/gateway/limits"
)

func TestCopyStartsNoCallAfterItsDeadline(t *testing.T) {
	const remainingTime = 200 * time.Millisecond
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.OnLookup = func(uint32, *wire.LookupRequest) (*wire.Head, error) {
			time.Sleep(remainingTime)
			return nil, nil
		}
		c.OnWrite = func(*wire.Write) (wire.WriteStatus, error) { return wire.WriteStatus_WRITE_STATUS_COMMITTED, nil }
	})
	operation := c.beginOperation(t)
	operation.request.Input = fakecluster.FixedArrival(time.Now().Add(remainingTime - limits.AnswerTimeout))
	_, err := operation.Copy([]byte("key"), CopySource{Key: []byte("source")}, Attributes{}, Options{IdempotencyKey: []byte("id")})
	require.Error(t, err)
	require.Equal(t, apierror.KindUnavailable, apierror.Classify(err).Kind)
}

func TestCopyStoresABodyThatTooFewMembersHave(t *testing.T) {
	hash := body.Sum([]byte("value"))
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.Bodies[5][hash], c.RefusesAbsentRenewals = []byte("value"), true
		c.OnLookup = func(uint32, *wire.LookupRequest) (*wire.Head, error) { return fakecluster.NewHead(1, "value"), nil }
		c.OnWrite = func(*wire.Write) (wire.WriteStatus, error) { return wire.WriteStatus_WRITE_STATUS_COMMITTED, nil }
	})
	_, err := c.beginOperation(t).Copy([]byte("key"), CopySource{Key: []byte("source")}, Attributes{}, Options{})
	require.NoError(t, err)
	c.Mutex.Lock()
	defer c.Mutex.Unlock()
	require.Contains(t, []string{string(c.Bodies[4][hash]), string(c.Bodies[6][hash])}, "value")
}

func TestCopyStoresItsAbsentSource(t *testing.T) {
	var source *wire.Head
	var isAbsenceStored bool
	c := startFakeCluster(t, func(c *fakeCluster) {
		c.OnLookup = func(uint32, *wire.LookupRequest) (*wire.Head, error) { return source, nil }
		c.OnWrite = func(write *wire.Write) (wire.WriteStatus, error) {
			source = fakecluster.NewHead(1, "value")
			switch isAbsenceStored = isAbsenceStored || write.IsCopy && len(write.Hash) == 0; {
			case isAbsenceStored && write.IsCopy:
				return wire.WriteStatus_WRITE_STATUS_SOURCE_ABSENT, nil
			case len(write.Receipts) == 0:
				return wire.WriteStatus_WRITE_STATUS_STALE_EPOCH, nil
			}
			return wire.WriteStatus_WRITE_STATUS_COMMITTED, nil
		}
	})
	require.NoError(t, c.Base.Maps.Apply(&wire.MapDelta{BaseEpoch: 1, Epoch: 2, Settings: &wire.Settings{FeatureLevel: release.FeatureLevel2}}))
	for range 2 {
		_, err := c.beginOperation(t).Copy([]byte("key"), CopySource{Key: []byte("source")}, Attributes{}, Options{IdempotencyKey: []byte("id")})
		require.ErrorIs(t, err, apierror.ErrNotFound)
	}
}
