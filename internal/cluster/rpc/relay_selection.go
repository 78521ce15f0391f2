package rpc

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/corvane/certkv/internal/platform/pace"
)

const relayCheckInterval = 500 * time.Millisecond

var errRelayChanged = errors.New("the node is now reached on another path")

// EnableRelays lets the client reach a node through one of listRelays(target) while its direct dials fail.
// listRelays may block. The selection ends with ctx.
func (c *Client) EnableRelays(ctx context.Context, listRelays func(ctx context.Context, target Target) []Target) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.startRelaySelection = func(target Target) {
		go c.maintainRelay(ctx, target, func() []Target { return listRelays(ctx, target) })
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
func (c *Client) recordDialFailure(target Target) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, isSelecting := c.relays[target.NodeID]; !isSelecting && c.startRelaySelection != nil && target.NodeID != 0 {
		c.relays[target.NodeID] = Target{}
		c.startRelaySelection(target)
	}
}

// maintainRelay keeps a working relay for target, until target answers directly or no relay has worked for stallTimeout.
// The kernel of a paused relay acknowledges packets, so only a probe reveals it.
func (c *Client) maintainRelay(ctx context.Context, target Target, listRelays func() []Target) {
	for confirmedAt := (time.Time{}); ; {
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
	c.setRelay(target.NodeID, Target{})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.relays, target.NodeID)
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
