package admin

import (
	"github.com/corvane/certkv/internal/clustermap"
	"github.com/corvane/certkv/internal/control/root"
)

// A purged tenant keeps its record and its tombstones, so these limits cover the cluster's whole life. The state machine
// does not check them, because it must apply the logs of every release alike. See journal/permanent-records.md.
const (
	// A range move puts 8 bytes per tombstone into one log entry, which consensus.MaxEntryBytes bounds.
	maxTenantCount = 1_000_000
	// A starting node gets the directory in one message, which rpc.MaxMessageSize bounds. The rest of that
	// is for the changes that are never refused, such as limits and deletions.
	maxDirectoryBytesForTenant = 40 << 20
	// Tokens can still be rotated when no tenant can be created.
	maxDirectoryBytesForToken = 44 << 20
)

func checkCapacityForTenant(size clustermap.DirectorySize) error {
	if size.TenantCount >= maxTenantCount || size.ByteCount >= maxDirectoryBytesForTenant {
		return root.Refuse(root.ReasonConflict, "the tenant directory has %d tenants in %d bytes, including purged ones; the limits are %d tenants and %d bytes",
			size.TenantCount, size.ByteCount, maxTenantCount, maxDirectoryBytesForTenant)
	}
	return nil
}

func checkCapacityForToken(size clustermap.DirectorySize) error {
	if size.ByteCount >= maxDirectoryBytesForToken {
		return root.Refuse(root.ReasonConflict, "the tenant directory has %d bytes; the limit for a new token is %d, so revoke tokens first", size.ByteCount, maxDirectoryBytesForToken)
	}
	return nil
}
