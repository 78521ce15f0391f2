package control

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	api "github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/metering"
	"github.com/corvane/certkv/internal/cluster/routing"
	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestRepeatedRequestReportCountsOnce(t *testing.T) {
	c := startCluster(t, 3)
	c.createTenant("shop")
	_, err := c.gateway.Router.Register(c.newContext(), c.gateway.NewRegistration(0))
	require.NoError(t, err)
	counts := metering.EncodeRows(metering.Row{TenantID: c.readTenants().FindByName("shop").Id, Counts: metering.Counts{ReadCount: 1}})
	sendReport := func(timeout time.Duration, incarnation, sequence uint64, isUrgent bool) error {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		report := &wire.RequestReport{Incarnation: incarnation, Sequence: sequence, Counts: counts, IsUrgent: isUrgent}
		_, err := routing.CallLeader(ctx, c.gateway.Router, clustermap.RootGroupID, wire.ReportRequests, report, timeout)
		return err
	}
	incarnation := c.gateway.Incarnation
	require.Error(t, sendReport(metering.CommitInterval/5, incarnation, 1, false)) // The leader keeps it in its batch.
	require.NoError(t, sendReport(testTimeout, incarnation, 1, true))
	require.NoError(t, sendReport(testTimeout, incarnation, 2, true))
	require.Error(t, sendReport(time.Second, incarnation+1, 1, true))

	c.stop(c.members...)
	c.start(c.members...)
	c.waitUntilHealthy()
	require.NoError(t, sendReport(testTimeout, incarnation, 1, true))
	require.NoError(t, sendReport(testTimeout, incarnation, 2, true))
	usage := callAdmin[api.UsagePage](c, http.StatusOK, http.MethodGet, "/usage", "")
	require.Equal(t, api.RequestCounts{ReadCount: 2, ReadKeyCount: 2}, usage.Tenants[0].Requests)
}
