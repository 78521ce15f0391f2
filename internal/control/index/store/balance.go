package store

import (
	"github.com/cespare/xxhash/v2"
)

// GetRecordBalance makes a head and its reference cancel each other, so the sum is not 0 if either is lost or altered.
func GetRecordBalance(key, value []byte) uint64 {
	switch {
	case key[0] == HeadPrefix:
		if head := ParseHeadSummary(value); head.Exists() {
			return hashReference(head.Hash, key[1:])
		}
	case key[0] == ReferencePrefix && len(key) > ReferenceKeyOffset:
		return -hashReference(key[1:ReferenceKeyOffset], key[ReferenceKeyOffset:])
	}
	return 0
}

func hashReference(bodyHash, indexKey []byte) uint64 {
	return xxhash.Sum64(bodyHash) * (xxhash.Sum64(indexKey) | 1)
}
