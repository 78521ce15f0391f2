package admin

import (
	"fmt"
	"net/http"
	"time"

	api "github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/broadcast"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/control/root"
)

const maxHistoryPeriod = 366 * 24 * time.Hour

// parseHistoryPeriod returns the history_seconds of an update, or nil for none.
func (c *call) parseHistoryPeriod(requested *api.Duration) (seconds *uint32, err error) {
	if requested == nil || *requested == 0 && !c.state.Map.HasFeatureLevel(release.FeatureLevel3) {
		return nil, nil
	}
	period := time.Duration(*requested)
	if period < 0 || period > maxHistoryPeriod || period%time.Second != 0 {
		return nil, root.Refuse(root.ReasonInvalid, "history is %s; expected whole seconds, from 0 to %s", period, maxHistoryPeriod)
	}
	seconds = new(uint32(period / time.Second))
	return seconds, c.checkHistoryLevel(*seconds)
}

func (c *call) checkHistoryLevel(seconds uint32) error {
	if seconds > 0 && !c.state.Map.HasFeatureLevel(release.FeatureLevel3) {
		return root.Refuse(root.ReasonConflict, "feature level is %d, and history needs level %d; finish the upgrade first",
			c.state.Map.Settings.GetFeatureLevel(), release.FeatureLevel3)
	}
	return nil
}

// confirmHistoryPeriod follows the commit of a tenant's period, so that every write after the response has its history.
func (c *call) confirmHistoryPeriod(tenantID uint64) error {
	timeout := c.leader.GetRemainingTime() / 2
	if broadcast.SetTenantHistory(c.Context(), c.router, c.state.Tenants.Tenants, tenantID, timeout) {
		return nil
	}
	return &httpError{http.StatusGatewayTimeout, "history_unconfirmed", fmt.Sprintf(
		"the change is committed, but not every index group of the tenant has applied it within %s; each does once it has a leader and a certain time",
		timeout.Round(time.Millisecond))}
}
