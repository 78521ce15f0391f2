package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/corvane/certkv/client/admin"
)

const maxPartCount = 1024

var errBackupAbsent = errors.New("does not exist, or was deleted")

// record is the object whose existence makes a backup exist.
type record struct {
	ClusterID string    `json:"cluster_id"`
	StartedAt time.Time `json:"started_at"`
	PartCount int       `json:"part_count"`
}

// manifest is the last object of one part of a backup.
type manifest struct {
	Chunks     []chunk `json:"chunks"`
	KeyCount   int64   `json:"key_count"`
	ValueBytes int64   `json:"value_bytes"`
	// DeletedTenantIDs were deleted during the run, so the part has only some of their keys.
	DeletedTenantIDs []uint64 `json:"deleted_tenant_ids"`
	// IsCanceled means that a prune has taken the manifest's name, so that the part never finishes.
	IsCanceled bool `json:"is_canceled,omitzero"`
	// Catalog replaces the saved one. Only a backup of one part that was resumed after a tenant's creation has it.
	Catalog *admin.Catalog `json:"catalog,omitzero"`
}

// Backup describes one backup.
type Backup struct {
	ID        string    `json:"id"`
	ClusterID string    `json:"cluster_id"`
	StartedAt time.Time `json:"started_at"`
	PartCount int       `json:"part_count"`
	// UnfinishedParts is empty if the backup is complete. Parts are numbered from 1.
	UnfinishedParts []int `json:"unfinished_parts"`
	KeyCount        int64 `json:"key_count"`
	ValueBytes      int64 `json:"value_bytes"`
	// Damage describes the record and the manifests that cannot be read. The counts omit those parts.
	Damage []string `json:"damage,omitempty"`

	chunks           []chunk
	deletedTenantIDs []uint64
	isCanceled       bool
	newerCatalog     *admin.Catalog
	// removedTenantNames are in the saved catalog but not in newerCatalog. Only saveCatalog sets it.
	removedTenantNames []string
}

func (b *Backup) isComplete() bool       { return len(b.UnfinishedParts) == 0 }
func (b *Backup) getRecordName() string  { return path.Join(backupsDirectory, b.ID) }
func (b *Backup) getCatalogName() string { return path.Join(dataDirectory, b.ID, "catalog") }

// getSecondCatalogName names a copy, because no key can be restored without the catalog. Backups of 77eb4b2 have none.
func (b *Backup) getSecondCatalogName() string {
	return path.Join(dataDirectory, b.ID, "second-catalog")
}
func (b *Backup) getManifestName(part int) string {
	return path.Join(dataDirectory, b.ID, fmt.Sprint("manifest-", part))
}

// listIDs returns the ids of all backups, oldest first.
func (r *Repository) listIDs(ctx context.Context) (ids []string, err error) {
	objects, err := r.listDocuments(ctx, backupsDirectory)
	for _, object := range objects {
		ids = append(ids, path.Base(object.Name))
	}
	return ids, err
}

// List returns all backups, oldest first.
func (r *Repository) List(ctx context.Context) ([]*Backup, error) {
	ids, err := r.listIDs(ctx)
	if err != nil {
		return nil, err
	}
	backups := make([]*Backup, 0, len(ids))
	for _, id := range ids {
		if backup, err := r.readBackup(ctx, id); err == nil {
			backups = append(backups, backup)
		} else if !errors.Is(err, errBackupAbsent) {
			return nil, err
		}
	}
	return backups, nil
}

