package gateway

import (
	"github.com/corvane/certkv/internal/body"
)

// Derivation names a pure function of a value, such as an encoding. It is not 0.
type Derivation byte

// IsDerivationCached reports whether Derive caches its result for a value of size bytes.
func IsDerivationCached(size int) bool { return size > cacheClasses[len(cacheClasses)-2].maxSize }

// Derive returns compute(item.Value), which must not be modified. For a large value it is cached among the large bodies.
func (g *Gateway) Derive(item BulkItem, derivation Derivation, compute func(value []byte) ([]byte, error)) ([]byte, error) {
	if !IsDerivationCached(len(item.Value)) {
		return compute(item.Value)
	}
	// To make a body with this key as its hash takes a preimage. A hash of the hash would not: anyone can store that.
	key, class := body.Hash(item.Head.Hash), g.cache.classes[len(cacheClasses)-1]
	key[len(key)-1] ^= byte(derivation)
	if derived, ok := class.get(key); ok {
		return derived, nil
	}
	derived, err := compute(item.Value)
	if err == nil {
		class.add(key, derived)
	}
	return derived, err
}
