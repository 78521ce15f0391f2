package history

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"time"
)

// Keys with these prefixes are outside the workload's own, which start with workloadPrefix.
const (
	workloadPrefix = "p"
	counterPrefix  = "~counter/"
	// An atomic write gives a key and its mirrors one value, so a get of any of them counts as a get of the key. A write
	// that applied in part then has no linearization.
	mirrorPrefix = "~mirror-"
	mirrorCount  = 2
)

// tenantExtensions has the optional features of a tenant.
type tenantExtensions struct {
	hasAtomicWrites bool
	// historyStart is a Unix time from which on the tenant has a history, or 0.
	historyStart int64
	scopedToken  string
}

// EnableExtensions precedes a workload, which then also has increments, scoped tokens and every option of a list. Half of
// the tenants get atomic writes, and another half a history. It needs NativeDriver, and a wall clock like the cluster's.
func (r *Recorder) EnableExtensions(ctx context.Context) error {
	r.extensions = map[string]*tenantExtensions{}
	for index, tenant := range r.tenants {
		enabled := &tenantExtensions{hasAtomicWrites: index%2 == 0}
		settings := map[string]any{"has_atomic_writes": enabled.hasAtomicWrites}
		if index%4 < 2 {
			settings["history"] = "24h"
		}
		if err := r.admin.Call(ctx, http.MethodPatch, "/v1/admin/tenants/"+tenant, settings, nil); err != nil {
			return err
		}
		if settings["history"] != nil {
			enabled.historyStart = time.Now().Unix() + 3
		}
		minted, err := r.createScopedToken(ctx, r.tokens[tenant], workloadPrefix, 3600)
		if err != nil {
			return err
		}
		enabled.scopedToken, r.extensions[tenant] = minted.Token, enabled
	}
	return nil
}

// HasAtomicWrites reports whether only the whole tenant can move.
func (r *Recorder) HasAtomicWrites(tenant string) bool {
	return r.extensions[tenant] != nil && r.extensions[tenant].hasAtomicWrites
}

func isCounter(key string) bool { return strings.HasPrefix(key, counterPrefix) }

// formatMirror returns key itself for the index 0.
func formatMirror(key string, index int) string {
	if index == 0 {
		return key
	}
	return fmt.Sprintf("%s%d/%s", mirrorPrefix, index, key)
}

// getMirroredKey is the inverse of formatMirror.
func getMirroredKey(key string) string {
	if strings.HasPrefix(key, mirrorPrefix) {
		_, key, _ = strings.Cut(key, "/")
	}
	return key
}
