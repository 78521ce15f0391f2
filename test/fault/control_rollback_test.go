package fault

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cli/deployment"
	"github.com/corvane/certkv/internal/storage/historyfile"
	"github.com/corvane/certkv/test/testcluster"
)

const rollbackKeyCount = 40

// rollbackCluster has no recorded history, because an accepted rollback loses writes by design.
type rollbackCluster struct {
	*testcluster.Cluster
	t *testing.T
}

// runRollback runs script on a cluster whose root group and only index group share no node.
func runRollback(t *testing.T, script func(rollbackCluster)) { runRollbackWithGroups(t, 1, script) }

func runRollbackWithGroups(t *testing.T, indexGroupCount int, script func(rollbackCluster)) {
	testcluster.RequireFullSuite(t)
	testcluster.RunIsolated(t, func() {
		c := rollbackCluster{testcluster.Start(t, func(options *testcluster.Options) {
			options.DomainCount, options.StorageNodeCount, options.GatewayCount = 3, 3, 2
			options.IndexGroupCount, options.ControlNodeCount = indexGroupCount, 3*(indexGroupCount+1)
			options.ReconcileInterval = 2 * time.Second
		}), t}
		c.waitForDisjointGroups()
		script(c)
	})
}

// waitForDisjointGroups returns the groups once the scheduler has spread their voters over all control nodes.
func (c rollbackCluster) waitForDisjointGroups() []admin.Group {
	return c.WaitForStatus("the groups share no node", func(status *admin.Status) error {
		var voters []string
		for _, group := range status.Groups {
			voters = append(voters, group.Voters...)
		}
		if names := c.ListNodes(testcluster.Control); len(testcluster.Subtract(names, voters...)) > 0 || len(voters) > len(names) {
			return fmt.Errorf("voters is %v", voters)
		}
		return nil
	}).Groups
}

// checkKeys sends one request per key and gateway. A value is its key.
func (c rollbackCluster) checkKeys(method, prefix string, expectedStatus int) error {
	var requests errgroup.Group
	for _, endpoint := range c.Admin.Endpoints {
		for index := range rollbackKeyCount {
			requests.Go(func() error { return c.checkKey(method, endpoint, fmt.Sprint(prefix, index), expectedStatus) })
		}
	}
	return requests.Wait()
}

func (c rollbackCluster) checkKey(method, endpoint, key string, expectedStatus int) error {
	var value []byte
	if method == http.MethodPut {
		value = []byte(key)
	}
	request, err := http.NewRequestWithContext(c.t.Context(), method, endpoint+"/v1/keys/"+key, bytes.NewReader(value))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+c.Token)
	response, err := c.Admin.HTTPClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if response.StatusCode == http.StatusGatewayTimeout && expectedStatus == http.StatusServiceUnavailable {
		return nil // A gateway that tries another voter abandons its writes in flight, whose outcome is then unknown.
	}
	if response.StatusCode != expectedStatus || method == http.MethodGet && expectedStatus == http.StatusOK && string(content) != key {
		return fmt.Errorf("%s %s at %s has status %d and body %q, expected %d", method, key, endpoint, response.StatusCode, content, expectedStatus)
	}
	return err
}

func (c rollbackCluster) waitForKeys(method, prefix string) {
	c.t.Helper()
	c.WaitUntil(method+" of the keys "+prefix, func(context.Context) error { return c.checkKeys(method, prefix, http.StatusOK) })
}

// replaceDisks restarts the nodes after replace, and returns a function that restores a node's previous disk.
func (c rollbackCluster) replaceDisks(names []string, replace func(name string)) (restore func(name string)) {
	c.StopNodes(names...)
	snapshots := map[string]string{}
	for _, name := range names {
		snapshots[name] = c.CopyDirectory(name)
		replace(name)
	}
	c.StartNodes(names...)
	return func(name string) { c.RestoreDirectory(name, snapshots[name]) }
}

func (c rollbackCluster) backUpDisks(names []string) (restore func(name string)) {
	return c.replaceDisks(names, func(string) {})
}

