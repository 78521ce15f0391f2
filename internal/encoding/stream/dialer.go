package stream

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// upgradeTimeout exceeds the time for which a saturated gateway defers a new connection.
	upgradeTimeout = 6 * time.Second
	// After a gateway or a proxy has refused an upgrade, the next one follows after refusalDelay. No request waits for
	// that one, because it may be refused as slowly.
	refusalDelay = 2 * time.Second
)

// ErrNoStream means that the request was not sent, and needs plain HTTP.
var ErrNoStream = errors.New("the gateway has no stream")

// Dialer keeps one stream to a gateway, and opens the next when that is retired. It is safe for concurrent use.
type Dialer struct {
	base    http.RoundTripper
	baseURL string
	current atomic.Pointer[Conn]

	mutex        sync.Mutex
	pending      *dialAttempt // may be nil
	refusedUntil time.Time
	refusal      error // nil unless the last attempt was refused
}

type dialAttempt struct {
	done chan struct{}
	err  error
}

// NewDialer opens no connection. base must support upgrades, as an http.Transport does.
func NewDialer(base http.RoundTripper, baseURL string) *Dialer {
	return &Dialer{base: base, baseURL: baseURL}
}

// IsOpen reports whether Start would probably use an existing stream.
func (d *Dialer) IsOpen() bool {
	conn := d.current.Load()
	return conn != nil && !conn.isRetired.Load()
}

// Close retires the stream. A later request opens another.
func (d *Dialer) Close() {
	if conn := d.current.Swap(nil); conn != nil {
		conn.Retire()
	}
}

// Start is that of Conn, and calls Open if necessary.
func (d *Dialer) Start(ctx context.Context, call *Call, request Request, getAuthorization func() string) error {
	for hasDialed := false; ; hasDialed = true {
		if conn := d.current.Load(); conn != nil {
			if err := conn.Start(ctx, call, request); !errors.Is(err, errRetired) {
				return err
			}
		}
		if hasDialed { // The gateway is stopping.
			return fmt.Errorf("%w: %w", ErrNoStream, errRetired)
		}
		if err := d.Open(ctx, getAuthorization()); err != nil {
			return err
		}
	}
}

// Open waits for a stream, or returns ErrNoStream. authorization is the value of an Authorization header.
func (d *Dialer) Open(ctx context.Context, authorization string) error {
	d.mutex.Lock()
	if d.IsOpen() {
		d.mutex.Unlock()
		return nil
	}
	if d.pending == nil && !time.Now().Before(d.refusedUntil) {
		d.pending = &dialAttempt{done: make(chan struct{})}
		go d.runAttempt(d.pending, authorization)
	}
	attempt, refusal := d.pending, d.refusal
	if d.mutex.Unlock(); refusal != nil {
		return refusal
	}
	select {
	case <-attempt.done:
		return attempt.err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (d *Dialer) runAttempt(attempt *dialAttempt, authorization string) {
	conn, isRefused, err := d.openConn(authorization)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.refusal = nil; err == nil {
		d.current.Store(conn)
	} else if attempt.err = fmt.Errorf("%w: %w", ErrNoStream, err); isRefused {
		d.refusedUntil, d.refusal = time.Now().Add(refusalDelay), attempt.err
	}
	d.pending = nil
	close(attempt.done)
}

// openConn reports isRefused unless the next attempt may do better at once: if there was no connection, or the token
// was not accepted.
func (d *Dialer) openConn(authorization string) (conn *Conn, isRefused bool, err error) {
	var socket atomic.Pointer[net.Conn]
	trace := &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { socket.Store(&info.Conn) }}
	ctx, cancel := context.WithTimeout(httptrace.WithClientTrace(context.Background(), trace), upgradeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, d.baseURL+Path, http.NoBody)
	if err != nil {
		return nil, true, err
	}
	request.Header = http.Header{"Connection": {"Upgrade"}, "Upgrade": {Protocol}, "Authorization": {authorization}}
	response, err := d.base.RoundTrip(request)
	if err != nil {
		return nil, socket.Load() != nil || ctx.Err() != nil, err
	}
	upgraded, isUpgraded := response.Body.(io.ReadWriteCloser)
	if status := response.StatusCode; !isUpgraded || status != http.StatusSwitchingProtocols {
		isTokenRefused := status == http.StatusUnauthorized || status == http.StatusForbidden
		isRefused = !isTokenRefused || response.Header.Get("X-Certkv") == ""
		return nil, isRefused, errors.Join(fmt.Errorf("the upgrade has the status %d; expected 101", status), response.Body.Close())
	}
	if connected := socket.Load(); connected != nil {
		limitUnsentBytes(*connected)
	}
	defer context.AfterFunc(ctx, func() { _ = upgraded.Close() })() // A proxy may accept the upgrade and forward nothing.
	conn, err = NewConn(upgraded)
	return conn, true, err
}
