package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
)

const importConcurrency = 32

// saveCatalog returns the tenants to copy, in the order of their ids. All parts use the catalog that was saved first.
// A backup of one part depends on no other, so it sets backup.newerCatalog to include the tenants created since.
func (r *Repository) saveCatalog(ctx context.Context, cluster Cluster, backup *Backup) ([]*wire.Tenant, error) {
	current, currentDirectory, err := decodeCatalog(cluster.getSourceCatalog(ctx, backup))
	if err != nil {
		return nil, err
	}
	if err := r.createDocument(ctx, backup.getCatalogName(), current); err != nil {
		return nil, err
	}
	saved, directory, err := r.readCatalog(ctx, backup)
	if err == nil {
		err = r.createDocument(ctx, backup.getSecondCatalogName(), saved)
	}
	if backup.PartCount == 1 && len(listAbsentTenants(currentDirectory.Tenants, directory.GetTenants())) > 0 {
		backup.removedTenantNames = listAbsentTenants(directory.GetTenants(), currentDirectory.Tenants)
		backup.newerCatalog, directory = current, currentDirectory
	}
	slices.SortFunc(directory.GetTenants(), func(a, b *wire.Tenant) int { return cmp.Compare(a.Id, b.Id) })
	return directory.GetTenants(), err
}

// listAbsentTenants returns the names of the candidates that directory lacks.
func listAbsentTenants(candidates, directory []*wire.Tenant) (names []string) {
	isPresent := make(map[uint64]bool, len(directory))
	for _, tenant := range directory {
		isPresent[tenant.Id] = true
	}
	for _, tenant := range candidates {
		if !isPresent[tenant.Id] {
			names = append(names, tenant.Name)
		}
	}
	return names
}

func (r *Repository) readCatalog(ctx context.Context, backup *Backup) (*admin.Catalog, *wire.TenantDelta, error) {
	if backup.newerCatalog != nil {
		return decodeCatalog(backup.newerCatalog, nil)
	}
	catalog, err := readDocument[*admin.Catalog](ctx, r, backup.getCatalogName())
	if isDamage(err) || errors.Is(err, fs.ErrNotExist) {
		if second, secondErr := readDocument[*admin.Catalog](ctx, r, backup.getSecondCatalogName()); secondErr == nil {
			catalog, err = second, nil
		}
	}
	return decodeCatalog(catalog, err)
}

func decodeCatalog(catalog *admin.Catalog, err error) (*admin.Catalog, *wire.TenantDelta, error) {
	if err != nil {
		return nil, nil, err
	}
	directory := &wire.TenantDelta{}
	return catalog, directory, wire.DecodeKnown(directory, catalog.Directory)
}

// getOrigin returns a number that a tenant shares only with its restored copies.
func getOrigin(tenant *wire.Tenant) uint64 { return cmp.Or(tenant.Nonce, tenant.Id) }

// selectTenants returns the saved tenants to restore, with the names that they get.
func (o *RestoreOptions) selectTenants(backup *Backup, saved []*wire.Tenant) ([]*wire.Tenant, error) {
	selected := slices.DeleteFunc(saved, func(tenant *wire.Tenant) bool {
		return slices.Contains(backup.deletedTenantIDs, tenant.Id) || o.Tenant != "" && tenant.Name != o.Tenant
	})
	if o.Tenant != "" {
		if len(selected) == 0 {
			return nil, fmt.Errorf("backup %s has no tenant %q: %w", backup.ID, o.Tenant, client.ErrNotFound)
		}
		if name := cmp.Or(o.TargetTenant, o.Tenant); name != o.Tenant {
			selected[0].Name, selected[0].Title = name, "" // Titles are unique too.
		}
	}
	return selected, nil
}

// matchTenants maps the id of each selected tenant to that of the cluster's tenant with its name, if there is one.
func (o *RestoreOptions) matchTenants(ctx context.Context, cluster Cluster, selected []*wire.Tenant) (*admin.Catalog, map[uint64]uint64, error) {
	catalog, directory, err := decodeCatalog(cluster.Admin.GetCatalog(ctx))
	if err != nil {
		return nil, nil, err
	}
	byName, targetIDs := map[string]*wire.Tenant{}, map[uint64]uint64{}
	for _, tenant := range directory.Tenants {
		byName[tenant.Name] = tenant
	}
	for _, saved := range selected {
		target := byName[saved.Name]
		if target == nil {
			continue
		}
		if getOrigin(target) != getOrigin(saved) && !o.IsMerge {
			return nil, nil, fmt.Errorf("the cluster's tenant %q is not the one that was backed up; "+
				"delete it, or pass --merge to give it the backup's keys", saved.Name)
		}
		targetIDs[saved.Id] = target.Id
	}
	return catalog, targetIDs, nil
}