func (c rollbackCluster) initializeAgain(name string) {
	c.WipeDirectory(name)
	node, genesisPath := c.GetNode(name), deployment.Directory(c.GetDirectory()).GetGenesisPath()
	require.NoError(c.t, deployment.InitializeControlNode(node.DataDirectory, node.CredentialsFile, genesisPath))
}

func (c rollbackCluster) waitForRollbackReport() {
	c.t.Helper()
	c.WaitForStatus("the status names the remedy", func(status *admin.Status) error {
		if !strings.Contains(strings.Join(status.ListProblems(), "\n"), "accept-rollback") {
			return fmt.Errorf("problems is %q", status.ListProblems())
		}
		return nil
	})
}

// requireRefusal starts at once, so it also covers the time before any node has reported the rollback.
func (c rollbackCluster) requireRefusal() {
	c.t.Helper()
	var requests errgroup.Group
	for _, method := range []string{http.MethodGet, http.MethodPut, http.MethodDelete} {
		requests.Go(func() error { return c.checkKeys(method, "after", http.StatusServiceUnavailable) })
	}
	require.NoError(c.t, requests.Wait())
}

func (c rollbackCluster) restartGateways() {
	c.KillNodes(c.ListNodes(testcluster.Gateway)...)
	c.StartNodes(c.ListNodes(testcluster.Gateway)...)
}

// requireValues reads the keys from the storage nodes after a collection.
func (c rollbackCluster) requireValues(prefixes ...string) {
	c.t.Helper()
	c.waitForKeys(http.MethodPut, "recovered")
	c.Reconcile()
	c.restartGateways()
	for _, prefix := range append(prefixes, "recovered") {
		c.waitForKeys(http.MethodGet, prefix)
	}
	c.WaitUntilHealthy()
}

func (c rollbackCluster) sendAcceptance(ctx context.Context) error {
	path, request := "/v1/admin/groups/accept-rollback", admin.AcceptRollbackRequest{Confirm: true}
	return c.Admin.Call(ctx, http.MethodPost, path+c.SignPost(path, request), request, nil)
}

func (c rollbackCluster) acceptRollback() {
	c.t.Helper()
	ctx := c.t.Context()
	require.NoError(c.t, c.sendAcceptance(ctx))
	require.NoError(c.t, c.Admin.Call(ctx, http.MethodPatch, "/v1/admin/settings", admin.UpdateSettingsRequest{IsCollectionPaused: new(false)}, nil))
}

func (c rollbackCluster) setDraining(names []string, isEnabled bool) {
	for _, name := range names {
		c.WaitUntil("the drain of "+name+" is changed", func(ctx context.Context) error {
			return c.Admin.Call(ctx, http.MethodPost, "/v1/admin/nodes/"+name+"/drain", map[string]bool{"enabled": isEnabled}, nil)
		})
	}
}

// runRollbackScopes runs script with the voters of the root group, of the index group, and of both.
func runRollbackScopes(t *testing.T, script func(c rollbackCluster, scope string, names []string)) {
	for _, scope := range []string{admin.GroupRoot, admin.GroupIndex, "all"} {
		t.Run(scope, func(t *testing.T) {
			runRollback(t, func(c rollbackCluster) {
				names := c.ListNodes(testcluster.Control)
				if scope != "all" {
					names = c.FindBusiestGroup(scope).Voters
				}
				c.waitForKeys(http.MethodPut, "before")
				script(c, scope, names)
			})
		})
	}
}

func TestRestoredControlDisksAreRefusedUntilNewestReturn(t *testing.T) {
	runRollbackScopes(t, func(c rollbackCluster, scope string, names []string) {
		restoreBackup := c.backUpDisks(names)
		c.waitForKeys(http.MethodPut, "after")
		c.Reconcile()
		restoreNewest := c.replaceDisks(names, restoreBackup)
		if scope != admin.GroupRoot { // An intact index group keeps serving with its newer map.
			c.requireRefusal()
		}
		c.waitForRollbackReport()
		c.replaceDisks(names, restoreNewest)
		c.requireValues("before", "after")
	})
}

