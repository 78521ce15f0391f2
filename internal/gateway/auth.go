package gateway

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/clustermap"
	"github.com/corvane/certkv/internal/node"
	"github.com/corvane/certkv/internal/pace"
	"github.com/corvane/certkv/internal/routing"
	"github.com/corvane/certkv/internal/wire"
)

const (
	// Without contact for this long, the gateway may have missed a revocation, and accepts no token.
	maxControlSilence  = 60 * time.Second
	refreshTimeout     = 3 * time.Second
	refreshAttemptTime = time.Second
)

// Refreshes are serial and paced, so that a flood of invalid tokens puts a fixed load on the root group.
var refreshPacing = pace.Pacer{PerItem: time.Millisecond, Max: 10 * time.Millisecond}

type authenticator struct {
	tenants     *clustermap.Tenants
	lastContact atomic.Pointer[time.Time]
	refreshes   *batcher[chan<- error]
}

func startAuthenticator(base *node.Base) *authenticator {
	a := &authenticator{tenants: clustermap.NewTenants()}
	base.Go(func(ctx context.Context) {
		base.Router.FollowTenants(ctx, base.Logger, a.tenants, func() { a.lastContact.Store(new(time.Now())) })
	})
	a.refreshes = startBatcher(base, refreshPacing, func(waiters []chan<- error) {
		err := a.readDirectory(base.Router)
		for _, waiter := range waiters {
			waiter <- err
		}
	})
	return a
}

// readDirectory brings the directory up to date with a linearizable read.
func (a *authenticator) readDirectory(router *routing.Router) error {
	ctx, cancel := context.WithTimeout(context.Background(), refreshTimeout)
	defer cancel()
	version, _ := a.tenants.Watch()
	request := &wire.WatchTenantsRequest{KnownVersion: version, IsLinearizable: true}
	response, err := routing.CallLeader(ctx, router, clustermap.RootGroupID, wire.WatchTenants, request, refreshAttemptTime)
	if err == nil && response.Delta != nil {
		err = a.tenants.Apply(response.Delta)
	}
	if err != nil {
		return newUnavailableError("the tenant directory cannot be read from the root group: %v", err)
	}
	a.lastContact.Store(new(time.Now()))
	return nil
}

func (a *authenticator) checkContact(now time.Time) error {
	if last := a.lastContact.Load(); last == nil || now.Sub(*last) > maxControlSilence {
		return newUnavailableError("the gateway has not reached a control node within %s", maxControlSilence)
	}
	return nil
}

// RefreshTenants returns once Tenants reflects every change that was acknowledged before the call.
func (g *Gateway) RefreshTenants() error {
	finished := make(chan error, 1)
	g.auth.refreshes.add(finished)
	return <-finished
}

// Authenticate returns what token permits. It answers 401 only if the root group confirms that the token
// is unknown, so a new token works at once.
func (g *Gateway) Authenticate(token []byte, now time.Time) (clustermap.Grant, error) {
	if len(token) == 0 {
		return clustermap.Grant{}, Errorf(http.StatusUnauthorized, "token_missing", "the Authorization header has no Bearer token")
	}
	hash := clustermap.HashToken(token)
	if grant, ok := g.auth.tenants.FindGrant(hash); ok && g.auth.checkContact(now) == nil {
		return grant, nil
	}
	if err := g.RefreshTenants(); err != nil {
		return clustermap.Grant{}, err
	}
	if grant, ok := g.auth.tenants.FindGrant(hash); ok {
		return grant, nil
	}
	return clustermap.Grant{}, Errorf(http.StatusUnauthorized, "token_invalid", "the token in the Authorization header is not valid")
}

// CheckAdmin refuses a tenant's token.
func CheckAdmin(grant clustermap.Grant) error {
	if !grant.IsAdmin() {
		return Errorf(http.StatusForbidden, "admin_token_required", "token %s belongs to a tenant; expected an admin token", grant.TokenID)
	}
	return nil
}
