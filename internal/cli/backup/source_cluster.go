package backup

import (
	"context"
	"fmt"
	"slices"

	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// getSourceCatalog fails unless the gateways belong to the cluster of backup. Its admin token also opens a restored copy.
func (c Cluster) getSourceCatalog(ctx context.Context, backup *Backup) (*admin.Catalog, error) {
	current, err := c.Admin.GetCatalog(ctx)
	if err == nil && current.ClusterID != backup.ClusterID {
		return nil, fmt.Errorf("the gateways belong to cluster %s, but backup %s is of cluster %s", current.ClusterID, backup.ID, backup.ClusterID)
	}
	return current, err
}

// confirmOmissions returns the names of the tenants that were deleted or created during the run. Only the catalog proves a
// deletion, because a gateway of another cluster answers tenant_deleted for every id.
func (p *partRun) confirmOmissions(ctx context.Context, saved []*wire.Tenant) (names []string, err error) {
	_, current, err := decodeCatalog(p.cluster.getSourceCatalog(ctx, p.backup))
	if err != nil {
		return nil, err
	}
	for _, tenant := range saved {
		if !slices.Contains(p.manifest.DeletedTenantIDs, tenant.Id) {
			continue
		}
		if slices.ContainsFunc(current.Tenants, func(active *wire.Tenant) bool { return active.Id == tenant.Id }) {
			return nil, fmt.Errorf("tenant %q is active, but a gateway reported it as deleted: "+
				"the deletion was undone, or that gateway belongs to another cluster", tenant.Name)
		}
		names = append(names, tenant.Name)
	}
	names = slices.Concat(names, p.backup.removedTenantNames, listAbsentTenants(current.Tenants, saved))
	slices.Sort(names)
	return slices.Compact(names), nil
}
