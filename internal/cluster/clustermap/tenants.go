package clustermap

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/corvane/certkv/internal/cluster/wire"
)

// Tenants is the tenant directory. It is safe for concurrent use. Each record that it returns is a copy.
type Tenants struct {
	mutex       sync.RWMutex
	version     uint64
	replaced    chan struct{}
	table       *tenantTable
	adminTokens []*wire.Token
	tokenSecret string
}

// NewTenants returns an empty directory with version 0.
func NewTenants() *Tenants {
	return &Tenants{replaced: make(chan struct{}), table: newTenantTable(0)}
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
	return t.table.findGrant(hash)
}

// GetAdminTokenName returns "" for a token that has no name, or is revoked.
func (t *Tenants) GetAdminTokenName(tokenID string) string {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if index := slices.IndexFunc(t.adminTokens, func(token *wire.Token) bool { return token.Id == tokenID }); index >= 0 {
		return t.adminTokens[index].Name
	}
	return ""
}

// GetTokenSecret returns the secret that signs scoped tokens, or "" if the cluster has none yet.
func (t *Tenants) GetTokenSecret() string {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.tokenSecret
}

// FindAccount returns the account of the active tenant with that id. Unlike FindByID, it does not allocate.
func (t *Tenants) FindAccount(id uint64) (Account, bool) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	stored, ok := t.table.accounts[id]
	return t.table.decodeAccount(stored), ok
}

// FindByName returns the active tenant with that name, or nil.
func (t *Tenants) FindByName(name string) *wire.Tenant {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.table.findTenant(t.table.byName[hashName(name)])
}

// FindByID returns the tenant with that id, or nil if there is none or it was purged.
func (t *Tenants) FindByID(id uint64) *wire.Tenant {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.table.findTenant(id)
}

// HasID reports whether FindByID would find the tenant.
func (t *Tenants) HasID(id uint64) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	_, exists := t.table.byID[id]
	return exists
}

// ListIDs returns the ids that FindByID finds, in no particular order.
func (t *Tenants) ListIDs() []uint64 {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return slices.AppendSeq(make([]uint64, 0, len(t.table.byID)), maps.Keys(t.table.byID))
}

// CountActive returns the number of active tenants.
func (t *Tenants) CountActive() int {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return len(t.table.byName)
}

// DirectorySize describes the records of all tenants, including deleted ones.
type DirectorySize struct {
	TenantCount int
	// ByteCount is at least their size in a whole delta.
	ByteCount int
}

// GetSize returns the size of the directory.
func (t *Tenants) GetSize() DirectorySize {
	const maxFramingBytes = 3 // a tag, and a length under 16 KiB
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return DirectorySize{len(t.table.byID), t.table.recordBytes + maxFramingBytes*len(t.table.byID)}
}

// Apply merges delta, whose tenants are sorted by ModifiedVersion. A delta with BaseVersion 0 replaces
// the directory, and an older delta changes nothing.
func (t *Tenants) Apply(delta *wire.TenantDelta) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if delta.Version <= t.version {
		return nil
	}
	if delta.BaseVersion > t.version {
		return fmt.Errorf("tenant delta has base_version %d, but the directory has version %d", delta.BaseVersion, t.version)
	}
	previous := t.table
	if delta.BaseVersion == 0 {
		t.table = newTenantTable(delta.Version)
	} else if len(previous.history) > 2*len(previous.byID) {
		// Compacting before the merge keeps this delta's removals for the followers that are up to date.
		t.table = previous.compact()
	}
	for _, tenant := range delta.Tenants {
		if delta.BaseVersion == 0 || tenant.ModifiedVersion > t.version {
			t.table.replaceTenant(tenant)
		}
	}
	if t.table != previous || !slices.EqualFunc(t.adminTokens, delta.AdminTokens, hasEqualHash) {
		t.table.replaceGrants(t.adminTokens, delta.AdminTokens, storedAccount{})
	}
	t.version, t.adminTokens, t.tokenSecret = delta.Version, delta.AdminTokens, string(delta.TokenSecret)
	close(t.replaced)
	t.replaced = make(chan struct{})
	return nil
}

func hasEqualHash(a, b *wire.Token) bool { return bytes.Equal(a.Hash, b.Hash) }

// BuildDelta returns the tenants that changed after baseVersion. It returns the whole directory, with
// BaseVersion 0, if baseVersion is 0 or the history may lack a removal after it.
func (t *Tenants) BuildDelta(baseVersion uint64) *wire.TenantDelta {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if baseVersion < t.table.minBaseVersion {
		baseVersion = 0
	}
	delta := &wire.TenantDelta{BaseVersion: baseVersion, Version: t.version, Tenants: t.table.selectChanged(baseVersion), TokenSecret: []byte(t.tokenSecret)}
	for _, token := range t.adminTokens {
		delta.AdminTokens = append(delta.AdminTokens, token.CloneVT())
	}
	return delta
}
