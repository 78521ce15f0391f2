package backup

import (
	"context"
	"fmt"
)

// cancelUnfinished creates the missing manifests of backups that are about to be deleted, and returns their names.
// Only one process can create an object, so either the backup fails or the prune does.
func (r *Repository) cancelUnfinished(ctx context.Context, backups []*Backup) (names []string, err error) {
	for _, backup := range backups {
		if backup.isComplete() {
			continue
		}
		for _, part := range backup.UnfinishedParts {
			names = append(names, backup.getManifestName(part))
			if err := r.createDocument(ctx, backup.getManifestName(part), manifest{IsCanceled: true}); err != nil {
				return nil, err
			}
		}
		if current, err := r.readBackup(ctx, backup.ID); err != nil {
			return nil, err
		} else if current.isComplete() {
			return nil, fmt.Errorf("%w: backup %s finished during the prune", ErrBusy, backup.ID)
		}
	}
	return names, nil
}

func (r *Repository) readResumableBackup(ctx context.Context, id string) (*Backup, error) {
	backup, err := r.readBackup(ctx, id)
	if err == nil && backup.isCanceled {
		return nil, fmt.Errorf("a prune canceled backup %s, because a newer one was complete; create a new backup", id)
	}
	if err == nil && len(backup.Damage) > 0 {
		return nil, fmt.Errorf("%s; create a new backup", backup.Damage[0])
	}
	return backup, err
}
