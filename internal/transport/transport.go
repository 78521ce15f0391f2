// Package transport sends requests to a set of gateways, with retries and failover. The Go client and the edge process share it.
package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/cluster/affinity"
	"github.com/corvane/certkv/internal/encoding/stream"
	"github.com/corvane/certkv/internal/platform/congestion"
)

// DialTimeout bounds the opening of a connection.
const DialTimeout = 3 * time.Second

const (
	defaultRetryTimeout = 30 * time.Second
	// maxRetryTimeout keeps every attempt inside the 60 s for which the cluster remembers an Idempotency-Key.
	maxRetryTimeout = 50 * time.Second
	// defaultStallTimeout exceeds the 10 s within which a gateway answers.
	defaultStallTimeout = 15 * time.Second
	initialBackoff      = 25 * time.Millisecond
	maxBackoff          = time.Second
	maxIdleConnections  = 256
	// With maxDirectRequests in flight to a gateway, a stream is opened, which then carries all tenants' requests.
	maxDirectRequests = 2
)

// Config says how to reach a cluster. Only Endpoints and Token are required.
type Config struct {
	// Endpoints are the base URLs of gateways, such as http://127.0.0.1:7400. Requests go to those that work,
	// and that the cluster names for the tenant. Clients with equal lists then share the gateways' caches.
	Endpoints []string
	Token     string
	// TLSConfig is for https endpoints. Nil trusts the system's certificate authorities.
	TLSConfig *tls.Config
	// RetryTimeout is how long after the first attempt another may start: 30 s by default, 50 s at most.
	// A negative value disables retries.
	RetryTimeout time.Duration
	// StallTimeout ends an attempt that has sent and received nothing for this long: 15 s by default.
	StallTimeout time.Duration
	// OnRetry, if set, is called with the error of each attempt that will be repeated.
	OnRetry func(error)
}

// Header has the fields of a request or a response.
type Header = stream.Header

// Request is one API request.
type Request struct {
	Method string
	// Target is the escaped path and query.
	Target string
	Header Header
	Body   []byte
	// IsIdempotent permits another attempt after one that may have taken effect. GET and HEAD always are.
	IsIdempotent bool
	// UsesDeadlines gives the attempts of a write one deadline, and lets any request fetch the next.
	UsesDeadlines bool
	// IsLongRunning applies the stall timeout to probes of the gateway, and starts the retry timeout after the first attempt.
	IsLongRunning bool
	// Wait is the time for which the gateway may hold a read back. It extends the stall timeout, and the retry timeout
	// then starts after the first attempt.
	Wait time.Duration
	// FailsFast ends the call at a rate limit or an empty retry budget, unless an attempt may have taken effect.
	FailsFast bool
	// MaxResponseBytes bounds the response body.
	MaxResponseBytes int64
	// ReserveMemory, if set, precedes the reading of each response body. An error ends the call.
	ReserveMemory func(byteCount int64) error
	// Decode, if set, receives a response with a status below 400. An error fails the attempt.
	Decode func(*Response) error
	// RetryToken, if set, makes a write the repetition of an earlier call. It replaces the Idempotency-Key in Header.
	RetryToken string
	// OnRetryToken, if set, is called before the first attempt with each deadline. An error ends the call.
	OnRetryToken func(token string) error

	deadline string
	// reportedDeadline is the last deadline that OnRetryToken has received.
	reportedDeadline string
	// isRepetition means that an earlier call with this Idempotency-Key may have taken effect.
	isRepetition bool
	resumption   resumption
}

func (r *Request) isWrite() bool { return r.Method != http.MethodGet && r.Method != http.MethodHead }

// Response is a response that was read to its end.
type Response struct {
	StatusCode int
	Header     Header
	Body       []byte
}

// Transport is safe for concurrent use.
type Transport struct {
	*gateways
	authorization string
	// shareName is equal for the forks that share their part of a stream's credit.
	shareName    string
	preference   affinity.Preference
	nextIndex    atomic.Uint64
	deadlines    deadlineCache
	unknownCalls unknownCalls
	retryBudget  retryBudget
}

// gateways is what the forks of a Transport share.
type gateways struct {
	config      Config
	connections *http.Transport
	streams     *stream.Transport // sends through connections
	endpoints   []endpoint        // sorted
	// byHostRank is nil unless requests keep to maxGatewayCount of the endpoints.
	byHostRank      []*endpoint
	maxGatewayCount int
}

// HostOptions are for a process that carries all requests of one host.
type HostOptions struct {
	// MaxGatewayCount bounds the gateways in use, which are drawn at random. One that fails or lags is replaced.
	MaxGatewayCount int
	// Dial, unless nil, opens the connections. Its context has no timeout.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
}

// NewForHost is NewWithoutToken for a long-running process, which sends every request over a stream.
func NewForHost(config Config, options HostOptions) (*Transport, error) {
	t, err := NewWithoutToken(config)
	if err != nil {
		return nil, err
	}
	t.streams, t.maxGatewayCount = stream.NewTransport(t.connections, 0), options.MaxGatewayCount
	if options.Dial != nil {
		t.connections.DialContext = options.Dial
	}
	if len(t.endpoints) > options.MaxGatewayCount {
		for rank, index := range rand.Perm(len(t.endpoints)) {
			t.endpoints[index].hostRank, t.byHostRank = rank, append(t.byHostRank, &t.endpoints[index])
		}
	}
	return t, nil
}

// New checks config. It opens no connection.
func New(config Config) (*Transport, error) {
	shared, err := NewWithoutToken(config)
	if err != nil {
		return nil, err
	}
	return shared.ForkWithToken(config.Token)
}

