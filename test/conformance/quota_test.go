package conformance

import (
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client/admin"
)

// A writer with one put in progress exceeds its quota by at most 1% and that put, however fast it is.
func checkQuotaOvershoot(c client) {
	const quotaBytes = 1_000_000
	c.sendAdmin(http.MethodPatch, "tenants/"+c.tenant, fmt.Sprintf(`{"quota_bytes": %d}`, quotaBytes)).requireStatus(http.StatusOK)
	// A gateway that accepts this token has the quota too.
	var token struct{ Token string }
	c.sendAdmin(http.MethodPost, "tenants/"+c.tenant+"/tokens", "").requireStatus(http.StatusCreated).decodeJSON(&token)
	c = c.selectToken(token.Token)

	// The small puts have only a key and metadata.
	const largeSize, smallSize = 490_000, 2000
	metadata := `"` + strings.Repeat("m", smallSize/2-2) + `"`
	c.putKey("first", makeValue(largeSize)).requireHead()
	c.putKey("second", makeValue(largeSize)).requireHead()
	for storedBytes := 2*largeSize + len("first") + len("second"); ; storedBytes += smallSize {
		require.LessOrEqual(c.t, storedBytes, quotaBytes+quotaBytes/100+smallSize)
		key := fmt.Sprintf("%0*d", smallSize/2, storedBytes)
		if reply := c.putKey(key, "", "X-Metadata: "+metadata); reply.status != http.StatusOK {
			reply.requireError(http.StatusForbidden, "quota_bytes")
			require.GreaterOrEqual(c.t, storedBytes, quotaBytes)
			c.getKey(key).requireError(http.StatusNotFound)
			break
		}
	}
	c.putKey("empty", "").requireError(http.StatusForbidden)
	c.deleteKey("first").requireStatus(http.StatusNoContent)
	c.waitForStatus(http.StatusOK, func() response { return c.putKey("first", "value") })
}

func checkUsageDuringRangeMoves(c client) {
	keys := makeKeys(300)
	c.putKeys(keys...)
	expected := c.sendRequest(http.MethodGet, "/v1/usage", "").requireStatus(http.StatusOK).body
	groups := slices.DeleteFunc(c.getStatus().Groups, func(group admin.Group) bool { return group.Kind != admin.GroupIndex })
	moved := make(chan error, 1)
	for index := range 6 {
		move := admin.MoveRangeRequest{Tenant: c.tenant, Start: keys[20+40*index], GroupID: groups[index%len(groups)].ID}
		go func() {
			moved <- c.cluster.Admin.Call(c.t.Context(), http.MethodPost, "/v1/admin/ranges/move", move, nil)
		}()
		for len(moved) == 0 {
			require.Equal(c.t, expected, c.sendRequest(http.MethodGet, "/v1/usage", "").requireStatus(http.StatusOK).body)
		}
		require.NoError(c.t, <-moved)
	}
}
