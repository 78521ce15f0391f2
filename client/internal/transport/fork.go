package transport

// Fork returns a transport for another tenant. It shares everything but the write deadline and the affinity, which are per tenant.
func (t *Transport) Fork() *Transport {
	fork := &Transport{config: t.config, authorization: t.authorization, connections: t.connections, batches: t.batches, endpoints: t.endpoints}
	fork.nextIndex.Store(t.nextIndex.Add(1))
	return fork
}
