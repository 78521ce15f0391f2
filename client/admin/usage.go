package admin

// RequestCounts counts a tenant's requests, and the bytes of their bodies and of their responses' bodies.
type RequestCounts struct {
	ReadCount     uint64 `json:"read_count"`
	WriteCount    uint64 `json:"write_count"`
	ListCount     uint64 `json:"list_count"`
	ReceivedBytes uint64 `json:"received_bytes"`
	SentBytes     uint64 `json:"sent_bytes"`
}

// BusyTenant is an element of Status.BusiestTenants.
type BusyTenant struct {
	Name     string        `json:"name"`
	Requests RequestCounts `json:"requests"`
}
