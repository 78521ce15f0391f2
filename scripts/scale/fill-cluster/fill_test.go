package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cli/bench"
	"github.com/corvane/certkv/internal/cli/discovery"
	"github.com/corvane/certkv/test/testcluster"
)

func TestMain(m *testing.M) { testcluster.RunMain(m) }

// The workload has more keys than there are prefixes, and its largest tenant spans two of the three index groups.
var testWorkload = bench.Workload{
	Name: "fill", Seed: 1, TenantCount: 20, TenantZipf: 1.3, KeyCount: 80_000, KeyZipf: 0.99, KeyPattern: "path", HasDerivedValues: true,
	Mix:        map[string]float64{"get": 70, "get_missing": 3, "put": 15, "put_new": 4, "delete": 4, "list": 4},
	ValueSizes: []bench.SizeBucket{{Weight: 1, MinBytes: 8, MaxBytes: 200}}, ListLimit: 100,
}

func readMetric(t *testing.T, cluster *testcluster.Cluster, node, name string) float64 {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, cluster.Admin.Endpoints[0]+"/metrics?node="+node, nil)
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+cluster.Admin.Token)
	response, err := cluster.Admin.HTTPClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	_, rest, _ := strings.Cut(string(content), "\n"+name+" ")
	text, _, _ := strings.Cut(rest, "\n")
	value, err := strconv.ParseFloat(text, 64)
	require.NoError(t, err, "node=%s metric=%s", node, name)
	return value
}

// requireCleanAudit waits for the scrub of every replica, which compares the replicas and audits references and usage.
func requireCleanAudit(t *testing.T, cluster *testcluster.Cluster) {
	cluster.Reconcile()
	for _, node := range cluster.GetStatus().Nodes {
		if node.Role != string(testcluster.Control) {
			continue
		}
		cluster.WaitUntil("the scrubs of "+node.Name, func(context.Context) error {
			if count := readMetric(t, cluster, node.Name, "certkv_consensus_scrubs_total"); count < float64(node.ReplicaCount) {
				return fmt.Errorf("scrub_count is %g, expected %d", count, node.ReplicaCount)
			}
			return nil
		})
	}
	require.Empty(t, cluster.WaitUntilHealthy().ListProblems())
	for _, name := range cluster.ListNodes(testcluster.Control) {
		require.Zero(t, readMetric(t, cluster, name, "certkv_consensus_damage_total"), name)
		log, err := os.ReadFile(cluster.GetNode(name).LogFile)
		require.NoError(t, err)
		require.NotRegexp(t, `level=ERROR|"level":"ERROR"`, string(log), name)
	}
	// A filled body that was collected would be repaired, be missing, or change the number of copies.
	for _, name := range cluster.ListNodes(testcluster.Storage) {
		for _, metric := range []string{"repaired_bodies_total", "missing_bodies_total", "corrupt_copies_total"} {
			require.Zero(t, readMetric(t, cluster, name, "certkv_storage_"+metric), "node=%s metric=%s", name, metric)
		}
	}
}

// requireHintAndVersion covers what bench cannot see: the search by hash, and a version above that of an unread key.
func requireHintAndVersion(t *testing.T, cluster *testcluster.Cluster, planDirectory string) {
	p, err := loadPlan(planDirectory)
	require.NoError(t, err)
	tokens, err := os.ReadFile(filepath.Join(planDirectory, tokensName))
	require.NoError(t, err)
	tenant, err := client.New(client.Config{Endpoints: cluster.Admin.Endpoints, Token: strings.Fields(string(tokens))[0]})
	require.NoError(t, err)
	defer tenant.Close()
	index := p.keys.CountKeys(0) - 1
	key, value := string(p.keys.AppendName(nil, 0, index)), p.keys.AppendValue(nil, 0, index)
	filled, err := tenant.Get(t.Context(), key, nil)
	require.NoError(t, err)
	require.Equal(t, value, filled.Value)
	copied, err := tenant.PutByHash(t.Context(), key, filled.Hash, nil)
	require.NoError(t, err)
	require.Greater(t, copied.Version, filled.Version)
}

