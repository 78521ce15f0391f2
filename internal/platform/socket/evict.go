package socket

import (
	"cmp"
	"slices"

	"golang.org/x/sys/unix"
)

const (
	// One eviction ends 1/evictionDivisor of the connections, so that few accepts pay for a pass over all of them.
	evictionDivisor = 64
	// A connection that waits for its peer has a duplicate descriptor, and perhaps a temporary file.
	waitDescriptorCount = 2
	// reservedDescriptorCount suffices for the connections to 1,000 nodes.
	reservedDescriptorCount = 3500
)

// SetTenantID attributes the connection to the tenant of its latest request.
func (c *PolledConn) SetTenantID(tenantID uint64) { c.tenantID.Store(tenantID) }

// evictionCandidate is a snapshot of a connection's changing fields.
type evictionCandidate struct {
	connection *PolledConn
	tenantID   uint64
	// rank is the number of its tenant's connections that are kept in preference to it.
	rank int
}

// EvictExcess makes room for a connection if limit are open. It evicts from the tenants that have the most, and counts
// the connections without a tenant as one. It ends only their input, so a response in progress is still sent.
//
// While the connections have all unreserved descriptors of RLIMIT_NOFILE, each call evicts more, ends the output of
// those that still wait for their peer after an earlier eviction, and returns false.
func (p *Poller) EvictExcess(limit int) (hasDescriptors bool) {
	descriptorLimit := p.getDescriptorCount()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	hasDescriptors = len(p.connections)+waitDescriptorCount*int(p.waitingCount.Load()) < descriptorLimit
	if !hasDescriptors {
		p.abortEvicted()
	} else if len(p.connections)-p.evictedCount < limit {
		return true
	}
	candidates := p.rankConnections()
	slices.SortFunc(candidates, func(a, b evictionCandidate) int { return cmp.Compare(b.rank, a.rank) })
	for _, candidate := range candidates[:(len(candidates)+evictionDivisor-1)/evictionDivisor] {
		candidate.connection.isEvicted = true
		p.evictedCount++
		_ = unix.Shutdown(candidate.connection.descriptor, unix.SHUT_RD) // fails only if the peer has reset it
	}
	return hasDescriptors
}

// CountSpareConnections returns how many more connections fit within limit and the unreserved descriptors.
func (p *Poller) CountSpareConnections(limit int) int {
	return min(limit, p.getDescriptorCount()-waitDescriptorCount*int(p.waitingCount.Load())) - p.Count()
}

func (p *Poller) abortEvicted() {
	for connection := range p.connections {
		if connection.isEvicted && connection.isWaiting.Load() {
			_ = unix.Shutdown(connection.descriptor, unix.SHUT_RDWR)
		}
	}
}

// rankConnections prefers a tenant's connections with a request in progress, and then the most recently used.
func (p *Poller) rankConnections() []evictionCandidate {
	var busy, idle []evictionCandidate
	for connection := range p.connections {
		switch candidate := (evictionCandidate{connection: connection, tenantID: connection.tenantID.Load()}); {
		case connection.isEvicted:
		case candidate.tenantID != 0 && connection.state.Load() != stateIdle:
			busy = append(busy, candidate)
		default:
			idle = append(idle, candidate)
		}
	}
	slices.SortFunc(idle, func(a, b evictionCandidate) int { return b.connection.ReadyAt.Compare(a.connection.ReadyAt) })
	candidates, counts := slices.Concat(busy, idle), map[uint64]int{}
	for index, candidate := range candidates {
		candidates[index].rank = counts[candidate.tenantID]
		counts[candidate.tenantID]++
	}
	return candidates
}
