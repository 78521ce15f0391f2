package edge

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/internal/edge/keycache"
	"github.com/corvane/certkv/internal/encoding/attribute"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/platform/bootclock"
	"github.com/corvane/certkv/internal/transport"
)

const (
	maxSessionCount = 100_000
	// maxTokenBytes allows for a scoped token with the longest key.
	maxTokenBytes = 2560
)

var (
	errTokenMissing = apierror.Errorf(apierror.KindUnauthenticated, "token_missing",
		"the request has neither a Bearer token in Authorization, nor X-Tenant-Id for an edge process with --token-file")
)

// sessionKey has a zero tokenHash for the edge token, and a zero tenantID for a request without X-Tenant-Id.
type sessionKey struct {
	tokenHash [sha256.Size]byte
	tenantID  uint64
}

// session is the state of one token for one tenant. The cluster decides what the token permits; a session only
// remembers its last answer. It is safe for concurrent use.
type session struct {
	id           uint64 // random
	transport    *transport.Transport
	tenantHeader string // empty if the token selects the tenant
	isScoped     bool
	// tenantID is 0 until a gateway has named it, unless the token is the edge token, which opens every tenant.
	tenantID     atomic.Uint64
	confirmation atomic.Pointer[confirmation]
	isRenewing   atomic.Bool
	// hasWritten makes gets renew the write deadline, which saves the next write a round trip.
	hasWritten atomic.Bool
	watch      watch

	mutex sync.Mutex
	// fetches has the keys that a get with cache_ttl is reading. Each channel is closed when that ends.
	fetches map[string]chan struct{}
}

// confirmation is the time for which a gateway would accept a token without new evidence.
type confirmation struct {
	sentAt   bootclock.Reading
	duration time.Duration
}

// findSession does not check the token, beyond its form.
func (s *Server) findSession(header *fasthttp.RequestHeader) (*session, error) {
	var key sessionKey
	authorization, idText := header.Peek(fasthttp.HeaderAuthorization), header.Peek(attribute.TenantHeader)
	if len(idText) > 0 {
		var err error
		if key.tenantID, err = strconv.ParseUint(string(idText), 16, 64); err != nil || key.tenantID == 0 {
			return nil, apierror.Invalidf("tenant_id_invalid", "X-Tenant-Id is %.100q; expected 16 hexadecimal digits", idText)
		}
	}
	scheme, token, _ := bytes.Cut(authorization, []byte(" "))
	token = bytes.TrimLeft(token, " ")
	switch {
	case len(token) > 0 && bytes.EqualFold(scheme, []byte("Bearer")):
		key.tokenHash = sha256.Sum256(token)
	case len(authorization) > 0 || key.tenantID == 0 || s.edgeTransport == nil:
		return nil, errTokenMissing
	}
	if found, ok := s.sessions.GetIfPresent(key); ok {
		return found, nil
	}
	created, err := s.newSession(string(token), key.tenantID)
	if err != nil {
		return nil, apierror.Errorf(apierror.KindUnauthenticated, "token_invalid", "the token in the Authorization header is not valid: %v", err)
	}
	stored, _ := s.sessions.SetIfAbsent(key, created)
	return stored, nil
}

// newSession takes an empty token for the edge token.
func (s *Server) newSession(token string, tenantID uint64) (created *session, err error) {
	created = &session{id: rand.Uint64(), isScoped: strings.HasPrefix(token, attribute.ScopedTokenPrefix)}
	if tenantID != 0 {
		created.tenantHeader = strconv.FormatUint(tenantID, 16)
	}
	switch {
	case token == "":
		created.transport = s.edgeTransport.Fork()
		created.tenantID.Store(tenantID)
	case len(token) > maxTokenBytes:
		err = errors.New("token exceeds " + strconv.Itoa(maxTokenBytes) + " bytes")
	default:
		created.transport, err = s.gateways.ForkWithToken(token)
	}
	return created, err
}

// getShareID returns the owner of the session's memory. All tokens of a tenant have one, once a gateway has named it.
func (s *session) getShareID() uint64 {
	if tenantID := s.tenantID.Load(); tenantID != 0 {
		return tenantID
	}
	return s.id
}

func (s *session) getCacheKey(key string) keycache.Key {
	return keycache.Key{TenantID: s.tenantID.Load(), Name: key}
}

// send returns the gateway's response, unless its status is 400 or above.
func (s *session) send(ctx context.Context, request *transport.Request) (response *transport.Response, err error) {
	if s.tenantHeader != "" {
		request.Header.Set(attribute.TenantHeader, s.tenantHeader)
	}
	request.FailsFast, request.MaxResponseBytes = true, client.MaxValueBytes
	check := request.Decode
	request.Decode = func(received *transport.Response) error {
		response = received
		if check == nil {
			return nil
		}
		return check(received)
	}
	if err = s.transport.Send(ctx, request); err == nil {
		return response, nil
	}
	if errors.Is(err, transport.ErrUnauthorized) {
		s.confirmation.Store(nil)
	}
	return nil, err
}

// recordConfirmation takes the header of a reply to attribute.RenewConfirmationHeader.
func (s *session) recordConfirmation(sentAt bootclock.Reading, header transport.Header) {
	tenantID, idErr := strconv.ParseUint(header.Get(attribute.TenantHeader), 16, 64)
	if idErr != nil {
		return
	}
	s.tenantID.Store(tenantID)
	milliseconds, err := strconv.ParseUint(header.Get(attribute.ConfirmationHeader), 10, 32)
	if duration := time.Duration(milliseconds) * time.Millisecond; err == nil && duration > s.getConfirmedTime(sentAt) {
		s.confirmation.Store(&confirmation{sentAt, duration})
	}
}

// getConfirmedTime returns how much longer the token may be accepted without a gateway.
func (s *session) getConfirmedTime(now bootclock.Reading) time.Duration {
	latest := s.confirmation.Load()
	if latest == nil {
		return 0
	}
	return latest.duration - keycache.GetAge(latest.sentAt, now)
}

// joinFetch returns the end of a fetch of key that is in progress. If there is none, it returns nil, and the caller
// fetches the key and then calls endFetch.
func (s *session) joinFetch(key string) <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if finished := s.fetches[key]; finished != nil {
		return finished
	}
	if s.fetches == nil {
		s.fetches = map[string]chan struct{}{}
	}
	s.fetches[key] = make(chan struct{})
	return nil
}

func (s *session) endFetch(key string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	close(s.fetches[key])
	delete(s.fetches, key)
	if len(s.fetches) == 0 {
		s.fetches = nil // A map keeps its largest size.
	}
}
