package control

import (
	"fmt"
	"testing"

	api "github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/credentials"
)

func TestStatusAndMetricsShowASilentStorageNodeWithoutARootLeader(t *testing.T) {
	c := startCluster(t, 3)
	stops := make([]func(), 3)
	for index := range stops {
		stops[index] = c.runStorageNode(c.newConfig(fmt.Sprint("storage-", index), credentials.RoleStorage, index, reserveAddress(t)), t.TempDir())
	}
	c.waitForStatus(func(status api.Status) bool { return status.PlacementGroups == api.PlacementGroups{Total: 256} })
	c.stop(c.members[0], c.members[1])
	c.waitForStatus(func(status api.Status) bool { return status.IsStale })

	stops[0]()
	c.waitForMetric("certkv_cluster_degraded_placement_groups 256")
	stops[1]()
	c.waitForMetric("certkv_cluster_unwritable_placement_groups 256")
	c.waitForStatus(func(status api.Status) bool {
		return status.IsKnown(api.FieldPlacementGroups) && status.PlacementGroups.Unwritable == 256 && findNode(status, "storage-0").State == api.NodeSuspect
	})
}
