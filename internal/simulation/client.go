package simulation

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway"
)

const (
	requestTimeout       = 10 * time.Second
	preferredGatewayRate = 0.5
)

var (
	errConnectionRefused = errors.New("no gateway is ready")
	errNoResponse        = errors.New("the gateway did not respond before the client's timeout")
)

// clientProcess runs the workload and the final checks. No fault stops it, so its writes outlive their gateways.
type clientProcess struct {
	*process
	// writeDeadlines has each tenant's latest result of IssueDeadline.
	writeDeadlines map[uint64][]byte
	streamCalls    map[string]*streamCall // by header
	streamRate     float64
	// scope, unless nil, restricts the requests as a scoped token does.
	scope *clustermap.Scope
}

// requestHandler runs in a task of a gateway. key is the part after the tenant id.
type requestHandler func(core *gateway.Gateway, request *gateway.Operation, key []byte) error

// copyClient returns a client of the same process that sends the share streamRate of its requests on streams.
func (c *clientProcess) copyClient(streamRate float64) *clientProcess {
	return &clientProcess{c.process, c.writeDeadlines, c.streamCalls, streamRate, nil}
}

func (w *world) startClients() {
	w.client = &clientProcess{&process{world: w, node: &node{}}, map[uint64][]byte{}, map[string]*streamCall{}, pickElement(w, []float64{0, 0.3, 0.9}), nil}
	for range clientCount {
		w.client.startCoroutine(w.client.copyClient(0).runClient)
	}
	// The streams add to that load, and take no request from it.
	for range int(math.Ceil(clientCount * w.client.streamRate)) {
		w.client.startCoroutine(w.client.copyClient(1).runClient)
	}
	w.client.startCoroutine(w.client.runVariedScanClient)
	w.client.startCoroutine(w.client.copyClient(w.client.streamRate).runScopedClient)
	for range atomicClientCount {
		w.client.startCoroutine(w.client.runAtomicClient)
	}
	for range counterClientCount {
		w.client.startCoroutine(w.client.runCounterClient)
	}
	for range feedClientCount {
		w.client.startCoroutine(w.client.runFeedClient)
	}
}

func (w *world) getPreferredGateway(key []byte) *node {
	return w.listNodes(wire.Role_ROLE_GATEWAY)[int(key[0])%gatewayCount]
}

// sendRequest runs serve in a task of some gateway, and waits for its error.
func (c *clientProcess) sendRequest(indexKey []byte, timeout time.Duration, serve requestHandler) (err error) {
	ready := slices.DeleteFunc(c.listNodes(wire.Role_ROLE_GATEWAY), func(n *node) bool {
		return n.process == nil || len(n.process.maps.Get().PlacementGroups) == 0
	})
	if len(ready) == 0 {
		return errConnectionRefused
	}
	selected := c.getPreferredGateway(indexKey)
	isReady := slices.Contains(ready, selected)
	if !isReady {
		c.recordEvent("preferred gateway was down")
	}
	if !isReady || !c.drawChance(preferredGatewayRate) {
		selected = pickElement(c.world, ready)
	}
	g := selected.process.gateway
	g.presumeLeader(indexKey)
	tenantID, key := wire.SplitIndexKey(indexKey)
	if c.scope != nil {
		serve = restrictRequest(tenantID, c.scope, serve)
	}
	if c.history.isLoadEnabled && c.drawChance(c.streamRate) {
		if open := g.getOpenStream(); open != nil {
			var served error
			sendErr := c.sendOnStream(open, tenantID, timeout, func(request *gateway.Operation) { served = serve(g.core, request, key) })
			return cmp.Or(sendErr, served)
		}
	}
	if !c.waitForCallback(timeout, func(wake func()) {
		g.acceptRequest(tenantID, func(request *gateway.Operation) {
			err = serve(g.core, request, key)
			wake()
		})
	}) {
		return errNoResponse
	}
	return err
}

// drawTimeout is mostly short under load, so that one unavailable group does not stall all clients.
func (c *clientProcess) drawTimeout() time.Duration {
	if c.history.isLoadEnabled && c.drawChance(0.7) {
		return attemptTimeout
	}
	return requestTimeout
}
