package bodycache

import (
	"github.com/corvane/certkv/internal/body"
)

// Derivation names a pure function of a value, such as an encoding. It is not 0.
type Derivation byte

// IsDerivationCached reports whether what is derived from a value of size bytes is worth caching.
func IsDerivationCached(size int) bool { return size > sizeClasses[len(sizeClasses)-2].maxSize }

// GetDerived returns what AddDerived stored, which must not be modified.
func (c *Cache) GetDerived(hash body.Hash, derivation Derivation) ([]byte, bool) {
	return c.classes[len(sizeClasses)-1].get(deriveKey(hash, derivation))
}

// AddDerived keeps derived, which may be nil, among the large bodies.
func (c *Cache) AddDerived(hash body.Hash, derivation Derivation, derived []byte) {
	c.classes[len(sizeClasses)-1].add(deriveKey(hash, derivation), derived)
}

// deriveKey returns a hash for which no tenant can store a body, because that takes a preimage. With a hash of the
// hash as the key, storing the hash itself would suffice.
func deriveKey(hash body.Hash, derivation Derivation) body.Hash {
	hash[len(hash)-1] ^= byte(derivation)
	return hash
}
