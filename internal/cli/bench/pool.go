package bench

import (
	"fmt"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/cluster/affinity"
)

const (
	// maxShareFactor is how many times its share of Options.ConnectionCount one gateway may have. That bounds the
	// generator's descriptors, and the workers that a gateway blocks if it stops answering.
	maxShareFactor = 2
	minPoolLimit   = 32
	// After a failed dial, one request per avoidanceDuration tries the gateway again.
	avoidanceDuration = 500 * time.Millisecond
)

// connectionPool has the connections to one gateway.
type connectionPool struct {
	template connection
	limit    int

	mutex sync.Mutex
	// idle is a stack. Reusing the most recent connection keeps both sides' working sets small, and lets
	// its next request carry the TCP acknowledgement of its last response.
	idle         []*connection
	busyCount    int
	avoidedUntil int64 // 0 unless the last dial failed
}

// acquireConnection returns nil if the gateway is avoided or at its limit, unless isForced.
func (p *connectionPool) acquireConnection(now int64, isForced bool) (acquired *connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !isForced && (p.busyCount >= p.limit || now < p.avoidedUntil) {
		return nil
	}
	if p.avoidedUntil != 0 {
		p.avoidedUntil = now + int64(avoidanceDuration)
	}
	p.busyCount++
	last := len(p.idle) - 1
	if last < 0 {
		return new(p.template)
	}
	acquired, p.idle = p.idle[last], p.idle[:last]
	return acquired
}

func (p *connectionPool) releaseConnection(released *connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.busyCount--; p.busyCount+len(p.idle) >= p.limit {
		released.close()
	} else if released.socket != nil || released.isStreamed {
		p.idle = append(p.idle, released)
	}
}

func (p *connectionPool) setAvoidance(until int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.avoidedUntil = until
}

// acquireConnection sets w.connection to an open connection. Like the clients, it follows preference, which may be nil,
// or else rotates, and spreads the requests of an unusable gateway over all others. token is empty unless it is a tenant's.
func (w *worker) acquireConnection(preference *affinity.Preference, token string, now int64) (err error) {
	w.releaseConnection()
	position, count := w.choosePosition(preference), len(w.pools)
	for attempt := range 2 * count {
		pool := &w.pools[position.GetEndpointIndex(attempt%count, count)]
		if w.connection = pool.acquireConnection(now, attempt >= count); w.connection == nil {
			continue
		}
		if err = w.connection.prepareRequest(token, now); err == nil {
			if w.connection.renewed = nil; preference != nil && preference.NeedsRenewal() {
				w.connection.renewed = preference
			}
			return nil
		}
		now = w.clock.getTime()
		pool.setAvoidance(now + int64(avoidanceDuration))
		w.releaseConnection()
	}
	return fmt.Errorf("%w: %w", errNotConnected, err)
}

// prepareRequest selects the stream or the socket. A new connection to the gateway ends its avoidance.
func (c *connection) prepareRequest(token string, now int64) (err error) {
	previous, wasOpen := c.socket, c.dialer != nil && c.dialer.IsOpen()
	if c.isStreamed = c.dialer != nil && token != "" && c.prepareStream(token, now); !c.isStreamed {
		err = c.prepare(now)
	}
	if err == nil && (c.socket != previous || c.isStreamed && !wasOpen) {
		c.pool.setAvoidance(0)
	}
	return err
}

func (s *session) choosePosition(preference *affinity.Preference) affinity.Position {
	if preference != nil {
		if position, ok := preference.DrawPosition(); ok {
			return position
		}
	}
	// Steps of the golden ratio spread any run of requests evenly.
	const step = 40503
	return affinity.Position(s.rotation.Add(step) % affinity.PositionCount)
}

func (w *worker) releaseConnection() {
	if w.connection != nil {
		w.connection.pool.releaseConnection(w.connection)
		w.connection = nil
	}
}
