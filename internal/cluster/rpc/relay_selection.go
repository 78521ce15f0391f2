package rpc

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/corvane/certkv/internal/platform/pace"
)

const (
	relayCheckInterval = 500 * time.Millisecond
	// A suspected link is probed once it has carried no response for this long.
	minSilence = 150 * time.Millisecond
	// A suspected link has failed if its probe takes minProbeTime, and probeTimeFactor times as long as a relay's.
	minProbeTime    = 250 * time.Millisecond
	probeTimeFactor = 3
)

var errRelayChanged = errors.New("the node is now reached on another path")

// EnableRelays lets the client reach a node through one of listRelays(target) while its direct dials fail.
// listRelays may block. The selection ends with ctx.
func (c *Client) EnableRelays(ctx context.Context, listRelays func(ctx context.Context, target Target) []Target) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.startRelaySelection = func(target Target, hasDialFailed bool) {
		go func() {
			defer c.finishRelaySelection(target.NodeID)
			listTargetRelays := func() []Target { return listRelays(ctx, target) }
			if hasDialFailed || c.replaceSilentLink(ctx, target, listTargetRelays) {
				c.maintainRelay(ctx, target, listTargetRelays)
			}
		}()
	}
}

// IsRelayed reports whether new connections to the node use a relay.
func (c *Client) IsRelayed(nodeID uint32) bool { return c.getRelay(nodeID) != Target{} }

func (c *Client) getRelay(nodeID uint32) Target {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.relays[nodeID]
}

// recordDialFailure searches for a relay in the background, so that calls to a node that is down fail as early as without relays.
func (c *Client) recordDialFailure(target Target) { c.selectRelay(target, true) }

// SuspectLink reports that a call to target is overdue, although other nodes hear from it. A connection whose packets are
// dropped takes stallTimeout to fail, and the next dial dialTimeout, so the search for a relay starts now.
func (c *Client) SuspectLink(target Target) { c.selectRelay(target, false) }

func (c *Client) selectRelay(target Target, hasDialFailed bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, isSelecting := c.relays[target.NodeID]; !isSelecting && c.startRelaySelection != nil && target.NodeID != 0 {
		c.relays[target.NodeID] = Target{}
		c.startRelaySelection(target, hasDialFailed)
	}
}

// replaceSilentLink reports whether it has set a relay. A change of path fails the calls in progress, so a node that
// answers anything, or that is as slow through a relay, keeps its link.
func (c *Client) replaceSilentLink(ctx context.Context, target Target, listRelays func() []Target) bool {
	responseCount := c.countResponses(target)
	isSilent := func() bool { return c.countResponses(target) == responseCount }
	if !pace.Sleep(ctx, minSilence) || !isSilent() {
		return false
	}
	for _, relay := range listRelays() {
		startedAt := time.Now()
		if !c.isAnswering(target, relay) {
			continue
		}
		timeout := min(max(minProbeTime, probeTimeFactor*time.Since(startedAt)), handshakeTimeout)
		if _, err := c.probeThrough(target, Target{}, timeout); err == nil || !isSilent() {
			break
		}
		c.setRelay(target.NodeID, relay)
		return true
	}
	pace.Sleep(ctx, relayCheckInterval) // It limits the probes of a node that is only slow.
	return false
}

func (c *Client) countResponses(target Target) (count uint64) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	for lane := range LaneLong + 1 {
		if connection := c.connections[connectionKey{target, lane}]; connection != nil {
			count += connection.responseCount.Load()
		}
	}
	return count
}

// maintainRelay keeps a working relay for target, until target answers directly or no relay has worked for stallTimeout.
// The kernel of a paused relay acknowledges packets, so only a probe reveals it.
func (c *Client) maintainRelay(ctx context.Context, target Target, listRelays func() []Target) {
	var confirmedAt time.Time
	if c.IsRelayed(target.NodeID) {
		confirmedAt = time.Now()
	}
	for {
		candidates := listRelays()
		if index := slices.Index(candidates, c.getRelay(target.NodeID)); index > 0 {
			candidates[0], candidates[index] = candidates[index], candidates[0]
		}
		if index := slices.IndexFunc(candidates, func(relay Target) bool { return c.isAnswering(target, relay) }); index >= 0 {
			if confirmedAt.IsZero() {
				if _, err := c.Probe(target); err == nil { // The node has resumed during the search.
					break
				}
			}
			c.setRelay(target.NodeID, candidates[index])
			confirmedAt = time.Now()
		}
		if !pace.Sleep(ctx, relayCheckInterval) || time.Since(confirmedAt) > stallTimeout || c.isAnswering(target, Target{}) {
			break
		}
	}
}

func (c *Client) finishRelaySelection(nodeID uint32) {
	c.setRelay(nodeID, Target{})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.relays, nodeID)
}

func (c *Client) isAnswering(target, relay Target) bool {
	_, err := c.probeThrough(target, relay, handshakeTimeout)
	return err == nil
}

// setRelay ends the node's connections on other paths, which would each take stallTimeout to fail. A zero relay selects direct dials.
func (c *Client) setRelay(nodeID uint32, relay Target) {
	var outdated []*clientConnection
	c.mutex.Lock()
	c.relays[nodeID] = relay
	for key, connection := range c.connections {
		if key.NodeID == nodeID && connection.relay != relay {
			outdated = append(outdated, connection)
		}
	}
	c.mutex.Unlock()
	for _, connection := range outdated {
		connection.fail(errRelayChanged)
	}
}
