package clustermap

import (
	"crypto/sha256"
	"hash"
	"sync"

	"github.com/corvane/certkv/internal/cluster/wire"
)

// TokenHash is the SHA-256 of a token. Tokens are random, so a fast hash is enough.
type TokenHash = [sha256.Size]byte

// HashToken returns the form in which a token is stored.
func HashToken(token []byte) TokenHash {
	hasher := tokenHashers.Get().(*tokenHasher)
	defer tokenHashers.Put(hasher)
	hasher.Reset()
	hasher.Write(token)
	return TokenHash(hasher.Sum(hasher.digest[:0]))
}

type tokenHasher struct {
	hash.Hash
	digest TokenHash
}

// With profile-guided optimization, sha256.Sum256 allocates its state on every call.
var tokenHashers = sync.Pool{New: func() any { return &tokenHasher{Hash: sha256.New()} }}

// Account is the part of a tenant's record that its requests need.
type Account struct {
	ID                     uint64
	Name                   string
	QuotaBytes             uint64 // 0 means unlimited
	RequestsPerSecond      uint32 // 0 means unlimited
	IsOverQuota            bool
	IsRateLimitClusterWide bool
}

// GetAccount returns the Account of tenant.
func GetAccount(tenant *wire.Tenant) Account {
	return Account{tenant.Id, tenant.Name, tenant.QuotaBytes, tenant.RequestsPerSecond, tenant.IsOverQuota, tenant.IsRateLimitClusterWide}
}

// Grant is what a token permits.
type Grant struct {
	Tenant     Account // zero for an admin, monitoring or edge token
	TokenID    string
	IsReadOnly bool
	// IsEdge marks a token that acts as the token of any tenant that a request names.
	IsEdge bool
	// Scope is nil unless the token is a scoped token. The other fields are then those of its parent.
	Scope *Scope
}

// IsAdmin reports whether the token is an admin token.
func (g Grant) IsAdmin() bool { return g.Tenant.ID == 0 && !g.IsReadOnly && !g.IsEdge }

// IsMonitoring reports whether the token permits only metrics, the status and usage. It is stored as a read-only admin token.
func (g Grant) IsMonitoring() bool { return g.Tenant.ID == 0 && g.IsReadOnly }
