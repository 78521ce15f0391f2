package wire

import "encoding/binary"

// TenantIDSize is the length of the tenant id at the start of an index key.
const TenantIDSize = 8

// AppendIndexKey appends the index key of a tenant's key to destination.
func AppendIndexKey(destination []byte, tenantID uint64, key []byte) []byte {
	return append(binary.BigEndian.AppendUint64(destination, tenantID), key...)
}

// SplitIndexKey reverses AppendIndexKey. indexKey has at least TenantIDSize bytes.
func SplitIndexKey(indexKey []byte) (tenantID uint64, key []byte) {
	return binary.BigEndian.Uint64(indexKey), indexKey[TenantIDSize:]
}
