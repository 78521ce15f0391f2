package control

import (
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	api "github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/metering"
	"github.com/corvane/certkv/internal/cluster/routing"
	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestInheritedRequestReportCountsOnce(t *testing.T) {
	c := startCluster(t, 3)
	c.createTenant("shop")
	_, err := c.gateway.Router.Register(c.newContext(), c.gateway.NewRegistration(0))
	require.NoError(t, err)
	tenantID, current, killed := c.readTenants().FindByName("shop").Id, c.gateway.Incarnation, c.gateway.Incarnation+1
	for _, step := range []struct{ incarnation, sequence, previousIncarnation, readCount uint64 }{
		{killed, 1, 0, 1}, {killed, 2, killed, 10}, {killed, 2, killed, 10},
		{killed + 1, 1, killed, 100}, {killed + 1, 1, killed, 100}, {current, 1, killed + 1, 1000},
		{killed + 1, 1, killed, 100}, // The totals no longer have the sequence of that incarnation.
	} {
		report := &wire.RequestReport{
			Incarnation: step.incarnation, Sequence: step.sequence, IsUrgent: true, IsInherited: step.incarnation != current,
			PreviousIncarnation: step.previousIncarnation,
			Counts:              metering.EncodeRows(metering.Row{TenantID: tenantID, Counts: metering.Counts{ReadCount: step.readCount}}),
		}
		_, err := routing.CallLeader(c.newContext(), c.gateway.Router, clustermap.RootGroupID, wire.ReportRequests, report, testTimeout)
		require.NoError(t, err)
	}
	usage := callAdmin[api.UsagePage](c, http.StatusOK, http.MethodGet, "/usage", "")
	require.Equal(t, api.RequestCounts{ReadCount: 1111, ReadKeyCount: 1111}, usage.Tenants[0].Requests)
}

func TestCountsFromAnOldCopyOfTheFileAreNotAddedAgain(t *testing.T) {
	c := startCluster(t, 3)
	c.createTenant("shop")
	tenantID := c.readTenants().FindByName("shop").Id
	for _, step := range []struct{ incarnation, sequence, previousIncarnation, previousSequence, readCount uint64 }{
		{1, 1, 0, 0, 1}, {1, 2, 1, 0, 10},
		{2, 1, 1, 1, 10}, // The copy is from before the second report.
		{3, 1, 1, 2, 100},
	} {
		report := &wire.RequestReport{
			Incarnation: step.incarnation, Sequence: step.sequence, IsUrgent: true, IsInherited: true,
			PreviousIncarnation: step.previousIncarnation, PreviousSequence: step.previousSequence,
			Counts: metering.EncodeRows(metering.Row{TenantID: tenantID, Counts: metering.Counts{ReadCount: step.readCount}}),
		}
		_, err := routing.CallLeader(c.newContext(), c.gateway.Router, clustermap.RootGroupID, wire.ReportRequests, report, testTimeout)
		require.NoError(t, err)
	}
	usage := callAdmin[api.UsagePage](c, http.StatusOK, http.MethodGet, "/usage", "")
	require.Equal(t, api.RequestCounts{ReadCount: 111, ReadKeyCount: 111}, usage.Tenants[0].Requests)
}

func TestCountsFromACopyOfANewFileAreAddedOnce(t *testing.T) {
	c := startCluster(t, 3)
	c.createTenant("shop")
	tenantID := c.readTenants().FindByName("shop").Id
	var expectedCount uint64
	for _, step := range []struct {
		name                                                   string
		incarnation, sequence, previousIncarnation, bootIDHash uint64
		startNs, fileStartNs                                   int64
		isAdded                                                bool
	}{
		{"first report of the node", 1, 1, 0, 1, 100, 0, true},
		{"file created after that report", 2, 1, 0, 1, 300, 200, true},
		{"copy of that file", 3, 1, 0, 1, 400, 200, false},
		{"file that has the last report as its first", 4, 1, 2, 1, 500, 200, true},
		{"second report of that process", 4, 2, 4, 1, 500, 0, true},
		{"copy from before the second report of the file's creator", 5, 1, 4, 1, 600, 500, false},
		{"file of a later boot", 6, 1, 0, 2, 20, 10, true},
	} {
		registration := c.gateway.NewRegistration(0)
		registration.Incarnation = step.incarnation
		_, err := c.gateway.Router.Register(c.newContext(), registration)
		require.NoError(t, err)
		report := &wire.RequestReport{
			Incarnation: step.incarnation, Sequence: step.sequence, IsUrgent: true, PreviousIncarnation: step.previousIncarnation,
			ProcessStart: &wire.ProcessStart{BootIdHash: step.bootIDHash, MonotonicNs: step.startNs}, FileStartNs: step.fileStartNs,
			Counts: metering.EncodeRows(metering.Row{TenantID: tenantID, Counts: metering.Counts{ReadCount: 1}}),
		}
		_, err = routing.CallLeader(c.newContext(), c.gateway.Router, clustermap.RootGroupID, wire.ReportRequests, report, testTimeout)
		require.NoError(t, err, step.name)
		if step.isAdded {
			expectedCount++
		}
		usage := callAdmin[api.UsagePage](c, http.StatusOK, http.MethodGet, "/usage", "")
		require.Equal(t, expectedCount, usage.Tenants[0].Requests.ReadCount, step.name)
	}
}

func TestInheritedFirstReportOfANewFileCountsOnce(t *testing.T) {
	c := startCluster(t, 3)
	c.createTenant("shop")
	tenantID := c.readTenants().FindByName("shop").Id
	for _, step := range []struct{ incarnation, bootIDHash, readCount uint64 }{
		{1, 1, 1}, {2, 1, 10}, {3, 1, 100},
		{2, 1, 10},   // The last report is of a later process.
		{4, 2, 1000}, // The last report is of another boot, so its order is unknown.
	} {
		report := &wire.RequestReport{
			Incarnation: step.incarnation, Sequence: 1, IsUrgent: true, IsInherited: true,
			ProcessStart: &wire.ProcessStart{BootIdHash: step.bootIDHash, MonotonicNs: int64(step.incarnation)},
			Counts:       metering.EncodeRows(metering.Row{TenantID: tenantID, Counts: metering.Counts{ReadCount: step.readCount}}),
		}
		_, err := routing.CallLeader(c.newContext(), c.gateway.Router, clustermap.RootGroupID, wire.ReportRequests, report, testTimeout)
		require.NoError(t, err)
	}
	usage := callAdmin[api.UsagePage](c, http.StatusOK, http.MethodGet, "/usage", "")
	require.Equal(t, api.RequestCounts{ReadCount: 111, ReadKeyCount: 111}, usage.Tenants[0].Requests)
}

func TestLeaderWithoutAQuorumDropsNoInheritedReport(t *testing.T) {
	c := startCluster(t, 3)
	report := &wire.RequestReport{Incarnation: 1, Sequence: 1, IsUrgent: true, IsInherited: true}
	_, err := routing.CallLeader(c.newContext(), c.gateway.Router, clustermap.RootGroupID, wire.ReportRequests, report, testTimeout)
	require.NoError(t, err)
	leader := c.gateway.Router.GetLeader(clustermap.RootGroupID)
	c.stop(slices.DeleteFunc(slices.Clone(c.members), func(member *testMember) bool { return member.config.ListenAddress == leader.Address })...)

	// A successor may have added the report of incarnation 2.
	report.Incarnation, report.PreviousIncarnation = 3, 2
	_, err = wire.ReportRequests.Call(c.newContext(), c.gateway.Client, leader, report)
	require.Error(t, err)
}
