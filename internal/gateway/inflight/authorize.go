package inflight

import (
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/tenants"
)

// Action is what a request does with a key.
type Action int

// The actions that a token may permit.
const (
	ActionRead Action = iota
	ActionList
	ActionWrite
	ActionDelete
)

var errNotAuthenticated = apierror.Errorf(apierror.KindUnauthenticated, "token_missing", "the request has no accepted token")

// Authorize is the only place that decides whether the request's token permits action on a key of Tenant. Every
// operation of the read path and the write path calls it for each key, before it has any effect.
//
// The second parameter is the key, or the prefix of a list. It is empty if the action may concern any key. Every token
// covers all keys of its tenant.
func (r *Request) Authorize(action Action, _ []byte) error {
	switch grant := &r.grant; {
	case !r.isAuthenticated:
		return errNotAuthenticated
	case grant.Tenant.ID != r.Tenant.ID:
		return tenants.CheckAdmin(*grant)
	case grant.IsReadOnly && (action == ActionWrite || action == ActionDelete):
		return apierror.Errorf(apierror.KindForbidden, "token_read_only", "token %s is read-only", grant.TokenID)
	}
	return nil
}
