package tenants

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/platform/eventloop"
)

// A read from the root group that has not finished after this long is joined by a survey of the index groups.
const nameSurveyDelay = 50 * time.Millisecond

// FindByName returns the active tenant that had name at some time during the call, or 404. Unlike a token, a name can
// pass to another tenant, so the gateway's copy of the directory never resolves one without a round trip.
func (d *Directory) FindByName(task *eventloop.Task, name string, deadline time.Time) (clustermap.Account, error) {
	tenant := d.tenants.FindByName(name)
	if tenant != nil {
		if err := d.confirmNames(task, deadline); err != nil {
			return clustermap.Account{}, err
		}
		tenant = d.tenants.FindByName(name)
	}
	if tenant == nil { // Only the root group knows of every creation.
		if err := d.Refresh(task, deadline); err != nil {
			return clustermap.Account{}, err
		}
		tenant = d.tenants.FindByName(name)
	}
	if tenant == nil {
		return clustermap.Account{}, apierror.Errorf(apierror.KindNotFound, "tenant_not_found", "tenant %q does not exist", name)
	}
	return clustermap.GetAccount(tenant), nil
}

// FindByID returns the active tenant with tenantID, or 401 as its token would get.
func (d *Directory) FindByID(task *eventloop.Task, tenantID uint64, deadline time.Time) (clustermap.Account, error) {
	for isRefreshed := false; ; isRefreshed = true {
		if account, ok := d.tenants.FindAccount(tenantID); ok {
			return account, nil
		}
		if isRefreshed {
			return clustermap.Account{}, apierror.Errorf(apierror.KindUnauthenticated, "tenant_deleted", "no active tenant has id %016x", tenantID)
		}
		if err := d.Refresh(task, deadline); err != nil {
			return clustermap.Account{}, err
		}
	}
}

// readDeletions returns nil once the directory has every deletion that was acknowledged, or whose name was reused,
// before the call. A majority of any index group has those, so known names work while the root group is down.
func (d *Directory) readDeletions(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var isSurveyed atomic.Bool
	survey := time.AfterFunc(nameSurveyDelay, func() {
		for confirmedCount := range d.router.ConfirmTenants(ctx, d.tenants, d.applyResponse) {
			if confirmedCount > 0 {
				isSurveyed.Store(true)
				cancel()
			}
		}
	})
	defer survey.Stop()
	if err := d.readFromRoot(ctx); !isSurveyed.Load() {
		return err
	}
	return nil
}
