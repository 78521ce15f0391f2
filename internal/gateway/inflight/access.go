package inflight

import (
	"cmp"
	"strconv"
	"time"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/gateway/apierror"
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
	r.tokenHash, r.scopedToken, r.isAuthenticated = clustermap.HashToken(token), nil, false
	var err error
	if tenants.IsScopedToken(token) {
		if r.scopedToken, err = r.admitter.Directory.VerifyToken(r.Task, token, r.tokenHash, r.Deadline); err != nil {
			return clustermap.Grant{}, err
		}
		r.tokenHash = r.scopedToken.ParentHash
	}
	r.hasToken, r.hasLateInput = true, false
	var isConfirmed bool
	if r.grant, isConfirmed = r.admitter.Directory.FindConfirmedGrant(r.tokenHash, r.StartedAt); !isConfirmed {
		r.grant, err = r.admitter.Directory.Authenticate(r.Task, r.tokenHash, r.StartedAt, r.Deadline)
		r.EndStage(StageAuthenticate)
	}
	if r.scopedToken != nil && err == nil {
		r.grant, err = r.restrictGrant(r.grant, local.Now)
	} else if r.grant.IsMonitoring() {
		err = tenants.CheckAdmin(r.grant)
	}
	if r.isAuthenticated = err == nil; r.isAuthenticated && r.grant.IsAdmin() {
		r.adminTokenID = r.grant.TokenID
	}
	return r.grant, err
}

// restrictGrant takes the grant of the scoped token's parent.
func (r *Request) restrictGrant(parent clustermap.Grant, now time.Time) (_ clustermap.Grant, err error) {
	if parent.IsEdge {
		if parent.Tenant, err = r.FindTenantByID(r.scopedToken.TenantID); err != nil {
			return clustermap.Grant{}, err
		}
	}
	if parent, err = r.admitter.Directory.RestrictGrant(parent, r.scopedToken); err == nil {
		err = r.checkTokenExpiry(now)
	}
	if err != nil {
		return clustermap.Grant{}, err
	}
	return parent, nil
}

func newTenantTokenError(grant clustermap.Grant) error {
	return apierror.Errorf(apierror.KindForbidden, "tenant_token_required", "token %s is an admin token; expected a tenant's token", grant.TokenID)
}

// AuthenticateTenant is Authenticate for a request that may name its tenant by idText. An edge token then acts as that
// tenant's own. An admin token is for backups and restores, so the tenant's rate limit and quota do not apply to it.
func (r *Request) AuthenticateTenant(token, idText []byte) (clustermap.Grant, error) {
	grant, err := r.Authenticate(token)
	switch {
	case err != nil || len(idText) == 0 && grant.Tenant.ID != 0:
		return grant, err
	case len(idText) == 0 && grant.IsEdge:
		return grant, apierror.Errorf(apierror.KindForbidden, "tenant_id_required", "token %s is an edge token; name the tenant in X-Tenant-Id", grant.TokenID)
	case len(idText) == 0:
		return grant, newTenantTokenError(grant)
	case grant.Tenant.ID != 0:
		return grant, tenants.CheckAdmin(grant)
	}
	tenantID, err := strconv.ParseUint(string(idText), 16, 64)
	if err != nil {
		return grant, apierror.Invalidf("tenant_id_invalid", "X-Tenant-Id is %.100q; expected 16 hexadecimal digits", idText)
	}
	tenant, err := r.FindTenantByID(tenantID)
	if grant.IsEdge {
		r.grant.Tenant = tenant
		return r.grant, err
	}
	grant.Tenant = clustermap.Account{ID: tenant.ID, Name: tenant.Name}
	return grant, err
}

// AuthenticateWithoutEdge is Authenticate for an API that an edge token does not open.
func (r *Request) AuthenticateWithoutEdge(token []byte) (clustermap.Grant, error) {
	grant, err := r.Authenticate(token)
	if err == nil && grant.IsEdge {
		err = tenants.CheckAdmin(grant)
	}
	return grant, err
}

// SelectTenantByName follows Authenticate. It returns the tenant with name, if that is the token's own or the token is
// an admin token.
func (r *Request) SelectTenantByName(name []byte) (clustermap.Account, error) {
	if r.isAuthenticated && r.grant.IsAdmin() {
		return r.findTenant(string(name))
	}
	if own := r.grant.Tenant; !r.isAuthenticated || string(name) != own.Name {
		return clustermap.Account{}, apierror.Errorf(apierror.KindForbidden, "namespace_forbidden",
			"namespace is %.100q, but token %s belongs to namespace %q", name, r.grant.TokenID, own.Name)
	}
	return r.grant.Tenant, nil
}

// IsOriginAllowed reports whether pages of origin may use the token's tenant. Without an accepted token, it reports whether
// they may use any tenant.
func (r *Request) IsOriginAllowed(origin []byte) bool {
	if !r.isAuthenticated {
		return r.admitter.Directory.GetTenants().IsOriginKnown(origin)
	}
	return r.admitter.Directory.GetTenants().IsOriginAllowed(r.grant.Tenant.ID, origin)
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
	if err == nil && r.scopedToken != nil {
		_, err = r.restrictGrant(grant, time.Now())
	} else if err == nil && grant.Tenant.ID == 0 && r.Tenant.ID != 0 {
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
	tokenEnd       time.Time
}

// ShareGrant follows Authenticate. An admin's grant names the tenant for which it acts.
func (r *Request) ShareGrant(grant clustermap.Grant) *SharedGrant {
	return &SharedGrant{grant, r.adminTokenID, r.callerDeadline, r.tokenEnd}
}

// AcceptGrant is Authenticate for an operation of a batch.
func (r *Request) AcceptGrant(shared *SharedGrant) (clustermap.Grant, error) {
	r.grant, r.isAuthenticated, r.adminTokenID, r.tokenEnd = shared.grant, true, shared.adminTokenID, shared.tokenEnd
	r.limitCallerDeadline(shared.callerDeadline)
	return shared.grant, r.ConfirmValidity()
}

// AuthorizeOperator replaces Authenticate on the admin routes that expose no keys. It requires an admin token, or with
// acceptsMonitoring a monitoring token.
func (r *Request) AuthorizeOperator(token []byte, acceptsMonitoring bool) error {
	if err := r.ConfirmValidity(); err != nil {
		return err
	} else if tenants.IsScopedToken(token) {
		return apierror.Errorf(apierror.KindForbidden, "admin_token_required", "the token is a scoped token; expected an admin token")
	}
	grant, err := r.admitter.Directory.AuthenticateOperator(r.Task, token, r.StartedAt, r.Deadline)
	if err != nil || acceptsMonitoring && grant.IsMonitoring() {
		return err
	}
	return tenants.CheckAdmin(grant)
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

// findTenant returns the active tenant that had name at some time during the call, or 404.
func (r *Request) findTenant(name string) (clustermap.Account, error) {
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
