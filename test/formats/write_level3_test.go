//go:build writefixture

package formats

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/client/admin"
)

// enableLevel3 gives atomic writes to the second tenant, because the first one is divided, and a history to the others.
func enableLevel3(t *testing.T, c *cluster) {
	operator := c.connectAdmin()
	for index, tenant := range c.Tenants {
		tenant.Level3 = &level3Record{HasAtomicWrites: index == 1, AllowedOrigins: []string{"https://" + tenant.Name + ".example"}}
		request := admin.UpdateTenantRequest{
			HasAtomicWrites: &tenant.Level3.HasAtomicWrites, AllowedOrigins: &tenant.Level3.AllowedOrigins, IsRateLimitClusterWide: new(index == 1),
		}
		if !tenant.Level3.HasAtomicWrites {
			request.History = new(admin.Duration(historyPeriod))
		}
		_, err := operator.UpdateTenant(t.Context(), tenant.Name, request)
		require.NoError(t, err)
		_, err = c.connectTenant(tenant.Token).CreateScopedToken(t.Context(), client.Scope{Key: counterKey, Operations: []client.Operation{"read"}})
		require.NoError(t, err)
	}
	_, err := operator.CreateClusterToken(t.Context(), admin.CreateTokenRequest{Name: "edge", Edge: true})
	require.NoError(t, err)
}

// writeLevel3Keys follows writeKeys, and returns once the root group has counted that round's requests.
func writeLevel3Keys(t *testing.T, c *cluster, tenant *tenantRecord, round int) {
	writer, keys := c.connectTenant(tenant.Token), []string{counterKey}
	counter, err := writer.Increment(t.Context(), counterKey, 21, nil)
	require.NoError(t, err)
	tenant.Level3.CounterValue = counter.Value
	if tenant.Level3.HasAtomicWrites {
		var write client.AtomicWrite
		for index := range 2 {
			key := fmt.Sprintf("atomic/%d/%d", round, index)
			keys, write.Puts = append(keys, key), append(write.Puts, client.AtomicPut{Key: key, Value: []byte(key)})
		}
		_, err := writer.WriteAtomically(t.Context(), write, nil)
		require.NoError(t, err)
	} else {
		tenant.Level3.Versions = listVersions(t, writer)
		require.Len(t, tenant.Level3.Versions, round+1)
	}
	for _, key := range keys {
		entry, err := writer.Head(t.Context(), key)
		require.NoError(t, err)
		tenant.Entries[key] = *entry
	}
	const minWritesPerRound = 40
	require.Eventually(t, func() bool {
		usage, err := writer.GetUsageWithRequests(t.Context())
		if err != nil {
			return false
		}
		tenant.Level3.Usage = *usage
		return usage.Requests.WriteCount >= uint64(minWritesPerRound*(round+1))
	}, testTimeout, 100*time.Millisecond)
}