func (r *Repository) readBackup(ctx context.Context, id string) (*Backup, error) {
	backup := &Backup{ID: id, UnfinishedParts: []int{}}
	if !objectNamePattern.MatchString(backupsDirectory + "/" + id) {
		return nil, fmt.Errorf("backup %q %w", id, errBackupAbsent)
	}
	started, err := readDocument[record](ctx, r, backup.getRecordName())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("backup %q %w", id, errBackupAbsent)
	} else if isDamage(err) {
		backup.Damage = append(backup.Damage, err.Error())
		started, err = r.inferRecord(ctx, backup)
	}
	if err != nil {
		return nil, err
	}
	backup.ClusterID, backup.StartedAt, backup.PartCount = started.ClusterID, started.StartedAt, started.PartCount
	for part := 1; part <= backup.PartCount; part++ {
		finished, err := readDocument[manifest](ctx, r, backup.getManifestName(part))
		switch {
		case errors.Is(err, fs.ErrNotExist) || finished.IsCanceled:
			backup.isCanceled = backup.isCanceled || finished.IsCanceled
			backup.UnfinishedParts = append(backup.UnfinishedParts, part)
		case isDamage(err):
			backup.Damage = append(backup.Damage, err.Error())
			continue
		case err != nil:
			return nil, err
		}
		backup.newerCatalog = finished.Catalog
		backup.KeyCount += finished.KeyCount
		backup.ValueBytes += finished.ValueBytes
		backup.chunks = append(backup.chunks, finished.Chunks...)
		backup.deletedTenantIDs = append(backup.deletedTenantIDs, finished.DeletedTenantIDs...)
	}
	return backup, nil
}

// findComplete returns the backup with id or, if id is empty, the newest complete one.
func (r *Repository) findComplete(ctx context.Context, id string) (*Backup, error) {
	if id != "" {
		backup, err := r.readBackup(ctx, id)
		if err == nil && !backup.isComplete() {
			return nil, fmt.Errorf("backup %s has the unfinished parts %v", id, backup.UnfinishedParts)
		}
		return backup, err
	}
	backups, err := r.List(ctx)
	if err != nil {
		return nil, err
	}
	if backups = slices.DeleteFunc(backups, func(b *Backup) bool { return !b.isComplete() }); len(backups) == 0 {
		return nil, errors.New("the repository has no complete backup")
	}
	identified := slices.DeleteFunc(slices.Clone(backups), func(b *Backup) bool { return b.ClusterID == "" })
	if slices.ContainsFunc(identified, func(b *Backup) bool { return b.ClusterID != identified[0].ClusterID }) {
		return nil, errors.New("the repository has backups of several clusters; expected an id from `certkv backup list`")
	}
	return backups[len(backups)-1], nil
}

// Start records a new backup of partCount parts, which Run then copies.
func (r *Repository) Start(ctx context.Context, cluster Cluster, partCount int) (*Backup, error) {
	if partCount < 1 || partCount > maxPartCount {
		return nil, fmt.Errorf("parts is %d; expected 1 to %d", partCount, maxPartCount)
	}
	catalog, err := cluster.Admin.GetCatalog(ctx)
	if err != nil {
		return nil, err
	}
	ids, err := r.listIDs(ctx)
	if err != nil {
		return nil, err
	}
	var lastNumber int // Numbers order the backups, so a wrong clock cannot make a prune keep the wrong ones.
	if len(ids) > 0 {
		if _, err := fmt.Sscanf(ids[len(ids)-1], "%d-", &lastNumber); err != nil {
			return nil, fmt.Errorf("parse backup id %q: %w", ids[len(ids)-1], err)
		}
	}
	backup := &Backup{ID: fmt.Sprintf("%07d-%s", lastNumber+1, generateName()[:10])}
	started := record{catalog.ClusterID, time.Now().UTC().Truncate(time.Second), partCount}
	if err := r.createDocument(ctx, backup.getRecordName(), started); err != nil {
		return nil, err
	}
	return r.readBackup(ctx, backup.ID)
}

// Delete removes a backup, also a damaged or a running one. The next prune frees its space.
func (r *Repository) Delete(ctx context.Context, id string) error {
	ids, err := r.listIDs(ctx)
	if err != nil {
		return err
	}
	if !slices.Contains(ids, id) {
		return fmt.Errorf("backup %q does not exist", id)
	}
	return r.store.Delete(ctx, path.Join(backupsDirectory, id))
}

func generateName() string { return strings.ToLower(rand.Text()) }
