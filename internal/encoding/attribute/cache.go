package attribute

// The headers of a get whose client has a cache.
const (
	// CachedHashHeader names a value that the client holds. If the key has it, the response is 304 with the head.
	CachedHashHeader = "X-Cached-Hash"
	// RenewConfirmationHeader asks for the next three headers, whose durations count from the sending of the request.
	RenewConfirmationHeader = "X-Renew-Confirmation"
	// TenantHeader has the id of the token's tenant. In a request with an edge or admin token, it selects the tenant.
	TenantHeader = "X-Tenant-Id"
	// ConfirmationHeader has the milliseconds for which the request's token may be accepted without a gateway.
	ConfirmationHeader = "X-Confirmation-Ms"
	// LifetimeHeader has the milliseconds before which the key does not expire. A key without an expiry has none.
	LifetimeHeader = "X-Lifetime-Ms"
)