// restoreCatalog prepares the cluster for the keys, and maps the ids of the selected tenants to their ids in it.
func (r *restoreRun) restoreCatalog(ctx context.Context, backup *Backup) (map[uint64]uint64, error) {
	cluster, options := r.cluster, &r.RestoreOptions
	saved, directory, err := r.repository.readCatalog(ctx, backup)
	if err != nil {
		return nil, err
	}
	if directory.Tenants, err = options.selectTenants(backup, directory.Tenants); err != nil {
		return nil, err
	}
	current, _, err := options.matchTenants(ctx, cluster, directory.Tenants)
	if err == nil && options.RestoresTokens {
		err = cluster.checkTokenOwners(ctx, directory.Tenants)
	}
	switch { // The old versions must be passed before a token or a key exists.
	case err != nil:
	case current.ClusterID != saved.ClusterID:
		if err = r.raiseVersions(ctx, saved.Generation+1); err == nil && options.Tenant == "" {
			err = restoreSettings(ctx, cluster, &saved.Settings)
		}
	default: // A new tenant id may route to a group with lower versions, and all disks may have gone back in time.
		err = r.raiseVersions(ctx, max(current.Generation, saved.Generation))
	}
	if err == nil {
		err = r.createTenants(ctx, directory.Tenants, saved)
	}
	if err != nil {
		return nil, err
	}
	r.clusterID, r.tenantNames = current.ClusterID, map[uint64]string{}
	for _, tenant := range directory.Tenants {
		r.tenantNames[tenant.Id] = tenant.Name
	}
	_, targetIDs, err := options.matchTenants(ctx, cluster, directory.Tenants)
	if err == nil && len(targetIDs) < len(directory.Tenants) {
		err = fmt.Errorf("%d tenants were deleted during the restore", len(directory.Tenants)-len(targetIDs))
	}
	return targetIDs, err
}

// createTenants creates the selected tenants that the cluster lacks. It starts again if the cluster refuses a title
// that another tenant has taken since the catalog was read.
func (r *restoreRun) createTenants(ctx context.Context, selected []*wire.Tenant, saved *admin.Catalog) error {
	const maxAttemptCount = 5
	for attempt := 1; ; attempt++ {
		current, targetIDs, err := r.matchTenants(ctx, r.cluster, selected)
		if err != nil {
			return err
		}
		namesByTitle, err := r.replaceReusedTitles(selected, targetIDs, saved, current)
		if err != nil {
			return err
		}
		var created []directoryImport
		for _, original := range selected {
			if targetIDs[original.Id] != 0 {
				continue
			}
			tenant := original.CloneVT()
			tenant.Id, tenant.Nonce, tenant.Tokens = 0, getOrigin(original), nil
			imported := directoryImport{directory: &wire.TenantDelta{Tenants: []*wire.Tenant{tenant}}}
			if current.FeatureLevel >= release.FeatureLevel3 {
				imported.request = admin.ImportDirectoryRequest{RequiresUniqueTitles: true, TitleSharers: namesByTitle[getTitle(tenant)]}
			}
			created, r.hasCreatedTenant = append(created, imported), true
		}
		err = importDirectories(ctx, r.cluster, created)
		if attempt == maxAttemptCount || !hasErrorCode(err, "conflict") {
			return err
		}
	}
}

// raiseVersions outlasts the client's retries, because the cluster first discards the copy of a range move in progress.
func (r *restoreRun) raiseVersions(ctx context.Context, generation uint64) error {
	const maxAttemptCount = 10
	for attempt := 1; ; attempt++ {
		err := r.cluster.Admin.RaiseGeneration(ctx, generation)
		if attempt == maxAttemptCount || !hasErrorCode(err, "unavailable") {
			return err
		}
		r.meter.printMessage("waiting: %v", err)
	}
}

// restoreSettings omits the pause of collection, which concerned the disks of the old cluster.
func restoreSettings(ctx context.Context, cluster Cluster, saved *admin.Settings) error {
	limitDuration := func(duration admin.Duration, minimum time.Duration) *admin.Duration { // `certkv init` has wider limits.
		return new(admin.Duration(min(max(time.Duration(duration), minimum), admin.MaxSettingDuration)))
	}
	request := admin.UpdateSettingsRequest{
		RepairDelay: limitDuration(saved.RepairDelay, 0), ReconcileInterval: limitDuration(saved.ReconcileInterval, admin.MinReconcileInterval),
		TenantRetention: limitDuration(saved.TenantRetention, 0), RepairBytesPerSecond: &saved.RepairBytesPerSecond,
	}
	if saved.ErasurePeriod > 0 { // A backup without one must not end the erasure in this cluster.
		request.ErasurePeriod = &saved.ErasurePeriod
	}
	_, err := cluster.Admin.UpdateSettings(ctx, request)
	return err
}

// restoreTokens follows the keys, so that the clients of the old cluster find no key absent.
func (r *restoreRun) restoreTokens(ctx context.Context, backup *Backup) error {
	_, directory, err := r.repository.readCatalog(ctx, backup)
	if err != nil {
		return err
	}
	var tokens []directoryImport
	for _, saved := range directory.Tenants {
		if targetID := r.targetIDs[saved.Id]; r.RestoresTokens && targetID != 0 && len(saved.Tokens) > 0 {
			tokens = append(tokens, directoryImport{directory: &wire.TenantDelta{Tenants: []*wire.Tenant{{Id: targetID, Tokens: saved.Tokens}}}})
		}
	}
	if r.RestoresAdminTokens {
		tokens = append(tokens, directoryImport{directory: &wire.TenantDelta{AdminTokens: directory.AdminTokens}})
	}
	return importDirectories(ctx, r.cluster, tokens)
}

// directoryImport is a request whose Directory is not yet encoded.
type directoryImport struct {
	request   admin.ImportDirectoryRequest
	directory *wire.TenantDelta
}

func importDirectories(ctx context.Context, cluster Cluster, directories []directoryImport) error {
	imports, ctx := errgroup.WithContext(ctx)
	imports.SetLimit(importConcurrency)
	for _, imported := range directories {
		imports.Go(func() error {
			encoded, err := imported.directory.MarshalVT()
			if err != nil {
				return err
			}
			imported.request.Directory = encoded
			return cluster.Admin.ImportDirectoryWithOptions(ctx, imported.request)
		})
	}
	return imports.Wait()
}
