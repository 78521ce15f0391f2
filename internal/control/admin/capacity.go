package admin

import (
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/control/root"
)

// The state machine does not check these limits, because it must apply the logs of every release alike.
const (
	// A starting node gets the directory in one message, which rpc.MaxMessageSize bounds. The rest of that
	// is for the changes that are never refused, such as limits and deletions.
	maxDirectoryBytesForTenant = 40 << 20
	// Tokens can still be rotated when no tenant can be created.
	maxDirectoryBytesForToken = 44 << 20
)

func checkCapacityForTenant(size clustermap.DirectorySize) error {
	if size.ByteCount >= maxDirectoryBytesForTenant {
		return root.Refuse(root.ReasonConflict, "the tenant directory has %d tenants in %d bytes, including deleted ones that are not yet purged; the limit is %d bytes",
			size.TenantCount, size.ByteCount, maxDirectoryBytesForTenant)
	}
	return nil
}

func checkCapacityForToken(size clustermap.DirectorySize) error {
	if size.ByteCount >= maxDirectoryBytesForToken {
		return root.Refuse(root.ReasonConflict, "the tenant directory has %d bytes; the limit for a new token is %d, so revoke tokens first", size.ByteCount, maxDirectoryBytesForToken)
	}
	return nil
}
