package conformance

import (
	"net/http"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/test/testcluster"
)

func TestFullClusterNamesTheCauseAndTheRemedy(t *testing.T) {
	testcluster.RunIsolated(t, func() {
		cluster := testcluster.Start(t, func(options *testcluster.Options) {
			options.StorageNodeCount, options.StorageCapacityBytes = 3, 32<<20
		})
		c := client{t: t, cluster: cluster}.selectGateway(0).createTenant("full")
		for index := 0; c.putKey(strconv.Itoa(index), makeValue(4<<20+index)).status == http.StatusOK; index++ {
			require.Less(t, index, 12)
		}
		refusal := c.putKey("refused", makeValue(5<<20))
		refusal.requireError(http.StatusServiceUnavailable, "are full", "add storage nodes")
		code, _ := refusal.decodeError()
		require.Equal(t, "storage_full", code)
		c.getKey("refused").requireError(http.StatusNotFound)
		c.getKey("0").requireValue(makeValue(4 << 20))
		c.deleteKey("0").requireStatus(http.StatusNoContent)
	})
}
