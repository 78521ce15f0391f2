package api_test

import (
	"net/url"
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/corvane/certkv/internal/cluster/credentials"
)

var (
	metricNamePattern = regexp.MustCompile(`certkv_\w+`)
	samplePattern     = regexp.MustCompile(`(?m)^certkv_\w+`)
)

func TestAlertsUseExportedMetrics(t *testing.T) {
	encoded, err := os.ReadFile("../../deploy/prometheus/alerts.yml")
	require.NoError(t, err)
	var alerts struct {
		Groups []struct {
			Rules []struct{ Alert, Expr string }
		}
	}
	require.NoError(t, yaml.Unmarshal(encoded, &alerts))
	require.NotEmpty(t, alerts.Groups)

	// A scrape that coincides with an election lacks the root leader's metrics.
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		exported := scrapeMetricNames(t)
		for _, group := range alerts.Groups {
			for _, rule := range group.Rules {
				for _, name := range metricNamePattern.FindAllString(rule.Expr, -1) {
					assert.True(collect, exported[name], "alert %s uses %s, which no node exports", rule.Alert, name)
				}
			}
		}
	}, waitTimeout, pollInterval)
}

// scrapeMetricNames follows service discovery, as Prometheus does.
func scrapeMetricNames(t *testing.T) map[string]bool {
	t.Helper()
	groups := decodeJSON[[]struct {
		Targets []string
		Labels  map[string]string
	}](t, callAdmin(t, 200, "GET", "/scrape-targets", ""))
	require.Len(t, groups, len(description.SelectRole(credentials.RoleControl))+len(description.SelectRole(credentials.RoleStorage)))
	targets := []string{"/metrics"}
	for _, group := range groups {
		require.Equal(t, description.Gateways[0], "http://"+group.Targets[0])
		targets = append(targets, "/metrics?node="+url.QueryEscape(group.Labels["__param_node"]))
	}
	names := map[string]bool{}
	for _, target := range targets {
		for _, name := range samplePattern.FindAll(requireStatus(t, 200, newRequest(t, description.AdminToken, "GET", target, "")).body, -1) {
			names[string(name)] = true
		}
	}
	return names
}