// The restored root group places every body on the drained nodes, and has never heard of those that hold them.
func TestAcceptedRollbackKeepsReferencedBodies(t *testing.T) {
	runRollbackScopes(t, func(c rollbackCluster, _ string, names []string) {
		restoreBackup, drained := c.backUpDisks(names), c.ListNodes(testcluster.Storage)
		for _, name := range drained {
			c.AddNode(testcluster.Storage, c.GetNode(name).Domain)
		}
		c.setDraining(drained, true)
		c.WaitForStatus("the drained nodes are empty", func(status *admin.Status) error {
			for _, node := range status.Nodes {
				if node.IsDraining && node.BodyCount+uint64(node.PlacementGroupCount) > 0 {
					return fmt.Errorf("%s has %d bodies in %d placement groups", node.Name, node.BodyCount, node.PlacementGroupCount)
				}
			}
			return nil
		})
		c.replaceDisks(names, restoreBackup)
		c.waitForRollbackReport()
		c.acceptRollback()
		c.setDraining(drained, false) // An intact root group still drains them.
		c.requireValues("before")
	})
}

func TestRepeatedControlInitDeletesNothing(t *testing.T) {
	runRollback(t, func(c rollbackCluster) {
		c.waitForKeys(http.MethodPut, "after")
		c.Reconcile()
		names := c.ListNodes(testcluster.Control)
		restoreOriginal := c.replaceDisks(names, c.initializeAgain)
		c.requireRefusal()
		c.waitForRollbackReport()

		// These two nodes have no evidence of their own after the restart, and receive the wrong map.
		restarted := []string{c.ListNodes(testcluster.Storage)[0], c.ListNodes(testcluster.Gateway)[0]}
		c.KillNodes(restarted...)
		require.NoError(c.t, os.Remove(filepath.Join(c.GetNode(restarted[0]).DataDirectory, historyfile.Name)))
		c.StartNodes(restarted...)
		c.requireRefusal()
		c.replaceDisks(names, restoreOriginal)
		c.requireValues("after")
	})
}

// The restored root group and source have lost a range move, and the intact target owns the range. The route repair
// discards the source's heads, so the source must not serve them while a stopped node delays that repair.
func TestAcceptedRollbackServesNoRangeBeforeRouteRepair(t *testing.T) {
	runRollbackWithGroups(t, 2, func(c rollbackCluster) {
		groups := c.waitForDisjointGroups()
		root, source, target := groups[0], groups[1], groups[2]
		moveTenant := func(groupID uint32) {
			c.WaitUntil("the range has moved", func(ctx context.Context) error {
				move := admin.MoveRangeRequest{Tenant: "default", GroupID: groupID}
				return c.Admin.Call(ctx, http.MethodPost, "/v1/admin/ranges/move", move, nil)
			})
		}
		moveTenant(source.ID)
		names := slices.Concat(root.Voters, source.Voters)
		restoreBackup := c.backUpDisks(names)
		moveTenant(target.ID)
		c.waitForKeys(http.MethodPut, "after")
		c.Reconcile()
		c.replaceDisks(names, restoreBackup)
		c.waitForRollbackReport()

		c.StopNodes(target.Voters[0])
		c.acceptRollback()
		c.restartGateways() // Until their next map, running gateways still route to the target.
		c.requireRefusal()
		c.StartNodes(target.Voters[0])
		c.requireValues("after")
	})
}

func TestNodesStartedUnderRestoredDisksServeWhenNewestReturn(t *testing.T) {
	runRollback(t, func(c rollbackCluster) {
		names := c.ListNodes(testcluster.Control)
		others := slices.Concat(c.ListNodes(testcluster.Storage), c.ListNodes(testcluster.Gateway))
		restoreBackup := c.backUpDisks(names)
		c.waitForKeys(http.MethodPut, "after")
		for range 8 { // The newest registrations get higher epochs than those of the restored root group.
			c.Reconcile()
		}
		c.StopNodes(others...)
		c.StartNodes(others...)
		c.requireValues("after")
		c.StopNodes(others...)
		restoreNewest := c.replaceDisks(names, restoreBackup)
		c.StartNodes(others...)
		c.waitForRollbackReport()
		c.replaceDisks(names, restoreNewest)
		c.requireValues("after")
	})
}
