package api_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// TestAlertsUseExportedMetrics checks that the metrics of each alternative exist.
func TestAlertsHaveAnAlternativeWithoutTheRootLeader(t *testing.T) {
	rules, err := os.ReadFile("../../deploy/prometheus/alerts.yml")
	require.NoError(t, err)
	for alert, metric := range map[string]string{
		"CertkvProblemsReported": "certkv_node_problems", "CertkvGroupsLeaderless": "certkv_consensus_is_leader", "CertkvNodesDown": "up",
		"CertkvPlacementGroupsDegraded": "certkv_cluster_degraded_placement_groups", "CertkvPlacementGroupsUnwritable": "certkv_cluster_unwritable_placement_groups",
		"CertkvBodiesUnconfirmed": "certkv_cluster_unconfirmed_placement_groups",
	} {
		require.Regexp(t, `alert: `+alert+`\n +expr: .* or .*\(`+metric+`\b`, string(rules))
	}
}
