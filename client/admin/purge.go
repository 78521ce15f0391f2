package admin

import (
	"cmp"
	"context"
	"fmt"
	"net/url"
	"time"

	"github.com/corvane/certkv/client"
)

// Purge answers POST and GET /tenants/{id}/purge.
type Purge struct {
	TenantID string `json:"tenant_id"`
	// TenantName is set if PurgeTenant has found the tenant. Without it, the purge started earlier or the id is wrong.
	TenantName string `json:"tenant_name,omitempty"`
	// AreKeysRemoved is set once no index group has a key or history of the tenant. The next reconciliation collects its bodies.
	AreKeysRemoved     bool `json:"are_keys_removed"`
	IsCollectionPaused bool `json:"is_collection_paused"`
}

func buildPurgePath(tenantID string) string { return "/tenants/" + url.PathEscape(tenantID) + "/purge" }

// PurgeTenant irreversibly starts the purge of the deleted tenant with tenantID, which is Tenant.ID. It can be repeated.
// It returns client.ErrConflict for an active tenant, and while collection is paused.
func (c *Client) PurgeTenant(ctx context.Context, tenantID string) (*Purge, error) {
	return post[Purge](ctx, c, buildPurgePath(tenantID), nil)
}

// GetPurge returns the progress of a purge that has started.
func (c *Client) GetPurge(ctx context.Context, tenantID string) (*Purge, error) {
	return get[Purge](ctx, c, buildPurgePath(tenantID))
}

// WaitUntilPurged returns once a started purge has removed the tenant's keys, and a reconciliation has collected its bodies.
// It returns client.ErrConflict if collection is paused, and client.ErrUnavailable if a storage node may keep bodies.
func (c *Client) WaitUntilPurged(ctx context.Context, tenantID string) error {
	for {
		areKeysRemoved, err := c.checkPurge(ctx, tenantID)
		if err != nil {
			return err
		}
		if areKeysRemoved {
			break
		}
		select {
		case <-time.After(statusPollInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return c.collectBodies(ctx, tenantID)
}

// collectBodies repeats the reconciliation, because a download or a merged pin makes a node keep garbage for a while.
func (c *Client) collectBodies(ctx context.Context, tenantID string) error {
	const maxReconciliationCount = 5
	var firstFloor uint64
	for range maxReconciliationCount {
		result, err := c.Reconcile(ctx)
		if err != nil {
			return err
		}
		if len(result.SkippedNodes) > 0 {
			return fmt.Errorf("%w: the keys of tenant %s are removed, but the storage nodes %v are down and keep its bodies; repeat this when they run",
				client.ErrUnavailable, tenantID, result.SkippedNodes)
		}
		if _, err = c.checkPurge(ctx, tenantID); err != nil { // A reconciliation also completes while collection is paused.
			return err
		}
		if firstFloor = cmp.Or(firstFloor, result.EpochFloor); result.CollectedFloor >= firstFloor {
			return nil
		}
	}
	return fmt.Errorf("%w: the keys of tenant %s are removed, but after %d reconciliations, downloads in progress or heavy writes may still keep some of its bodies; repeat this later",
		client.ErrUnavailable, tenantID, maxReconciliationCount)
}

func (c *Client) checkPurge(ctx context.Context, tenantID string) (areKeysRemoved bool, err error) {
	purge, err := c.GetPurge(ctx, tenantID)
	if err != nil {
		return false, err
	}
	if purge.IsCollectionPaused {
		return false, fmt.Errorf("%w: collection is paused, so the purge of tenant %s waits", client.ErrConflict, tenantID)
	}
	return purge.AreKeysRemoved, nil
}
