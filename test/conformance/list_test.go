package conformance

import (
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client/admin"
)

func (c client) putKeys(keys ...string) {
	for batch := range slices.Chunk(keys, 50) {
		formatPut := func(i int) string { return c.formatRequest(http.MethodPut, formatTarget(batch[i]), "value") }
		for _, reply := range c.sendTogether(len(batch), formatPut) {
			reply.requireHead()
		}
	}
}

func makeKeys(count int) (keys []string) {
	for i := range count {
		keys = append(keys, fmt.Sprintf("key-%04d", i))
	}
	return keys
}

// BUG-23: byte order, which is neither UTF-16 order nor directory order.
func checkListOrder(c client) {
	c.putKeys("\U0001d655", "a/x", ",", "\uff3a", "Z", "a.b/x", "!")
	for _, query := range []string{"", "limit=1", "limit=3", "limit=7", "limit=1000", "prefix=&cursor=&start_after="} {
		require.Equal(c.t, []string{"!", ",", "Z", "a.b/x", "a/x", "\uff3a", "\U0001d655"}, c.scanKeys(query), query)
	}
}

func checkListParameters(c client) {
	require.Equal(c.t, page{Keys: []head{}}, c.listPage(""))
	c.putKeys("a", "a b", "a+b", "a/1", "a/2", "a/\U0010ffff", "a0", "b")
	for query, expected := range map[string][]string{
		"prefix=a/":                   {"a/1", "a/2", "a/\U0010ffff"},
		"prefix=a%2F&limit=1":         {"a/1", "a/2", "a/\U0010ffff"},
		"prefix=a%20":                 {"a b"},
		"prefix=a%2B":                 {"a+b"},
		"prefix=b":                    {"b"},
		"prefix=c":                    {},
		"start_after=a0":              {"b"},
		"start_after=a/3&limit=1":     {"a/\U0010ffff", "a0", "b"},
		"start_after=b":               {},
		"prefix=a/&start_after=a/1":   {"a/2", "a/\U0010ffff"},
		"prefix=a/&start_after=A":     {"a/1", "a/2", "a/\U0010ffff"},
		"prefix=a/&start_after=b":     {},
		"prefix=a&start_after=a/%7F9": {"a/\U0010ffff", "a0"},
	} {
		require.Equal(c.t, expected, c.scanKeys(query), query)
	}
	for _, parameter := range [][2]string{{"limit", "0"}, {"limit", "1001"}, {"limit", "-1"}, {"limit", "ten"}, {"cursor", "not-a-cursor!"}} {
		c.sendRequest(http.MethodGet, "/v1/keys?"+parameter[0]+"="+parameter[1], "").requireError(http.StatusBadRequest, parameter[0], parameter[1])
	}
	c.sendRequest(http.MethodGet, "/v1/keys?prefix="+strings.Repeat("a", 1025), "").requireError(http.StatusBadRequest, "prefix", "1025")
	c.sendRequest(http.MethodGet, "/v1/keys?prefix=%zz", "").requireError(http.StatusBadRequest, "prefix")
}

func checkListDefaultLimit(c client) {
	keys := makeKeys(1001)
	c.putKeys(keys...)
	require.Equal(c.t, keys[:1000], c.listPage("").listNames())
	require.Equal(c.t, keys, c.scanKeys(""))
}

// BUG-20: between pages, the last returned key is deleted and the rest of the range moves to another group.
func checkListWithChanges(c client) {
	keys := makeKeys(25)
	c.putKeys(keys...)
	groups := slices.DeleteFunc(c.getStatus().Groups, func(group admin.Group) bool { return group.Kind != admin.GroupIndex })
	current := c.listPage("limit=10")
	listed := current.listNames()
	for i := 0; current.Cursor != nil; i++ {
		c.deleteKey(listed[len(listed)-1]).requireStatus(http.StatusNoContent)
		move := admin.MoveRangeRequest{Tenant: c.tenant, Start: keys[min(len(listed)+2, len(keys)-1)], GroupID: groups[i%len(groups)].ID}
		require.NoError(c.t, c.cluster.Admin.Call(c.t.Context(), http.MethodPost, "/v1/admin/ranges/move", move, nil))
		current = c.selectGateway(1).listPage("limit=10&cursor=" + *current.Cursor)
		listed = append(listed, current.listNames()...)
	}
	require.Equal(c.t, keys, listed)
}
