package socket

import (
	"os"
	"syscall"
	"time"
)

const descriptorRetryDelay = 10 * time.Millisecond

// getUnreservedDescriptorCount returns the number of descriptors that a Poller's connections may use.
func getUnreservedDescriptorCount() int {
	limit := getDescriptorLimit()
	return limit - min(reservedDescriptorCount, limit/2)
}

// GetShortages returns a channel that receives a value when a connection waits for EvictExcess to free descriptors.
func (p *Poller) GetShortages() <-chan struct{} { return p.shortages }

// acquireDescriptors counts the connection as waiting, and blocks until it may use waitDescriptorCount more
// descriptors. releaseDescriptors follows, also after an error.
func (c *PolledConn) acquireDescriptors(deadline time.Time) error {
	if !c.isWaiting.Swap(true) {
		c.poller.waitingCount.Add(1)
	}
	for !c.tryAcquireDescriptors() {
		select {
		case c.poller.shortages <- struct{}{}:
		default:
		}
		switch time.Sleep(descriptorRetryDelay); {
		case c.isHungUp():
			return syscall.ECONNABORTED
		case !deadline.IsZero() && time.Now().After(deadline):
			return os.ErrDeadlineExceeded
		}
	}
	return nil
}

func (c *PolledConn) tryAcquireDescriptors() bool {
	p := c.poller
	limit := p.getDescriptorCount()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !c.hasDescriptors && len(p.connections)+waitDescriptorCount*int(p.grantedCount.Load()) <= limit {
		c.hasDescriptors = true
		p.grantedCount.Add(1)
	}
	return c.hasDescriptors
}

func (c *PolledConn) releaseDescriptors() {
	if c.hasDescriptors {
		c.hasDescriptors = false
		c.poller.grantedCount.Add(-1)
	}
	if c.isWaiting.Load() {
		c.isWaiting.Store(false)
		c.poller.waitingCount.Add(-1)
	}
}
