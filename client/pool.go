package client

import "github.com/corvane/certkv/internal/transport"

// Pool has the connections of a program that acts for many tenants. Their requests share one stream to each gateway,
// and what one learns about a failed gateway spares the others. It is safe for concurrent use.
type Pool struct {
	transport *transport.Transport
}

// NewPool checks config, whose Token it does not use. It opens no connection.
func NewPool(config Config) (*Pool, error) {
	shared, err := transport.NewWithoutToken(config)
	if err != nil {
		return nil, err
	}
	return &Pool{transport: shared}, nil
}

// NewClient returns a client for the tenant of token, which takes under 1 KiB and needs no Close. Keep it while the
// tenant is active: it remembers the tenant's gateways, its write deadline and its writes with an unknown outcome.
func (p *Pool) NewClient(token string) (*Client, error) {
	sender, err := p.transport.ForkWithToken(token)
	if err != nil {
		return nil, err
	}
	return &Client{transport: sender}, nil
}

// Close closes the idle connections.
func (p *Pool) Close() { p.transport.Close() }
