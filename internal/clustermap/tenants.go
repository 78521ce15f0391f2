package clustermap

import (
	"crypto/sha256"
	"fmt"
	"sort"
	"sync"

	"github.com/corvane/certkv/internal/wire"
)

// TokenHash is the SHA-256 of a token. Tokens are random, so a fast hash is enough.
type TokenHash = [sha256.Size]byte

// HashToken returns the form in which a token is stored.
func HashToken(token []byte) TokenHash { return sha256.Sum256(token) }

// Grant is what a token permits.
type Grant struct {
	Tenant *wire.Tenant // nil for an admin token
	Token  *wire.Token
}

// Tenants is the tenant directory. It is safe for concurrent use. Records are replaced, never modified.
type Tenants struct {
	mutex       sync.RWMutex
	version     uint64
	replaced    chan struct{}
	byID        map[uint64]*wire.Tenant
	byName      map[string]*wire.Tenant // active tenants only
	grants      map[TokenHash]Grant
	adminTokens []*wire.Token
	// history lists records by version, superseded ones included, so that a delta needs no full scan.
	history []*wire.Tenant
}

// NewTenants returns an empty directory with version 0.
func NewTenants() *Tenants {
	return &Tenants{replaced: make(chan struct{}), byID: map[uint64]*wire.Tenant{}, byName: map[string]*wire.Tenant{}, grants: map[TokenHash]Grant{}}
}

// Watch returns the version, and a channel that is closed when it changes.
func (t *Tenants) Watch() (uint64, <-chan struct{}) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.version, t.replaced
}

// FindGrant returns what a token permits. Revoked tokens and those of deleted tenants are not found.
func (t *Tenants) FindGrant(hash TokenHash) (Grant, bool) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	grant, ok := t.grants[hash]
	return grant, ok
}

// FindByName returns the active tenant with that name, or nil.
func (t *Tenants) FindByName(name string) *wire.Tenant {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.byName[name]
}

// FindByID returns the tenant with that id in any state, or nil.
func (t *Tenants) FindByID(id uint64) *wire.Tenant {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.byID[id]
}

// CountActive returns the number of active tenants.
func (t *Tenants) CountActive() int {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return len(t.byName)
}

// Apply merges delta, whose tenants are sorted by ModifiedVersion. An older delta changes nothing.
func (t *Tenants) Apply(delta *wire.TenantDelta) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if delta.Version <= t.version {
		return nil
	}
	if delta.BaseVersion > t.version {
		return fmt.Errorf("tenant delta has base_version %d, but the directory has version %d", delta.BaseVersion, t.version)
	}
	for _, tenant := range delta.Tenants {
		if tenant.ModifiedVersion > t.version {
			t.replaceTenant(tenant)
		}
	}
	t.replaceGrants(t.adminTokens, delta.AdminTokens, nil)
	t.version, t.adminTokens = delta.Version, delta.AdminTokens
	if len(t.history) > 2*len(t.byID) {
		t.history = t.selectChanged(0)
	}
	close(t.replaced)
	t.replaced = make(chan struct{})
	return nil
}

func (t *Tenants) replaceTenant(tenant *wire.Tenant) {
	previous := t.byID[tenant.Id]
	if previous != nil && t.byName[previous.Name] == previous {
		delete(t.byName, previous.Name)
	}
	var tokens []*wire.Token
	if tenant.State == wire.TenantState_TENANT_STATE_ACTIVE {
		t.byName[tenant.Name], tokens = tenant, tenant.Tokens
	}
	t.replaceGrants(previous.GetTokens(), tokens, tenant)
	t.byID[tenant.Id] = tenant
	t.history = append(t.history, tenant)
}

func (t *Tenants) replaceGrants(previous, current []*wire.Token, tenant *wire.Tenant) {
	for _, token := range previous {
		delete(t.grants, TokenHash(token.Hash))
	}
	for _, token := range current {
		t.grants[TokenHash(token.Hash)] = Grant{tenant, token}
	}
}

// BuildDelta returns the tenants that changed after baseVersion; with 0, all of them.
func (t *Tenants) BuildDelta(baseVersion uint64) *wire.TenantDelta {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return &wire.TenantDelta{BaseVersion: baseVersion, Version: t.version, Tenants: t.selectChanged(baseVersion), AdminTokens: t.adminTokens}
}

func (t *Tenants) selectChanged(baseVersion uint64) (changed []*wire.Tenant) {
	first := sort.Search(len(t.history), func(index int) bool { return t.history[index].ModifiedVersion > baseVersion })
	for _, tenant := range t.history[first:] {
		if t.byID[tenant.Id] == tenant {
			changed = append(changed, tenant)
		}
	}
	return changed
}
