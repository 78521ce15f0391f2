package inflight

import (
	"cmp"
	"time"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/gateway/tenants"
	"github.com/corvane/certkv/internal/platform/bootclock"
)

// Authenticate returns what a tenant's, an edge or an admin token permits, and refuses a monitoring token.
func (r *Request) Authenticate(token []byte) (clustermap.Grant, error) {
	r.updateDeadline()
	local := bootclock.Read()
	r.endStageAt(StageAuthenticate, local.Now)
	if err := r.confirmValidityAt(local); err != nil {
		return clustermap.Grant{}, err
	} else if len(token) == 0 {
		return clustermap.Grant{}, tenants.ErrTokenMissing
	}
	r.tokenHash, r.hasToken, r.hasLateInput = clustermap.HashToken(token), true, false
	var err error
	if r.grant, r.isAuthenticated = r.admitter.Directory.FindConfirmedGrant(r.tokenHash, r.StartedAt); !r.isAuthenticated {
		r.grant, err = r.admitter.Directory.Authenticate(r.Task, r.tokenHash, r.StartedAt, r.Deadline)
		r.EndStage(StageAuthenticate)
	}
	if r.grant.IsMonitoring() {
		err = tenants.CheckAdmin(r.grant)
	}
	if r.isAuthenticated = err == nil; r.isAuthenticated && r.grant.IsAdmin() {
		r.adminTokenID = r.grant.TokenID
	}
	return r.grant, err
}

// SelectTenant follows Authenticate, for a request that names its tenant. An edge token then acts as that tenant's own.
// An admin token is for backups and restores, so the tenant's rate limit and quota do not apply to it.
func (r *Request) SelectTenant(tenantID uint64) (clustermap.Grant, error) {
	if !r.grant.IsEdge && !r.grant.IsAdmin() {
		return r.grant, tenants.CheckAdmin(r.grant)
	}
	tenant, err := r.FindTenantByID(tenantID)
	if r.grant.IsEdge {
		r.grant.Tenant = tenant
		return r.grant, err
	}
	grant := r.grant
	grant.Tenant = clustermap.Account{ID: tenant.ID, Name: tenant.Name}
	return grant, err
}

// GetConfirmationEnd precedes Authenticate. It returns the time until which this gateway may accept the token without
// new evidence.
func (r *Request) GetConfirmationEnd() time.Time { return r.admitter.Directory.GetConfirmationEnd() }

// ConfirmGrant repeats Authenticate if bytes of the request have arrived since. A slow body may outlast its token or tenant.
func (r *Request) ConfirmGrant() error {
	if !r.hasToken || !r.hasLateInput {
		return nil
	}
	grant, err := r.admitter.Directory.Authenticate(r.Task, r.tokenHash, time.Now(), r.Deadline)
	if err == nil && grant.Tenant.ID == 0 && r.Tenant.ID != 0 {
		_, err = r.FindTenantByID(r.Tenant.ID)
	}
	r.hasLateInput = err != nil
	return err
}

// SharedGrant is the authentication of a batch, made once all of it has arrived.
type SharedGrant struct {
	grant          clustermap.Grant
	adminTokenID   string
	callerDeadline time.Time
}

// ShareGrant follows Authenticate. An admin's grant names the tenant for which it acts.
func (r *Request) ShareGrant(grant clustermap.Grant) *SharedGrant {
	return &SharedGrant{grant, r.adminTokenID, r.callerDeadline}
}

// AcceptGrant is Authenticate for an operation of a batch.
func (r *Request) AcceptGrant(shared *SharedGrant) (clustermap.Grant, error) {
	r.grant, r.isAuthenticated, r.adminTokenID = shared.grant, true, shared.adminTokenID
	r.limitCallerDeadline(shared.callerDeadline)
	return shared.grant, r.ConfirmValidity()
}

// AuthenticateOperator is Authenticate for routes that expose no keys. It accepts a monitoring token.
func (r *Request) AuthenticateOperator(token []byte) (clustermap.Grant, error) {
	if err := r.ConfirmValidity(); err != nil {
		return clustermap.Grant{}, err
	}
	return r.admitter.Directory.AuthenticateOperator(r.Task, token, r.StartedAt, r.Deadline)
}

// CheckRevocation replaces ConfirmNoPause for an answer that needs no reply with a group's time, such as usage or metrics.
// It costs a round trip, and follows the read of the answer.
func (r *Request) CheckRevocation(token []byte) error {
	return r.admitter.Directory.CheckRevocation(r.Task, token)
}

// CanDelegateAuthentication is that of tenants.Directory.
func (r *Request) CanDelegateAuthentication(token []byte) bool {
	return r.admitter.Directory.CanDelegateAuthentication(token, r.StartedAt)
}

// FindTenant returns the active tenant that had name at some time during the call, or 404.
func (r *Request) FindTenant(name string) (clustermap.Account, error) {
	defer r.EndStage(StageAuthenticate)
	if err := r.ConfirmValidity(); err != nil { // The root group is not the cause of this timeout.
		return clustermap.Account{}, err
	}
	account, err := r.admitter.Directory.FindByName(r.Task, name, r.Deadline)
	return account, cmp.Or(r.checkTokenAgain(), err)
}

// FindTenantByID returns the active tenant with tenantID, or 401.
func (r *Request) FindTenantByID(tenantID uint64) (clustermap.Account, error) {
	if account, ok := r.admitter.Directory.GetTenants().FindAccount(tenantID); ok {
		return account, nil
	}
	defer r.EndStage(StageAuthenticate)
	return r.admitter.Directory.FindByID(r.Task, tenantID, r.Deadline)
}

// ReadTenants returns the tenant directory, with every change that was acknowledged before the call.
func (r *Request) ReadTenants() (*clustermap.Tenants, error) {
	err := r.admitter.Directory.Refresh(r.Task, r.Deadline)
	return r.admitter.Directory.GetTenants(), cmp.Or(r.checkTokenAgain(), err)
}

// checkTokenAgain follows an update of the directory. Its replies carry no time, so they show no pause of this machine,
// during which the token may have been revoked.
func (r *Request) checkTokenAgain() error {
	if !r.hasToken || !r.isAuthenticated {
		return nil
	}
	return r.admitter.Directory.CheckToken(r.tokenHash)
}
