package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/root"
)

// RevocationTimeout bounds the wait for a revocation to spread. It lets a control node notice that the node
// which it follows is silent, and turn to another.
const RevocationTimeout = 6 * time.Second

// confirmRevocation returns proposalErr once a majority of every index group has the current tenant directory.
// From then on no gateway can confirm an older one. A token that is not found may be that of a repeated
// request, so that refusal waits too.
func (c *call) confirmRevocation(proposalErr error) error {
	if refusal, ok := errors.AsType[*root.RefusalError](proposalErr); proposalErr != nil && (!ok || refusal.Reason != root.ReasonNotFound) {
		return proposalErr
	}
	// This is the request's last wait, and ends in time to tell the client that the change is committed.
	c.leader.WaitForWitnesses()
	timeout := min(RevocationTimeout, c.leader.GetRemainingTime()/10*9)
	ctx, cancel := context.WithTimeout(c.Context(), timeout)
	defer cancel()
	version, _ := c.state.Tenants.Watch()
	unconfirmed := c.router.WaitForTenants(ctx, c.state.Map, version, RevocationTimeout)
	if len(unconfirmed) == 0 {
		return proposalErr
	}
	return &httpError{http.StatusGatewayTimeout, "revocation_unconfirmed", fmt.Sprintf(
		"the change is committed, but no majority of index groups %v has received it within %s; a gateway that is partitioned with them may still accept the revoked token or use the deleted tenant",
		unconfirmed, timeout.Round(time.Millisecond))}
}

// confirmNameChange follows a proposal that gave name to a tenant. If a deleted tenant had the name, it waits like that
// deletion, which may not have been acknowledged, so that no gateway resolves the name to the deleted tenant afterwards.
func (c *call) confirmNameChange(name string, proposalErr error) error {
	if proposalErr != nil {
		return proposalErr
	}
	for _, tenant := range c.state.Tenants.ListMonitored() {
		if tenant.Name == name && tenant.State != wire.TenantState_TENANT_STATE_ACTIVE {
			return c.confirmRevocation(nil)
		}
	}
	return nil
}
