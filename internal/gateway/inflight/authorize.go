package inflight

import (
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/tenants"
)

// This file is the only place that decides what an authenticated request may do with the keys of its tenant. Every
// operation of the read path and the write path calls it for each key, before it has any effect.

// Action is what a request does with a key.
type Action = clustermap.Action

// The actions that a token may permit.
const (
	ActionRead   = clustermap.ActionRead
	ActionList   = clustermap.ActionList
	ActionWrite  = clustermap.ActionWrite
	ActionDelete = clustermap.ActionDelete
)

// ActionsByName has the operations of the API.
var ActionsByName = map[string]Action{"read": ActionRead, "list": ActionList, "write": ActionWrite, "delete": ActionDelete}

var errNotAuthenticated = apierror.Errorf(apierror.KindUnauthenticated, "token_missing", "the request has no accepted token")

func newScopeError(format string, arguments ...any) error {
	return apierror.Errorf(apierror.KindForbidden, "out_of_scope", format, arguments...)
}

// AuthorizeAction refuses a token that permits actions, which may be a union, on no key. It authorizes no key.
func (r *Request) AuthorizeAction(actions Action) error {
	switch grant := &r.grant; {
	case !r.isAuthenticated:
		return errNotAuthenticated
	case grant.Tenant.ID != r.Tenant.ID:
		return tenants.CheckAdmin(*grant)
	case grant.IsReadOnly && actions&(ActionWrite|ActionDelete) != 0:
		return apierror.Errorf(apierror.KindForbidden, "token_read_only", "token %s is read-only", grant.TokenID)
	case grant.Scope != nil && actions&^grant.Scope.Actions != 0:
		return newScopeError("the scoped token lacks the operation %s", nameFirstAction(actions&^grant.Scope.Actions))
	}
	return nil
}

func nameFirstAction(actions Action) string {
	for name, action := range ActionsByName {
		if action == actions&-actions {
			return name
		}
	}
	return ""
}

// Authorize requires that the token permits actions on key. For ActionList, key is a prefix.
func (r *Request) Authorize(actions Action, key []byte) error {
	return r.authorizeKeys(actions, key, actions&ActionList != 0)
}

// AuthorizePrefix requires that the token permits actions on every key that starts with prefix.
func (r *Request) AuthorizePrefix(actions Action, prefix []byte) error {
	return r.authorizeKeys(actions, prefix, true)
}

func (r *Request) authorizeKeys(actions Action, key []byte, isPrefix bool) error {
	scope := r.grant.Scope
	if err := r.AuthorizeAction(actions); err != nil || scope == nil || scope.CoversKeys(key, isPrefix) {
		return err
	}
	nouns := map[bool]string{false: "key", true: "prefix"}
	return newScopeError("the request has %s %.200q, but the scoped token has %s %.200q", nouns[isPrefix], key, nouns[scope.IsPrefix], scope.Key)
}

// AuthorizeTenant is for an operation that names no keys, and may reveal something of any. It refuses every scoped token.
func (r *Request) AuthorizeTenant(actions Action) error {
	if err := r.RefuseScopedToken(); err != nil {
		return err
	}
	return r.AuthorizeAction(actions)
}

// RefuseScopedToken is for a route that does not authorize single keys.
func (r *Request) RefuseScopedToken() error {
	if r.HasScopedToken() {
		return newScopeError("this request concerns more than the keys that it names, so it takes no scoped token")
	}
	return nil
}

// IsAuthenticated reports whether Authenticate or AcceptGrant has accepted a token.
func (r *Request) IsAuthenticated() bool { return r.isAuthenticated }

// HasScopedToken reports whether the request has been authenticated with a scoped token.
func (r *Request) HasScopedToken() bool { return r.isAuthenticated && r.grant.Scope != nil }

// AuthorizeValueSize precedes the write of a value of size bytes.
func (r *Request) AuthorizeValueSize(size int) error {
	if scope := r.grant.Scope; scope != nil && size > scope.MaxValueBytes {
		return apierror.Errorf(apierror.KindTooLarge, "value_too_large", "value is %d bytes; the scoped token's max_bytes is %d", size, scope.MaxValueBytes)
	}
	return nil
}

// LimitValueSize returns size, or the largest value that the token may write if that is less.
func (r *Request) LimitValueSize(size int) int {
	if scope := r.grant.Scope; scope != nil {
		return min(size, scope.MaxValueBytes)
	}
	return size
}

// AuthorizeAdmin refuses every token but an admin token.
func (r *Request) AuthorizeAdmin() error {
	if !r.isAuthenticated {
		return errNotAuthenticated
	}
	return tenants.CheckAdmin(r.grant)
}

// IssueScopedToken follows Admit. It refuses a scope that exceeds the request's token, and lowers the limits in scope to
// those of that token.
func (r *Request) IssueScopedToken(scope *clustermap.Scope) (string, error) {
	if err := r.authorizeKeys(scope.Actions, []byte(scope.Key), scope.IsPrefix); err != nil {
		return "", err
	}
	if r.grant.IsAdmin() { // The uses of its descendants would be in no log.
		return "", newTenantTokenError(r.grant)
	}
	if err := r.ConfirmValidity(); err != nil {
		return "", err
	}
	if own := r.grant.Scope; own != nil {
		scope.ExpiresAt, scope.MaxValueBytes = min(scope.ExpiresAt, own.ExpiresAt), min(scope.MaxValueBytes, own.MaxValueBytes)
	}
	return r.admitter.Directory.SignToken(r.Task, &tenants.ScopedToken{Scope: *scope, TenantID: r.Tenant.ID, ParentHash: r.tokenHash}, r.Deadline)
}
