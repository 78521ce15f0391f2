package metering

import (
	"math/bits"
	"time"
)

// StorageTurnLength is the time between the samples of two partitions of the tenants.
const StorageTurnLength = 5 * time.Second

// StorageTurn counts multiples of StorageTurnLength. Each samples the stored bytes of one partition of the tenants,
// and bills them for a cycle through all partitions.
type StorageTurn int64

// HasTenant reports whether the turn samples the tenant.
func (t StorageTurn) HasTenant(tenantID uint64) bool {
	return findPartition(tenantID) == uint64(t)%partitionCount
}

// ComputeByteHours returns the amount for one sample. For a constant storedBytes, the rounding errors of consecutive cycles cancel.
func (t StorageTurn) ComputeByteHours(storedBytes uint64) uint64 {
	const turnsPerHour = uint64(time.Hour / StorageTurnLength)
	sumUntil := func(turn uint64) uint64 {
		high, low := bits.Mul64(storedBytes, turn)
		quotient, _ := bits.Div64(high%turnsPerHour, low, turnsPerHour)
		return quotient
	}
	return sumUntil(uint64(t)+partitionCount) - sumUntil(uint64(t))
}
