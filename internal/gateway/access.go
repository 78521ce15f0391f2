package gateway

import (
	"time"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/gateway/tenants"
)

// Authenticate returns what a tenant's or an admin token permits, and refuses a monitoring token.
func (o *Operation) Authenticate(token []byte) (clustermap.Grant, error) {
	defer o.timing.endStage(stageAuthenticate)
	if err := o.checkDeadline(); err != nil {
		return clustermap.Grant{}, err
	}
	grant, err := o.gateway.directory.Authenticate(o.task, token, o.timing.startedAt, o.deadline)
	if grant.IsMonitoring() {
		return grant, tenants.CheckAdmin(grant)
	}
	if grant.IsAdmin() {
		o.adminTokenID = grant.TokenID
	}
	o.token, o.tokenDeadline = append(o.token[:0], token...), o.deadline
	return grant, err
}

// confirmGrant repeats Authenticate if bytes of the request have arrived since. A slow body may outlast its token or tenant.
func (o *Operation) confirmGrant() error {
	if len(o.token) == 0 || o.tokenDeadline.Equal(o.deadline) {
		return nil
	}
	grant, err := o.gateway.directory.Authenticate(o.task, o.token, time.Now(), o.deadline)
	if err == nil && grant.IsAdmin() && o.tenant.ID != 0 {
		_, err = o.FindTenantByID(o.tenant.ID)
	}
	if err == nil {
		o.tokenDeadline = o.deadline
	}
	return err
}

// SharedGrant is the authentication of a batch, made once all of it has arrived.
type SharedGrant struct {
	grant        clustermap.Grant
	adminTokenID string
}

// ShareGrant follows Authenticate. An admin's grant names the tenant for which it acts.
func (o *Operation) ShareGrant(grant clustermap.Grant) *SharedGrant {
	return &SharedGrant{grant, o.adminTokenID}
}

// AcceptGrant is Authenticate for an operation of a batch.
func (o *Operation) AcceptGrant(shared *SharedGrant) (clustermap.Grant, error) {
	o.adminTokenID = shared.adminTokenID
	return shared.grant, o.checkDeadline()
}

// AuthenticateOperator is Authenticate for routes that expose no keys. It accepts a monitoring token.
func (o *Operation) AuthenticateOperator(token []byte) (clustermap.Grant, error) {
	if err := o.checkDeadline(); err != nil {
		return clustermap.Grant{}, err
	}
	return o.gateway.directory.AuthenticateOperator(o.task, token, o.timing.startedAt, o.deadline)
}

// CanDelegateAuthentication is that of tenants.Directory.
func (o *Operation) CanDelegateAuthentication(token []byte) bool {
	return o.gateway.directory.CanDelegateAuthentication(token, o.timing.startedAt)
}

// FindTenant returns the active tenant that had name at some time during the call, or 404.
func (o *Operation) FindTenant(name string) (clustermap.Account, error) {
	defer o.timing.endStage(stageAuthenticate)
	if err := o.checkDeadline(); err != nil { // The root group is not the cause of this timeout.
		return clustermap.Account{}, err
	}
	return o.gateway.directory.FindByName(o.task, name, o.deadline)
}

// FindTenantByID returns the active tenant with tenantID, or 401.
func (o *Operation) FindTenantByID(tenantID uint64) (clustermap.Account, error) {
	defer o.timing.endStage(stageAuthenticate)
	return o.gateway.directory.FindByID(o.task, tenantID, o.deadline)
}

// ReadTenants returns the tenant directory, with every change that was acknowledged before the call.
func (o *Operation) ReadTenants() (*clustermap.Tenants, error) {
	return o.gateway.directory.GetTenants(), o.gateway.directory.Refresh(o.task, o.deadline)
}
