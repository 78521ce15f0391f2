package fairshare

// Lease is a part of a Pool. It has one owner at a time. The zero value holds nothing.
type Lease struct {
	pool   *Pool
	tenant *tenant // nil if the lease is not attributed
	size   int64
}

// GetSize returns the units that the lease holds.
func (l *Lease) GetSize() int64 { return l.size }

// Split moves up to size units into a lease of their own.
func (l *Lease) Split(size int64) Lease {
	size = min(size, l.size)
	l.size -= size
	return Lease{l.pool, l.tenant, size}
}

// Release returns all units to the pool. A further call has no effect.
func (l *Lease) Release() { l.Shrink(0) }

// Shrink returns the units beyond size to the pool.
func (l *Lease) Shrink(size int64) {
	p, excess := l.pool, l.size-size
	if excess <= 0 {
		return
	}
	l.size = size
	if p.used.Add(-excess); l.tenant == nil && !p.hasWaiters.Load() {
		return
	}
	p.mutex.Lock()
	defer p.grantAndUnlock()
	if l.tenant != nil {
		l.tenant.held -= excess
		p.forgetIfIdle(l.tenant)
	}
}

// TryGrow extends an attributed lease to size units, ahead of any waiter, because its owner's work has begun.
func (l *Lease) TryGrow(size int64) bool {
	if l.tenant == nil || l.size == 0 {
		return false
	}
	l.pool.mutex.Lock()
	defer l.pool.mutex.Unlock()
	if !l.pool.tryGrant(Lease{l.pool, l.tenant, size - l.size}) {
		return false
	}
	l.size = size
	return true
}
