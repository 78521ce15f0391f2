package fault

import (
	"context"
	"fmt"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cli/deployment"
	"github.com/corvane/certkv/test/testcluster"
)

func TestDeclareLostAcceptsNoRollback(t *testing.T) {
	runRollbackScopes(t, func(c rollbackCluster, _ string, names []string) {
		restoreBackup := c.backUpDisks(names)
		c.waitForKeys(http.MethodPut, "after")
		c.Reconcile()
		restoreNewest := c.replaceDisks(names, restoreBackup)
		c.waitForRollbackReport()
		time.Sleep(faultDuration) // All 3 voters must have rejoined before one stops.
		c.StopNodes(names[0])
		c.waitForRollbackReport()

		request := admin.DeclareLostRequest{Nodes: names[:1], Confirm: true}
		require.ErrorContains(c.t, c.Admin.Call(c.t.Context(), http.MethodPost, "/v1/admin/groups/declare-lost", request, nil), "accept-rollback")
		c.StartNodes(names[0])
		c.replaceDisks(names, restoreNewest)
		c.requireValues("before", "after")
	})
}

func TestVoterWithTheOnlyCurrentLogIsNotRemoved(t *testing.T) {
	runRollback(t, func(c rollbackCluster) {
		voters := c.FindBusiestGroup(admin.GroupIndex).Voters
		current, wiped, lagging := voters[0], voters[1], voters[2]
		c.StopNodes(lagging)
		c.waitForKeys(http.MethodPut, "after")
		c.KillNodes(current, wiped)
		c.WipeDirectory(wiped)
		c.StartNodes(wiped, lagging)
		c.WaitForStatus("only "+current+" is down", func(status *admin.Status) error {
			for _, node := range status.Nodes {
				if (node.State == admin.NodeUp || node.State == admin.NodeRecovering) == (node.Name == current) {
					return fmt.Errorf("node %s has state %s", node.Name, node.State)
				}
			}
			return nil
		})

		var preview admin.DeclareLostResponse
		c.WaitUntil("declare-lost returns a preview", func(ctx context.Context) error {
			return c.Admin.Call(ctx, http.MethodPost, "/v1/admin/groups/declare-lost", admin.DeclareLostRequest{Nodes: []string{current}}, &preview)
		})
		assert.True(c.t, preview.Groups[0].MayLoseWrites)
		for _, query := range []string{"", "?force=true"} {
			require.ErrorContains(c.t, c.Admin.Call(c.t.Context(), http.MethodDelete, "/v1/admin/nodes/"+current+query, nil, nil), "has no leader")
		}
		c.StartNodes(current)
		c.requireValues("after")
	})
}

func TestStatusNamesAWrongAddressAndAWrongReceiptKey(t *testing.T) {
	testcluster.RequireFullSuite(t)
	runScenario(t, func(s *scenario) {
		restartNodes := func(names ...string) {
			s.StopNodes(names...)
			s.StartNodes(names...)
		}
		s.SetFlags("storage-0", "--advertise="+s.GetNode("storage-1").Address)
		restartNodes("storage-0")
		s.waitForProblemText("storage node storage-0 does not answer")
		s.SetFlags("storage-0")
		restartNodes("storage-0")
		s.waitForRecovery()

		files := deployment.Directory(s.GetDirectory())
		_, err := files.RotateReceiptKey()
		require.NoError(t, err)
		_, err = files.Renew(s.ListNodes(testcluster.Control)) // This retires the key that the storage nodes still use.
		require.NoError(t, err)
		restartNodes(s.ListNodes(testcluster.Control)...)
		s.waitForProblemText("signs receipts with a key that this node lacks")
		restartNodes(s.ListNodes(testcluster.Storage)...)
		s.startLoad()
		s.waitForRecovery()
	})
}

func TestSalvageOfOutdatedCopiesIsNotInstalled(t *testing.T) {
	testcluster.RequireFullSuite(t)
	runScenario(t, func(s *scenario) {
		root, outputDirectory := s.FindBusiestGroup(admin.GroupRoot), filepath.Join(t.TempDir(), "salvaged")
		node := s.GetNode(root.Voters[0])
		arguments := []string{"control", "salvage", "--group=1", "--output", outputDirectory, "--credentials", node.CredentialsFile}
		s.StopNodes(root.Voters...)
		for _, name := range root.Voters {
			arguments = append(arguments, s.CopyDirectory(name))
		}
		s.StartNodes(root.Voters...)
		s.startLoad()
		s.waitForRecovery()
		s.StopNodes(root.Voters...)
		s.damageLogStart(node.Name)
		s.StartNodes(node.Name) // It sets the log aside.
		s.StopNodes(node.Name)

		output, err := testcluster.RunBinary(t, arguments...)
		require.NoError(t, err, output)
		output, err = testcluster.RunBinary(t, "control", "install-salvage",
			"--data-dir", node.DataDirectory, "--credentials", node.CredentialsFile, outputDirectory)
		require.Error(t, err)
		require.Contains(t, output, "must be repeated with this directory")
		s.StartNodes(root.Voters...)
		s.waitForRecovery()
	})
}
