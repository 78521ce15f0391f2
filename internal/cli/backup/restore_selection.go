package backup

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/corvane/certkv/client"
)

// checkSelection fails if no part of the restore has a key, unless it was asked for whole tenants and has restored
// one of them or tokens.
func (r *restoreRun) checkSelection(ctx context.Context, backup *Backup) error {
	if r.meter.keyCount.Load() > 0 {
		return nil
	}
	for index, source := range backup.chunks {
		if !r.isOwnChunk(index) && r.hasSelectedTenant(source) {
			if heads, err := r.readSelectedHeads(ctx, source); err != nil || len(heads) > 0 {
				return ctx.Err() // The part that has a chunk reports its damage.
			}
		}
	}
	selection := ""
	if r.Tenant != "" {
		selection = fmt.Sprintf(" of tenant %q", r.Tenant)
	}
	if r.Prefix != "" {
		selection += fmt.Sprintf(" with prefix %q", r.Prefix)
	}
	message := fmt.Sprintf("backup %s has no key%s, so none was restored", backup.ID, selection)
	if r.Prefix == "" && (r.hasCreatedTenant || r.RestoresTokens || r.RestoresAdminTokens) {
		r.meter.printMessage("%s", message)
		return nil
	}
	return fmt.Errorf("%s: %w", message, client.ErrNotFound)
}

func (r *restoreRun) isOwnChunk(index int) bool { return index%r.PartCount == r.Part-1 }

func (r *restoreRun) hasSelectedTenant(source chunk) bool {
	for tenantID := range r.targetIDs {
		if source.FirstTenantID <= tenantID && tenantID <= source.LastTenantID {
			return true
		}
	}
	return false
}

func (r *restoreRun) readSelectedHeads(ctx context.Context, source chunk) ([]head, error) {
	heads, err := r.index.readHeads(ctx, source)
	return slices.DeleteFunc(heads, func(saved head) bool {
		return r.targetIDs[saved.TenantID] == 0 || !strings.HasPrefix(saved.Key, r.Prefix)
	}), err
}
