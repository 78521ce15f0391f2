// Package dispatch feeds HTTP and HTTPS connections to a fasthttp server in batches.
//
// With a goroutine per connection, a get costs two thread wakeups and touches its connection's cold
// buffers twice. Here one goroutine polls on the same schedule as lookups are sent, prefetches the heads and
// bodies of the gets that it finds, and then has one goroutine answer many of them with the same warm buffers.
// The server's handler is the same either way. See journal/http-dispatch.md.
package dispatch

import (
	"context"
	"crypto/tls"
	"errors"
	"math"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/corvane/certkv/internal/gateway"
	"github.com/corvane/certkv/internal/pace"
	"github.com/corvane/certkv/internal/socket"
)

const (
	// chunkLength connections are read, or answered, by one goroutine.
	chunkLength       = 64
	idleCheckInterval = 2 * time.Second
	acceptRetryDelay  = 100 * time.Millisecond
	shutdownInterval  = 20 * time.Millisecond
)

// KeyFinder returns the key of a GET or HEAD whose handler starts by reading that key, and
// begins with httpio.BeginOperation. Otherwise it returns nil. needsValue reports that the handler is certain to read the value too.
type KeyFinder func(header *fasthttp.RequestHeader) (key []byte, needsValue bool)

// Dispatcher takes the place of fasthttp.Server.Serve.
type Dispatcher struct {
	gateway  *gateway.Gateway
	server   *fasthttp.Server
	findKey  KeyFinder
	admitPut PutAdmitter
	poller   *socket.Poller
	readers  sync.Pool
	deferred deferredRequests

	maxConnections int
}

// New returns a Dispatcher that applies the connection limit and the timeouts of server, and replaces its ConnState and Concurrency.
// It serves HTTPS unless tlsConfig is nil.
func New(core *gateway.Gateway, server *fasthttp.Server, tlsConfig *tls.Config, findKey KeyFinder, admitPut PutAdmitter) (*Dispatcher, error) {
	poller, err := socket.NewPoller(tlsConfig)
	if err != nil {
		return nil, err
	}
	server.ConnState = func(connection net.Conn, state fasthttp.ConnState) {
		connection.(*session).isBetweenRequests = state == fasthttp.StateIdle
	}
	d := &Dispatcher{gateway: core, server: server, findKey: findKey, admitPut: admitPut, poller: poller, maxConnections: server.Concurrency}
	// The server counts sessions, which outlive their connections, and must not refuse one whose put has taken effect.
	server.Concurrency = math.MaxInt32
	d.readers.New = func() any { return newRequestReader(d) }
	return d, nil
}

// Serve accepts connections from a listener of socket.Listen until that is closed.
func (d *Dispatcher) Serve(listener net.Listener) error {
	go d.pollConnections()
	d.gateway.Go(func(ctx context.Context) {
		for pace.Sleep(ctx, idleCheckInterval) {
			d.poller.CloseIdle(time.Now())
		}
	})
	acceptor := socket.NewAcceptor(listener)
	for {
		connection, err := acceptor.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return nil
		case err != nil:
		case d.poller.Count() >= d.maxConnections:
			err = errors.Join(errors.New("the connection limit is reached"), connection.Close())
		default:
			err = d.poller.Add(connection, time.Now().Add(d.server.ReadTimeout))
		}
		if err != nil {
			d.gateway.Logger.Warn("cannot accept a connection", "error", err)
			time.Sleep(acceptRetryDelay)
		}
	}
}

// CountConnections returns the number of open connections.
func (d *Dispatcher) CountConnections() int { return d.poller.Count() }

// IsBusy reports whether a request is in progress.
func (d *Dispatcher) IsBusy() bool { return d.poller.IsAnyOwned() }

// ShutdownWithContext closes each connection once it is idle, after Serve has returned.
func (d *Dispatcher) ShutdownWithContext(ctx context.Context) error {
	defer d.poller.Interrupt()
	for d.poller.Count() > 0 {
		if !pace.Sleep(ctx, shutdownInterval) {
			return ctx.Err()
		}
		d.poller.CloseIdle(time.Now().Add(d.server.IdleTimeout + d.server.ReadTimeout))
	}
	return nil
}

func (d *Dispatcher) pollConnections() {
	pacer := gateway.NewLookupPacer()
	var ready []*socket.PolledConn
	for {
		time.Sleep(pacer.AlignedDelay(time.Now()))
		d.gateway.WaitForCapacity(len(ready))
		var err error
		if ready, err = d.poller.Poll(ready[:0], true); err != nil {
			break
		}
		now := time.Now()
		requests := d.deferOverShare(d.readRequests(ready, now), now)
		pacer.Record(now, len(requests))
		d.startRequests(requests)
	}
	if d.poller.Count() == 0 {
		d.poller.Close()
	}
}

func (d *Dispatcher) startRequests(requests []*request) {
	prefetches := make([]*gateway.Prefetch, 0, len(requests))
	for _, next := range requests {
		if next.isPrefetched {
			next.NeedsValue = next.NeedsValue && next.isCharged // the handler may refuse one that is not
			prefetches = append(prefetches, &next.Prefetch)
		}
	}
	prefetches, refused := d.gateway.AdmitPrefetches(prefetches)
	d.servePrefetched(refused)
	if len(prefetches) > 0 {
		d.gateway.SendPrefetches(prefetches, d.servePrefetched)
	}
	var puts []*request
	for _, next := range requests {
		if next.isWholePut && next.isCharged {
			puts = append(puts, next)
		} else if !next.isPrefetched {
			go d.serveRequests([]*gateway.Prefetch{&next.Prefetch})
		}
	}
	d.startPuts(puts)
}

func (d *Dispatcher) readRequests(ready []*socket.PolledConn, now time.Time) []*request {
	requests := make([]*request, len(ready))
	readChunk := func(start int) {
		reader := d.readers.Get().(*requestReader)
		defer d.readers.Put(reader)
		for index := start; index < min(start+chunkLength, len(ready)); index++ {
			requests[index] = reader.readRequest(ready[index], now)
		}
	}
	var others sync.WaitGroup
	for start := chunkLength; start < len(ready); start += chunkLength {
		others.Go(func() { readChunk(start) })
	}
	readChunk(0)
	others.Wait()
	return slices.DeleteFunc(requests, func(next *request) bool { return next == nil })
}

func (d *Dispatcher) servePrefetched(prefetches []*gateway.Prefetch) {
	for chunk := range slices.Chunk(prefetches, chunkLength) {
		go func() { d.serveRequests(d.gateway.StartEarlyFetches(chunk)) }()
	}
}
