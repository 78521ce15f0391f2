package gateway

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/clustermap"
)

// A read from the root group that has not finished after this long is joined by a survey of the index groups.
const nameSurveyDelay = 50 * time.Millisecond

// FindTenant returns the active tenant that had name at some time during the call, or 404. Unlike a token, a name can
// pass to another tenant, so the gateway's copy of the directory never resolves one without a round trip.
func (g *Gateway) FindTenant(name string) (clustermap.Account, error) {
	d := g.directory
	tenant := d.tenants.FindByName(name)
	if tenant != nil {
		if err := d.confirmNames(); err != nil {
			return clustermap.Account{}, err
		}
		tenant = d.tenants.FindByName(name)
	}
	if tenant == nil { // Only the root group knows of every creation.
		if err := g.RefreshTenants(); err != nil {
			return clustermap.Account{}, err
		}
		tenant = d.tenants.FindByName(name)
	}
	if tenant == nil {
		return clustermap.Account{}, Errorf(http.StatusNotFound, "tenant_not_found", "tenant %q does not exist", name)
	}
	return clustermap.GetAccount(tenant), nil
}

// readDeletions returns nil once the directory has every deletion that was acknowledged, or whose name was reused,
// before the call. A majority of any index group has those, so known names work while the root group is down.
func (d *tenantDirectory) readDeletions(ctx context.Context) error {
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
