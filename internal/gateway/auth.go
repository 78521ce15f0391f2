package gateway

import (
	"net/http"
	"time"

	"github.com/corvane/certkv/internal/clustermap"
)

// Authenticate returns what token permits. It answers 401 only if the root group confirms that the token
// is unknown, so a new token works at once.
func (g *Gateway) Authenticate(token []byte, now time.Time) (clustermap.Grant, error) {
	if len(token) == 0 {
		return clustermap.Grant{}, Errorf(http.StatusUnauthorized, "token_missing", "the Authorization header has no Bearer token")
	}
	hash, isConfirmed := clustermap.HashToken(token), g.directory.isConfirmed(now)
	grant, isKnown := g.directory.tenants.FindGrant(hash)
	var err error
	switch {
	case !isKnown:
		err = g.RefreshTenants()
	case !isConfirmed:
		err = g.directory.waitForConfirmation(now)
	default:
		return grant, nil
	}
	if err != nil {
		return clustermap.Grant{}, err
	}
	if grant, ok := g.directory.tenants.FindGrant(hash); ok {
		return grant, nil
	}
	return clustermap.Grant{}, Errorf(http.StatusUnauthorized, "token_invalid", "the token in the Authorization header is not valid")
}

// AuthenticateOperator is Authenticate for routes that expose no keys. Any control node may vouch for the
// token, because diagnosing and repairing a cluster without a majority needs these routes.
func (g *Gateway) AuthenticateOperator(token []byte, now time.Time) (clustermap.Grant, error) {
	grant, isKnown := g.directory.tenants.FindGrant(clustermap.HashToken(token))
	if isKnown && g.directory.nodeContactAt.isWithin(maxControlSilence, now) {
		return grant, nil
	}
	return g.Authenticate(token, now)
}

// CheckAdmin refuses a tenant's token.
func CheckAdmin(grant clustermap.Grant) error {
	if !grant.IsAdmin() {
		return Errorf(http.StatusForbidden, "admin_token_required", "token %s belongs to a tenant; expected an admin token", grant.TokenID)
	}
	return nil
}

// FindGrant returns what Authenticate would return without waiting, or a Grant without a tenant.
func (g *Gateway) FindGrant(token []byte, now time.Time) (grant clustermap.Grant) {
	if g.directory.isConfirmed(now) {
		grant, _ = g.directory.tenants.FindGrant(clustermap.HashToken(token))
	}
	return grant
}

// CheckWritable refuses a write with a read-only token.
func CheckWritable(grant clustermap.Grant) error {
	if grant.IsReadOnly {
		return Errorf(http.StatusForbidden, "token_read_only", "token %s is read-only", grant.TokenID)
	}
	return nil
}
