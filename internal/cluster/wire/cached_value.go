package wire

import "encoding/binary"

const (
	// MaxCachedValueSize is the size up to which an index leader caches values.
	MaxCachedValueSize = 8 << 10
	// ValueIDSize is the size of a tenant id and a hash. A tenant thus never hits another's entry.
	ValueIDSize = TenantIDSize + 32
)

// AppendValueID appends the name of a value in a leader's cache.
func AppendValueID(destination, indexKey, hash []byte) []byte {
	return append(append(destination, indexKey[:TenantIDSize]...), hash...)
}

// GetHashPrefix returns an element of LookupRequest.CachedHashPrefixes, which is 0 only for an empty hash.
func GetHashPrefix(hash []byte) uint32 {
	if len(hash) == 0 {
		return 0
	}
	return binary.LittleEndian.Uint32(hash) | 1
}
