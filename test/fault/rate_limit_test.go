package fault

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/test/testcluster"
)

func TestClusterWideRateLimitHoldsOnAllGatewaysTogether(t *testing.T) {
	testcluster.RequireFullSuite(t)
	const limit, duration = 10, 20 * time.Second
	s := &scenario{t: t, Cluster: testcluster.Start(t, func(options *testcluster.Options) {
		options.DomainCount, options.ControlNodeCount, options.StorageNodeCount = 3, 3, 3
	})}
	operator, err := admin.New(client.Config{Endpoints: s.Admin.Endpoints, Token: s.Admin.Token})
	require.NoError(t, err)
	tenant, err := operator.CreateTenant(context.Background(), "limited")
	require.NoError(t, err)
	request := admin.UpdateTenantRequest{RequestsPerSecond: new(uint32(limit)), IsRateLimitClusterWide: new(true)}
	_, err = operator.UpdateTenant(context.Background(), "limited", request)
	require.NoError(t, err)
	countAdmitted := func(duration time.Duration) (count int) {
		for index, startedAt := 0, time.Now(); time.Since(startedAt) < duration; index++ {
			gateway := s.Admin.Endpoints[index%len(s.Admin.Endpoints)]
			if status, _ := s.sendUnrecorded(http.MethodGet, gateway+"/v1/keys/absent", tenant.Token, nil); status == http.StatusNotFound {
				count++
			}
			time.Sleep(5 * time.Millisecond)
		}
		return count
	}
	require.Len(t, s.Admin.Endpoints, 3)
	countAdmitted(5 * time.Second)
	require.InEpsilon(t, limit*duration.Seconds(), countAdmitted(duration), 0.3)
}