// NewWithoutToken returns a transport that only serves ForkWithToken and Close.
func NewWithoutToken(config Config) (*Transport, error) {
	switch {
	case len(config.Endpoints) == 0:
		return nil, errors.New("endpoints is empty; expected the URL of at least one gateway")
	case config.RetryTimeout > maxRetryTimeout:
		return nil, fmt.Errorf("retry timeout is %s; the limit is %s", config.RetryTimeout, maxRetryTimeout)
	}
	config.RetryTimeout = cmp.Or(config.RetryTimeout, defaultRetryTimeout)
	config.StallTimeout = cmp.Or(config.StallTimeout, defaultStallTimeout)
	t := &Transport{gateways: &gateways{config: config, endpoints: make([]endpoint, len(config.Endpoints))}}
	for index, text := range slices.Sorted(slices.Values(config.Endpoints)) {
		parsed, err := url.Parse(text)
		if err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Host == "" || strings.ContainsAny(text, "?#") {
			return nil, fmt.Errorf("endpoint is %q; expected a URL such as http://127.0.0.1:7400", text)
		}
		t.endpoints[index].baseURL = strings.TrimRight(text, "/")
	}
	t.nextIndex.Store(uint64(rand.Uint32()))
	t.connections = &http.Transport{
		Proxy: http.ProxyFromEnvironment, DialContext: congestion.Dialer{Timeout: DialTimeout}.DialContext,
		TLSClientConfig: config.TLSConfig, TLSHandshakeTimeout: config.StallTimeout,
		MaxIdleConnsPerHost: maxIdleConnections, IdleConnTimeout: 30 * time.Second, DisableCompression: true,
	}
	t.streams = stream.NewTransport(t.connections, maxDirectRequests)
	return t, nil
}

// Close closes the idle connections, and each stream once it is idle.
func (t *Transport) Close() {
	t.streams.Close()
	t.connections.CloseIdleConnections()
}

// Send makes attempts until one gives a definite result, the retry timeout passes or ctx ends.
// Once an attempt of a write may have taken effect, only the cluster's recorded result, which is success, a failed
// precondition or an absent source, is definite: every other error becomes ErrOutcomeUnknown and matches no other sentinel error.
func (t *Transport) Send(ctx context.Context, request *Request) error {
	if err := cmp.Or(ctx.Err(), t.prepareRepetition(request)); err != nil {
		return err
	}
	deadline := time.Now().Add(t.config.RetryTimeout)
	if err := t.chooseDeadline(ctx, request); err != nil {
		return err
	}
	mayHaveApplied := request.isRepetition
	t.retryBudget.recordCall()
	var overloaded *endpoint
	for attemptCount := 1; ; attemptCount++ {
		gateway, receivedLength := t.chooseEndpoint(overloaded, time.Now()), request.resumption.maxLength
		result := t.attemptWithDeadline(ctx, gateway, request, mayHaveApplied)
		if ctx.Err() == nil {
			gateway.recordAttempt(result.isGatewayFault && !result.isOverload) // An overload may concern only this tenant or key.
		}
		overloaded = nil
		if result.isOverload {
			overloaded = gateway
		}
		if result.err == nil || isStoredResult(result.err) {
			return result.err
		}
		if request.resumption.maxLength > receivedLength || (request.IsLongRunning || request.Wait > 0) && attemptCount == 1 {
			deadline = time.Now().Add(t.config.RetryTimeout) // A download has no time limit while it progresses.
		}
		mayHaveApplied = mayHaveApplied || request.isWrite() && result.mayHaveApplied
		isRetryable := result.isRetryable && (request.IsIdempotent || !mayHaveApplied)
		failsFast := request.FailsFast && !mayHaveApplied
		if !isRetryable || !t.waitToRetry(ctx, result, attemptCount, deadline, failsFast) {
			return t.buildFinalError(ctx, request, result.err, mayHaveApplied)
		}
	}
}

func (t *Transport) buildFinalError(ctx context.Context, request *Request, lastError error, mayHaveApplied bool) error {
	if cause := context.Cause(ctx); errors.Is(ctx.Err(), context.Canceled) && errors.Is(lastError, cause) {
		lastError = cause // the caller ended the attempt, which says nothing about the gateway
	}
	if mayHaveApplied {
		lastError = newOutcomeUnknownError(request, lastError)
		t.unknownCalls.addCall(request)
	}
	if err := ctx.Err(); err != nil && !errors.Is(lastError, err) {
		return fmt.Errorf("%w: %w", err, lastError)
	}
	return lastError
}

// waitToRetry reports whether another attempt may start. Each gateway gets one attempt before the first delay.
// After an overload, it also waits for the retry budget.
func (t *Transport) waitToRetry(ctx context.Context, result attemptResult, attemptCount int, deadline time.Time, failsFast bool) bool {
	isBudgetNeeded := result.isOverload && !failsFast
	if failsFast && (errors.Is(result.err, ErrRateLimited) || result.isOverload && !t.retryBudget.tryTake(time.Now())) {
		return false
	}
	var delay time.Duration
	if !result.isGatewayFault || attemptCount >= len(t.endpoints) {
		backoff := min(initialBackoff<<min(attemptCount, 10), maxBackoff)
		delay = result.retryAfter + backoff/2 + rand.N(backoff/2)
	}
	if ctx.Err() != nil || time.Until(deadline) <= delay {
		return false
	}
	if t.config.OnRetry != nil {
		t.config.OnRetry(result.err)
	}
	for ; ; delay = min(maxBackoff/2+rand.N(maxBackoff/2), time.Until(deadline)) {
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return false
		}
		if now := time.Now(); !now.Before(deadline) || !isBudgetNeeded || t.retryBudget.tryTake(now) {
			return now.Before(deadline)
		}
	}
}
