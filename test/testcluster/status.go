package testcluster

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client/admin"
)

// RecoveryTimeout is how long a cluster may take to recover once a fault has ended.
const RecoveryTimeout = 90 * time.Second

// WaitUntil polls condition until it returns nil, and fails the test after RecoveryTimeout.
func (c *Cluster) WaitUntil(description string, condition func(context.Context) error) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), RecoveryTimeout)
	defer cancel()
	var lastErr error
	for ctx.Err() == nil {
		err := condition(ctx)
		if err == nil {
			return
		}
		if lastErr == nil || ctx.Err() == nil {
			lastErr = err
		}
		time.Sleep(100 * time.Millisecond)
	}
	require.FailNow(c.t, "timeout", "waited %s until %s: %v", RecoveryTimeout, description, lastErr)
}

// WaitForStatus returns the first status from the root leader for which check returns nil.
func (c *Cluster) WaitForStatus(description string, check func(*admin.Status) error) (status *admin.Status) {
	c.t.Helper()
	c.WaitUntil(description, func(ctx context.Context) error {
		status = new(admin.Status)
		if err := c.Admin.Call(ctx, http.MethodGet, "/v1/admin/status", nil, status); err != nil {
			return err
		}
		if status.IsStale {
			return fmt.Errorf("the root group has no leader: %+v", status.Groups)
		}
		return check(status)
	})
	return status
}

// GetStatus returns a status from the root leader.
func (c *Cluster) GetStatus() *admin.Status {
	c.t.Helper()
	return c.WaitForStatus("the root group answers", func(*admin.Status) error { return nil })
}

// WaitUntilHealthy waits until every running node is up, every group has a leader, no placement group
// is degraded and no body is missing.
func (c *Cluster) WaitUntilHealthy() *admin.Status {
	c.t.Helper()
	return c.WaitForStatus("the cluster is healthy", func(status *admin.Status) error {
		for _, node := range status.Nodes {
			if node.State != admin.NodeUp && !c.stoppedNodes[node.Name] {
				return fmt.Errorf("%s is %s", node.Name, node.State)
			}
		}
		if status.PlacementGroups.Degraded != 0 || status.MissingBodyCount != 0 {
			return fmt.Errorf("placement_groups is %+v and missing_body_count is %d", status.PlacementGroups, status.MissingBodyCount)
		}
		return checkLeaders(status)
	})
}

func checkLeaders(status *admin.Status) error {
	for _, group := range status.Groups {
		if group.Leader == "" {
			return fmt.Errorf("group %d has no leader", group.ID)
		}
	}
	return nil
}

// WaitUntilSuspected waits until the root group has noticed that the named nodes are silent. A later
// state of "up" then describes their next process, and not the last one.
func (c *Cluster) WaitUntilSuspected(names ...string) {
	c.t.Helper()
	c.WaitForStatus("stopped nodes are suspect", func(status *admin.Status) error {
		for _, node := range status.Nodes {
			if slices.Contains(names, node.Name) && node.State != admin.NodeSuspect && node.State != admin.NodeDead {
				return fmt.Errorf("%s is %s", node.Name, node.State)
			}
		}
		return nil
	})
}

// FindBusiestGroup returns the group of kind that has the most keys, once every group has a leader.
func (c *Cluster) FindBusiestGroup(kind string) (busiest admin.Group) {
	c.t.Helper()
	for _, group := range c.WaitForStatus("every group has a leader", checkLeaders).Groups {
		if group.Kind == kind && group.KeyCount >= busiest.KeyCount {
			busiest = group
		}
	}
	return busiest
}

// Reconcile completes a pass of repair and collection in which every running node takes part.
func (c *Cluster) Reconcile() {
	c.t.Helper()
	c.WaitUntil("a reconcile completes", func(ctx context.Context) error {
		var result admin.ReconcileResult
		if err := c.Admin.Call(ctx, http.MethodPost, "/v1/admin/reconcile", nil, &result); err != nil {
			return err
		}
		if slices.ContainsFunc(result.SkippedNodes, func(name string) bool { return !c.stoppedNodes[name] }) {
			return fmt.Errorf("skipped_nodes is %v", result.SkippedNodes)
		}
		return nil
	})
}
