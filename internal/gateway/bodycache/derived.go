package bodycache

import (
	"github.com/corvane/certkv/internal/body"
)

// Derivation names a pure function of a value, such as an encoding. It is not 0.
type Derivation byte

// IsDerivationCached reports whether Derive caches its result for a value of size bytes.
func IsDerivationCached(size int) bool { return size > sizeClasses[len(sizeClasses)-2].maxSize }

// Derive returns compute(value), which must not be modified. For a large value it is cached among the large bodies.
func (c *Cache) Derive(hash body.Hash, value []byte, derivation Derivation, compute func(value []byte) ([]byte, error)) ([]byte, error) {
	if !IsDerivationCached(len(value)) {
		return compute(value)
	}
	// No tenant can store a body whose hash is this key, because that takes a preimage. With a hash of
	// the hash as the key, storing the hash itself would suffice.
	key, class := hash, c.classes[len(sizeClasses)-1]
	key[len(key)-1] ^= byte(derivation)
	if derived, ok := class.get(key); ok {
		return derived, nil
	}
	derived, err := compute(value)
	if err == nil {
		class.add(key, derived)
	}
	return derived, err
}
