// Package fairshare divides a resource that is held for a time, such as memory or workers, among tenants.
package fairshare

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
)

const (
	// One tenant can hold all of a pool but 1/headroomDivisor.
	headroomDivisor = 10
	// While at most 1/uncontendedDivisor of a pool is held, a lease of at most 1/smallLeaseDivisor of it is not
	// attributed to its tenant, which saves the mutex and the map lookup.
	uncontendedDivisor = 4
	smallLeaseDivisor  = 512
)

// Pool is max-min fair: free capacity goes to the tenant that then holds the least, and to its smallest request.
// Slow work is thereby charged for as long as it lasts. Leases cannot be revoked, so a tenant must leave as much free
// as it already holds, up to the headroom. No method blocks, and all are safe for concurrent use.
type Pool struct {
	capacity, headroom int64
	used               atomic.Int64
	hasWaiters         atomic.Bool

	mutex   sync.Mutex
	tenants map[uint64]*tenant // those that hold or wait
	waiting []*tenant          // least recently served first
}

type tenant struct {
	id      uint64
	held    int64
	waiters []*Waiter // by size, then by arrival
}

// Waiter is a queued request for a lease.
type Waiter struct {
	lease   Lease
	onGrant func(Lease)
}

// NewPool returns a pool of capacity units.
func NewPool(capacity int64) *Pool {
	return &Pool{capacity: capacity, headroom: max(capacity/headroomDivisor, 1), tenants: map[uint64]*tenant{}}
}

// GetCapacity returns the argument of NewPool.
func (p *Pool) GetCapacity() int64 { return p.capacity }

// GetUsed returns the sum of all leases.
func (p *Pool) GetUsed() int64 { return p.used.Load() }

// TryAcquire returns a lease of size units, unless the tenant would have to wait.
func (p *Pool) TryAcquire(tenantID uint64, size int64) (Lease, bool) {
	if size <= p.capacity/smallLeaseDivisor && p.tryAddUsed(size, p.capacity/uncontendedDivisor) {
		return Lease{pool: p, size: size}, true
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	lease := Lease{p, p.getTenant(tenantID), size}
	if next := p.findNextTenant(); (next == nil || lease.tenant.held+size < next.getDemand()) && p.tryGrant(lease) {
		return lease, true
	}
	p.forgetIfIdle(lease.tenant)
	return Lease{}, false
}

// Enqueue calls onGrant with a lease of size units, in this call or in the one that frees them. It must not block.
func (p *Pool) Enqueue(tenantID uint64, size int64, onGrant func(Lease)) *Waiter {
	p.mutex.Lock()
	defer p.grantAndUnlock()
	owner := p.getTenant(tenantID)
	if len(owner.waiters) == 0 {
		p.waiting = append(p.waiting, owner)
	}
	waiter := &Waiter{Lease{p, owner, size}, onGrant}
	index, _ := slices.BinarySearchFunc(owner.waiters, size+1, func(queued *Waiter, size int64) int {
		return cmp.Compare(queued.lease.size, size)
	})
	owner.waiters = slices.Insert(owner.waiters, index, waiter)
	return waiter
}

// CountWaiters returns the length of the tenant's queue.
func (p *Pool) CountWaiters(tenantID uint64) int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if owner := p.tenants[tenantID]; owner != nil {
		return len(owner.waiters)
	}
	return 0
}

// Cancel removes the waiter from its queue. It reports false if onGrant has been or is about to be called.
func (w *Waiter) Cancel() bool {
	p, owner := w.lease.pool, w.lease.tenant
	p.mutex.Lock()
	defer p.grantAndUnlock()
	index := slices.Index(owner.waiters, w)
	if index < 0 {
		return false
	}
	if owner.waiters = slices.Delete(owner.waiters, index, index+1); len(owner.waiters) == 0 {
		p.removeWaitingTenant(owner)
		p.forgetIfIdle(owner)
	}
	return true
}

func (p *Pool) tryAddUsed(size, limit int64) bool {
	for used := p.used.Load(); used+size <= limit; used = p.used.Load() {
		if p.used.CompareAndSwap(used, used+size) {
			return true
		}
	}
	return false
}

func (p *Pool) tryGrant(lease Lease) bool {
	if !p.tryAddUsed(lease.size, p.capacity-min(lease.tenant.held, p.headroom)) {
		return false
	}
	lease.tenant.held += lease.size
	return true
}

// getDemand returns what the tenant would hold with its first waiter.
func (t *tenant) getDemand() int64 { return t.held + t.waiters[0].lease.size }

func (p *Pool) findNextTenant() *tenant {
	if len(p.waiting) == 0 {
		return nil
	}
	return slices.MinFunc(p.waiting, func(a, b *tenant) int { return cmp.Compare(a.getDemand(), b.getDemand()) })
}

// grantAndUnlock stops at the first waiter that does not fit, so that tenants that hold more cannot starve it.
func (p *Pool) grantAndUnlock() {
	// The flag is set before used is read: a release without the mutex then either sees it or is seen here.
	p.hasWaiters.Store(len(p.waiting) > 0)
	var granted []*Waiter
	for next := p.findNextTenant(); next != nil && p.tryGrant(next.waiters[0].lease); next = p.findNextTenant() {
		granted = append(granted, next.waiters[0])
		next.waiters[0], next.waiters = nil, next.waiters[1:]
		if p.removeWaitingTenant(next); len(next.waiters) > 0 {
			p.waiting = append(p.waiting, next)
		}
	}
	p.mutex.Unlock()
	for _, waiter := range granted {
		waiter.onGrant(waiter.lease)
	}
}

func (p *Pool) removeWaitingTenant(removed *tenant) {
	p.waiting = slices.DeleteFunc(p.waiting, func(candidate *tenant) bool { return candidate == removed })
}

func (p *Pool) getTenant(tenantID uint64) *tenant {
	owner := p.tenants[tenantID]
	if owner == nil {
		owner = &tenant{id: tenantID}
		p.tenants[tenantID] = owner
	}
	return owner
}

func (p *Pool) forgetIfIdle(owner *tenant) {
	if owner.held == 0 && len(owner.waiters) == 0 {
		delete(p.tenants, owner.id)
	}
}

// HasWaiters reports whether a request of Enqueue is waiting.
func (p *Pool) HasWaiters() bool { return p.hasWaiters.Load() }

// CountAllWaiters returns the sum of all tenants' queues.
func (p *Pool) CountAllWaiters() (count int) {
	if !p.HasWaiters() {
		return 0
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, owner := range p.waiting {
		count += len(owner.waiters)
	}
	return count
}
