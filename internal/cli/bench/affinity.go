package bench

import "sync"

// connectionPool holds the open connections to one endpoint that no worker has.
type connectionPool struct {
	mutex       sync.Mutex
	connections []connection
}

// selectGateway gives the worker a connection to a gateway that the tenant of its next request prefers.
func (w *worker) selectGateway(owner *tenant) {
	if !w.options.UsesAffinity {
		return
	}
	if position, ok := owner.preference.DrawPosition(); ok {
		w.switchEndpoint(position.GetEndpointIndex(0, len(w.endpoints)))
	}
	if w.connection.renewed = nil; owner.preference.NeedsRenewal() {
		w.connection.renewed = &owner.preference
	}
}

func (w *worker) switchEndpoint(index int) {
	c := &w.connection
	if c.preferredIndex == index {
		return
	}
	if c.socket != nil {
		w.spareConnections[c.preferredIndex].putConnection(c)
		*c = connection{endpoints: c.endpoints}
	}
	c.preferredIndex = index
	w.spareConnections[index].takeConnection(c)
}

func (p *connectionPool) putConnection(source *connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.connections = append(p.connections, *source)
}

// takeConnection leaves destination unchanged if the pool is empty.
func (p *connectionPool) takeConnection(destination *connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if last := len(p.connections) - 1; last >= 0 {
		*destination, p.connections = p.connections[last], p.connections[:last]
	}
}

func (p *connectionPool) closeConnections() {
	for index := range p.connections {
		p.connections[index].close()
	}
}
