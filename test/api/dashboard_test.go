package api_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client/admin"
)

var legendLabelPattern = regexp.MustCompile(`{{(\w+)}}`)

type dashboardQuery struct{ Expr, LegendFormat string }

type dashboardPanel struct {
	Type, Title string
	Targets     []dashboardQuery
	Panels      []dashboardPanel // Grafana saves the panels of a collapsed row here.
}

func TestDashboardQueriesReturnSeries(t *testing.T) {
	executable, err := exec.LookPath("prometheus")
	if err != nil {
		t.Skipf("%v; .ci/run installs it", err)
	}
	encoded, err := os.ReadFile("../../deploy/grafana/certkv.json")
	require.NoError(t, err)
	var dashboard dashboardPanel
	require.NoError(t, json.Unmarshal(encoded, &dashboard))
	pending := map[dashboardQuery]error{}
	collectQueries(t, dashboard.Panels, pending)
	require.NotEmpty(t, pending)

	edgeAddress := findFreeAddress(t)
	startProcess(t, cluster.Executable, "edge",
		"--listen", findFreeAddress(t), "--api-listen", edgeAddress, "--endpoints", description.Gateways[0])
	waitUntilServing(t, "http://"+edgeAddress+"/healthz")
	prometheusURL := startPrometheus(t, executable, edgeAddress)
	tenant := createNamespace(t)

	// A query must succeed once, so a scrape that times out or coincides with an election only delays the test.
	deadline := time.Now().Add(2 * waitTimeout)
	for len(pending) > 0 && time.Now().Before(deadline) {
		sendDashboardLoad(t, tenant, edgeAddress)
		maps.DeleteFunc(pending, func(query dashboardQuery, _ error) bool {
			pending[query] = checkQuery(t, prometheusURL, query)
			return pending[query] == nil
		})
		time.Sleep(time.Second)
	}
	for query, err := range pending {
		t.Errorf("query %s: %v", query.Expr, err)
	}
}

// collectQueries also adds each metric as a query of its own, because `or` would hide an absent one.
func collectQueries(t *testing.T, panels []dashboardPanel, queries map[dashboardQuery]error) {
	t.Helper()
	for _, panel := range panels {
		require.True(t, panel.Type == "row" || len(panel.Targets) > 0, "panel %q has no query", panel.Title)
		collectQueries(t, panel.Panels, queries)
		for _, query := range panel.Targets {
			queries[query] = nil
			for _, name := range metricNamePattern.FindAllString(query.Expr, -1) {
				queries[dashboardQuery{Expr: name}] = nil
			}
		}
	}
}

func waitUntilServing(t *testing.T, target string) {
	t.Helper()
	request, err := http.NewRequest(http.MethodGet, target, nil)
	require.NoError(t, err)
	waitForStatus(t, http.StatusOK, func() *http.Request { return request })
}

// startPrometheus changes only addresses and intervals in deploy/prometheus, and returns the server's URL.
func startPrometheus(t *testing.T, executable, edgeAddress string) string {
	t.Helper()
	directory, address := t.TempDir(), findFreeAddress(t)
	require.NoError(t, os.CopyFS(directory, os.DirFS("../../deploy/prometheus")))
	path := filepath.Join(directory, "prometheus.yml")
	configuration, err := os.ReadFile(path)
	require.NoError(t, err)
	adapted := strings.NewReplacer(
		"127.0.0.1:7400", strings.TrimPrefix(description.Gateways[0], "http://"), "127.0.0.1:7511", edgeAddress,
		"15s", "5s", "30s", "5s",
	).Replace(string(configuration))
	require.NoError(t, os.WriteFile(path, []byte(adapted), 0o600))
	token := decodeJSON[admin.Token](t, callAdmin(t, 201, "POST", "/tokens", `{"read_only": true}`))
	t.Cleanup(func() { callAdmin(t, 204, "DELETE", "/tokens/"+token.ID, "") })
	require.NoError(t, os.WriteFile(filepath.Join(directory, "monitoring-token"), []byte(token.Token), 0o600))
	startProcess(t, executable, "--config.file", path, "--storage.tsdb.path", filepath.Join(directory, "data"),
		"--web.listen-address", address, "--log.level", "warn")
	waitUntilServing(t, "http://"+address+"/-/ready")
	return "http://" + address
}

// sendDashboardLoad sends each kind of request to a gateway and the edge process. The last request fails with 412,
// because the failure counters have no series before that. Results are ignored: the next call repeats the requests.
func sendDashboardLoad(t *testing.T, tenant namespace, edgeAddress string) {
	t.Helper()
	for _, address := range []string{strings.TrimPrefix(description.Gateways[0], "http://"), edgeAddress} {
		for _, request := range []*http.Request{
			newRequest(t, tenant.Token, "PUT", "/v1/keys/key", time.Now().String()),
			newRequest(t, tenant.Token, "GET", "/v1/keys/key", ""),
			newRequest(t, tenant.Token, "GET", "/v1/keys", ""),
			newRequest(t, tenant.Token, "PUT", "/v1/keys/key", "value", "If-None-Match", "*"),
		} {
			request.URL.Host = address
			_, _ = fetchResponse(request)
		}
	}
}

// checkQuery returns an error unless the query has series, each with the labels of its legend.
// An invalid query ends the test.
func checkQuery(t *testing.T, prometheusURL string, query dashboardQuery) error {
	t.Helper()
	expression := strings.ReplaceAll(query.Expr, "$__rate_interval", "5m")
	request, err := http.NewRequest(http.MethodGet, prometheusURL+"/api/v1/query?query="+url.QueryEscape(expression), nil)
	require.NoError(t, err)
	series := decodeJSON[struct {
		Data struct {
			Result []struct{ Metric map[string]string }
		}
	}](t, requireStatus(t, http.StatusOK, request)).Data.Result
	if len(series) == 0 {
		return errors.New("no series")
	}
	for _, match := range legendLabelPattern.FindAllStringSubmatch(query.LegendFormat, -1) {
		for _, sample := range series {
			if sample.Metric[match[1]] == "" {
				return fmt.Errorf("series %v lacks the legend's label %q", sample.Metric, match[1])
			}
		}
	}
	return nil
}
