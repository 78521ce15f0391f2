package tenants

import (
	"context"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/pace"
)

const sweepInterval = 10 * time.Minute

// Table has a T for each tenant that has needed one. It is safe for concurrent use.
type Table[T any] struct {
	entries sync.Map // tenant id to *T
}

// Get returns the tenant's entry, which starts as the zero T.
func (t *Table[T]) Get(tenantID uint64) *T {
	stored, ok := t.entries.Load(tenantID)
	if !ok {
		stored, _ = t.entries.LoadOrStore(tenantID, new(T))
	}
	return stored.(*T)
}

// SweepContinually drops the entries of the tenants that are not active. Their requests in progress keep theirs.
func (t *Table[T]) SweepContinually(ctx context.Context, directory *Directory) {
	for pace.Sleep(ctx, sweepInterval) {
		t.forgetDeletedTenants(directory.GetTenants())
	}
}

func (t *Table[T]) forgetDeletedTenants(tenants *clustermap.Tenants) {
	for tenantID := range t.entries.Range {
		tenant := tenants.FindByID(tenantID.(uint64))
		if tenant == nil || tenant.State != wire.TenantState_TENANT_STATE_ACTIVE {
			t.entries.Delete(tenantID)
		}
	}
}
