package wire

import "encoding/binary"

// TenantIDSize is the length of the tenant id at the start of an index key.
const TenantIDSize = 8

// MaxTenantSerial is the highest serial number of a tenant, and its mask in a tenant id.
const MaxTenantSerial = 1<<40 - 1

// MakeTenantID joins the high 24 bits of nonce, which spread tenants over the key space, with a serial
// number. Serial numbers are consecutive, so that the tombstones of purged tenants merge into intervals.
func MakeTenantID(nonce, serial uint64) uint64 { return nonce&^MaxTenantSerial | serial }

// GetTenantSerial returns the serial number in tenantID.
func GetTenantSerial(tenantID uint64) uint64 { return tenantID & MaxTenantSerial }

// AppendIndexKey appends the index key of a tenant's key to destination.
func AppendIndexKey(destination []byte, tenantID uint64, key []byte) []byte {
	return append(binary.BigEndian.AppendUint64(destination, tenantID), key...)
}

// SplitIndexKey reverses AppendIndexKey. indexKey has at least TenantIDSize bytes.
func SplitIndexKey(indexKey []byte) (tenantID uint64, key []byte) {
	return binary.BigEndian.Uint64(indexKey), indexKey[TenantIDSize:]
}
