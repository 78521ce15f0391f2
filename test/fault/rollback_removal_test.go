package fault

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/test/testcluster"
)

func (c rollbackCluster) drainNodes(names []string) {
	c.setDraining(names, true)
	c.WaitForStatus("the drained nodes are empty", func(status *admin.Status) error {
		for _, node := range status.Nodes {
			if slices.Contains(names, node.Name) && node.BodyCount+uint64(node.PlacementGroupCount) > 0 {
				return fmt.Errorf("%s has %d bodies in %d placement groups", node.Name, node.BodyCount, node.PlacementGroupCount)
			}
		}
		return nil
	})
}

// The restored map shows the only holders of every body as drained.
func TestHoldersThatTheRestoredMapLacksAreNotRemoved(t *testing.T) {
	for _, phase := range []string{"before acceptance", "after acceptance"} {
		t.Run(phase, func(t *testing.T) {
			runRollback(t, func(c rollbackCluster) {
				c.waitForKeys(http.MethodPut, "before")
				names, holders := c.FindBusiestGroup(admin.GroupRoot).Voters, c.ListNodes(testcluster.Storage)
				for _, name := range holders {
					c.AddNode(testcluster.Storage, c.GetNode(name).Domain)
				}
				others := testcluster.Subtract(c.ListNodes(testcluster.Storage), holders...)
				c.drainNodes(holders)
				restoreBackup := c.backUpDisks(names)
				c.setDraining(holders, false)
				c.drainNodes(others)
				c.replaceDisks(names, restoreBackup)
				c.waitForRollbackReport()
				if phase == "after acceptance" {
					require.NoError(c.t, c.sendAcceptance(c.t.Context()))
				}
				for _, name := range holders {
					// A removal is correct once other members have every body.
					c.t.Logf("removal of %s: error=%v", name, c.Admin.Call(c.t.Context(), http.MethodDelete, "/v1/admin/nodes/"+name, nil, nil))
				}
				if phase == "before acceptance" {
					c.acceptRollback()
				}
				c.restartGateways()
				c.waitForKeys(http.MethodGet, "before")
			})
		})
	}
}
