package gateway

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestPutOfTheKeysCurrentValueOnlyRenewsReceipts(t *testing.T) {
	value := makeRandomValue(minDuplicateLookupSize)
	hash, otherHash := body.Sum(value), body.Sum(nil)
	for name, test := range map[string]struct {
		head      *wire.Head
		err       error
		isRenewal bool
	}{
		"same value":    {head: &wire.Head{Hash: hash[:]}, isRenewal: true},
		"other value":   {head: &wire.Head{Hash: otherHash[:]}},
		"absent key":    {},
		"failed lookup": {err: errors.New("no leader")},
	} {
		t.Run(name, func(t *testing.T) {
			c := startFakeCluster(t, func(c *fakeCluster) {
				c.onLookup = func(uint32, *wire.LookupRequest) (*wire.Head, error) { return test.head, test.err }
				c.onWrite = func(*wire.Write) (wire.WriteStatus, error) { return wire.WriteStatus_WRITE_STATUS_COMMITTED, nil }
			})
			require.NoError(t, c.putValue(t, string(value), answerTimeout))
			c.mutex.Lock()
			defer c.mutex.Unlock()
			require.GreaterOrEqual(t, len(c.stores), 2)
			require.False(t, slices.ContainsFunc(c.stores, func(item *wire.StoreItem) bool { return item.IsRenewal != test.isRenewal }))
		})
	}
}