func runShards(t *testing.T, cluster *testcluster.Cluster, planDirectory string) {
	const shardCount = 2
	reports := make([]*bench.Report, shardCount)
	require.NoError(t, runParallel(shardCount, shardCount, func(index int) (err error) {
		reports[index], err = bench.Run(t.Context(), bench.Options{
			Workload: &testWorkload, Endpoints: cluster.Admin.Endpoints, Rates: []float64{600}, Duration: 3 * time.Second,
			ConnectionCount: 64, IsMultiplexed: true, VerifyKeyCount: 1000, Shard: bench.Shard{Index: index, Count: shardCount},
			TokensPath: filepath.Join(planDirectory, tokensName), StatePath: filepath.Join(planDirectory, fmt.Sprint("state-", index)),
		})
		return err
	}))
	for _, report := range reports {
		require.Empty(t, report.WrongAnswerExamples)
		require.NoError(t, report.Err())
		require.Positive(t, report.Measurements[0].CorrectCount)
		require.Positive(t, report.VerifiedKeyCount)
	}
}

func TestFilledClusterPassesAuditAndServesThroughNodeLoss(t *testing.T) {
	cluster := testcluster.Start(t, func(options *testcluster.Options) {
		options.GatewayCount, options.ControlNodeCount, options.DomainCount = 1, 3, 3
	})
	t.Setenv(discovery.EndpointsVariable, strings.Join(cluster.Admin.Endpoints, ","))
	t.Setenv(discovery.AdminTokenVariable, cluster.Admin.Token)
	planDirectory, workloadPath := t.TempDir(), filepath.Join(t.TempDir(), workloadName)
	dataDirectory := filepath.Join(cluster.GetDirectory(), "data")
	content, err := json.Marshal(testWorkload)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(workloadPath, content, 0o600))

	require.NoError(t, runCommand(t.Context(), []string{"prepare", planDirectory, workloadPath}))
	require.Error(t, runCommand(t.Context(), []string{"export", planDirectory, dataDirectory}), "the nodes are running")
	cluster.StopNodes(cluster.ListNodes()...)
	require.NoError(t, runCommand(t.Context(), []string{"export", planDirectory, dataDirectory}))
	for range 2 {
		require.NoError(t, runCommand(t.Context(), []string{"fill", planDirectory, dataDirectory, filepath.Join(cluster.GetDirectory(), "credentials")}))
	}
	cluster.StartNodes(cluster.ListNodes()...)
	cluster.WaitUntilHealthy()
	requireCleanAudit(t, cluster)
	// The reconciliation has collected the body of the cluster's readiness probe, which heartbeats report later.
	cluster.WaitUntil("the planned keys, copies and usage", func(ctx context.Context) error { return checkCluster(ctx, planDirectory) })
	for _, group := range cluster.GetStatus().Groups[1:] {
		require.InDelta(t, testWorkload.KeyCount/3, group.KeyCount, 1)
	}
	requireHintAndVersion(t, cluster, planDirectory)

	runShards(t, cluster, planDirectory)
	operator, err := connectAdmin()
	require.NoError(t, err)
	defer operator.Close()
	_, err = operator.UpdateSettings(t.Context(), admin.UpdateSettingsRequest{RepairDelay: new(admin.Duration(5 * time.Second))})
	require.NoError(t, err)
	lostName := cluster.ListNodes(testcluster.Storage)[0]
	cluster.KillNodes(lostName)
	runShards(t, cluster, planDirectory)
	cluster.WaitForStatus("the repair", func(status *admin.Status) error {
		if !status.IsNodeDown(lostName) || status.PlacementGroups.Degraded > 0 {
			return fmt.Errorf("placement_groups is %+v, expected none degraded after the loss of %s", status.PlacementGroups, lostName)
		}
		return nil
	})
	require.Zero(t, cluster.GetStatus().MissingBodyCount)
	runShards(t, cluster, planDirectory)
}
