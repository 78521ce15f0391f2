package admin

// RefusedTenant is an element of Status.RefusedTenants.
type RefusedTenant struct {
	Name string `json:"name"`
	// RefusalCounts is by HTTP status. 404, 412 and deadline_required are answers, not refusals.
	RefusalCounts map[uint32]uint64 `json:"refusal_counts"`
}

// HotKey is an element of Status.HotKeys.
type HotKey struct {
	Tenant string `json:"tenant"`
	// Key is empty for a monitoring token.
	Key string `json:"key,omitempty"`
	// RequestCount is estimated from a sample.
	RequestCount uint64 `json:"request_count"`
}
