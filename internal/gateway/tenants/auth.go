package tenants

import (
	"time"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/platform/eventloop"
)

const revocationCheckTimeout = time.Second

var (
	// ErrTokenMissing refuses a request without a token.
	ErrTokenMissing = apierror.Errorf(apierror.KindUnauthenticated, "token_missing", "the Authorization header has no Bearer token")
	errTokenInvalid = apierror.Errorf(apierror.KindUnauthenticated, "token_invalid", "the token is not valid")
)

// FindConfirmedGrant reports false if the token needs Authenticate, which may wait.
func (d *Directory) FindConfirmedGrant(hash clustermap.TokenHash, now time.Time) (clustermap.Grant, bool) {
	if !d.isConfirmed(now) {
		return clustermap.Grant{}, false
	}
	return d.tenants.FindGrant(hash)
}

// Authenticate returns what the token with hash permits. It answers 401 only if the root group confirms that the token
// is unknown, so a new token works at once.
func (d *Directory) Authenticate(task *eventloop.Task, hash clustermap.TokenHash, now, deadline time.Time) (clustermap.Grant, error) {
	var err error
	if _, isKnown := d.tenants.FindGrant(hash); isKnown {
		err = d.waitForConfirmation(task, now)
	} else {
		err = d.Refresh(task, deadline)
	}
	if err != nil {
		return clustermap.Grant{}, err
	}
	if grant, ok := d.tenants.FindGrant(hash); ok {
		return grant, nil
	}
	return clustermap.Grant{}, errTokenInvalid
}

// CheckRevocation refuses a token whose revocation was acknowledged before the call. Unlike Authenticate, it trusts no
// earlier confirmation, which a pause of the machine may have aged unnoticed. If too few control nodes answer, it
// decides from the copy, so that a gateway in an outage still serves its metrics.
func (d *Directory) CheckRevocation(task *eventloop.Task, token []byte) error {
	now := time.Now()
	if isInOutage := !d.isConfirmed(now) && d.isRecent(&d.failedAt, maxFailureAge, now); !isInOutage {
		_ = d.surveyNodes(task, now.Add(revocationCheckTimeout)) // Its only error is the timeout.
	}
	return d.CheckToken(clustermap.HashToken(token))
}

// CheckToken refuses a token that the copy lacks. The caller has just brought the copy up to date.
func (d *Directory) CheckToken(hash clustermap.TokenHash) error {
	if _, ok := d.tenants.FindGrant(hash); !ok {
		return errTokenInvalid
	}
	return nil
}

// AuthenticateOperator is Authenticate for routes that expose no keys. Any control node may vouch for the
// token, because diagnosing and repairing a cluster without a majority needs these routes.
func (d *Directory) AuthenticateOperator(task *eventloop.Task, token []byte, now, deadline time.Time) (clustermap.Grant, error) {
	if len(token) == 0 {
		return clustermap.Grant{}, ErrTokenMissing
	}
	hash := clustermap.HashToken(token)
	grant, isKnown := d.tenants.FindGrant(hash)
	if isKnown && d.isRecent(&d.nodeContactAt, maxControlSilence, now) {
		return grant, nil
	}
	return d.Authenticate(task, hash, now, deadline)
}

// CheckAdmin refuses every other kind of token.
func CheckAdmin(grant clustermap.Grant) error {
	if grant.IsMonitoring() {
		return apierror.Errorf(apierror.KindForbidden, "token_monitoring_only", "token %s permits only metrics, the status and usage", grant.TokenID)
	}
	if grant.IsEdge {
		return apierror.Errorf(apierror.KindForbidden, "admin_token_required",
			"token %s is an edge token, which opens only the native tenant routes; expected an admin token", grant.TokenID)
	}
	if !grant.IsAdmin() {
		return apierror.Errorf(apierror.KindForbidden, "admin_token_required", "token %s belongs to a tenant; expected an admin token", grant.TokenID)
	}
	return nil
}
