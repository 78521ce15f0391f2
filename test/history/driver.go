package history

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"time"
)

// requestTimeout exceeds the gateway's own deadline, so that a late reply is recorded as late.
const requestTimeout = 20 * time.Second

// Driver translates requests to one of the gateway's HTTP protocols.
type Driver interface {
	// HasVersions reports whether the protocol has versions, conditions and idempotency keys.
	HasVersions() bool
	// EncodeRequest returns the HTTP form of a put, get, delete or list. value is a put's value.
	EncodeRequest(request *Request, value []byte) HTTPRequest
	// DecodeReply fills reply from a response whose status is 2xx.
	DecodeReply(request *Request, header http.Header, body []byte, reply *Reply) error
}

// HTTPRequest is a request without its endpoint and token.
type HTTPRequest struct {
	Method string
	Target string
	Header http.Header
	Body   []byte
}

// metadata is stored with a value. It names the value, so a reply that mixes two puts is detectable.
type metadata struct {
	Hash Hash `json:"hash"`
}

func formatMetadata(hash Hash) string { return fmt.Sprintf(`{"hash":"%s"}`, hash) }

// NewHTTPClient returns a client that uses no proxy and follows no redirect.
func NewHTTPClient() *http.Client {
	return &http.Client{
		Transport:     &http.Transport{MaxIdleConnsPerHost: defaultMaxActiveTasks, IdleConnTimeout: 5 * time.Second, DisableCompression: true},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

// exchange is one HTTP round trip.
type exchange struct {
	status int
	header http.Header
	body   []byte
	err    error
	// connectionCount is 0 if nothing was sent, and above 1 if net/http retried by itself.
	connectionCount int32
	timing          Timing
}

func sendHTTP(ctx context.Context, client *http.Client, endpoint, token string, encoded HTTPRequest) exchange {
	var connectionCount atomic.Int32
	var connectedAfter, sentAfter atomic.Int64
	start := time.Now()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn: func(httptrace.GotConnInfo) {
			connectionCount.Add(1)
			connectedAfter.Store(int64(time.Since(start)))
		},
		WroteRequest: func(httptrace.WroteRequestInfo) { sentAfter.Store(int64(time.Since(start))) },
	})
	request, err := http.NewRequestWithContext(ctx, encoded.Method, endpoint+encoded.Target, bytes.NewReader(encoded.Body))
	if err != nil {
		return exchange{err: err}
	}
	if encoded.Header != nil {
		request.Header = encoded.Header
	}
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := client.Do(request)
	timing := Timing{time.Duration(connectedAfter.Load()), time.Duration(sentAfter.Load()), time.Since(start)}
	if err != nil {
		return exchange{err: err, connectionCount: connectionCount.Load(), timing: timing}
	}
	defer func() { _ = response.Body.Close() }()
	responseBody, err := io.ReadAll(response.Body)
	return exchange{response.StatusCode, response.Header, responseBody, err, connectionCount.Load(), timing}
}

// classifyExchange applies the API's table of statuses. decode handles a 2xx response.
func classifyExchange(request *Request, result exchange, decode func(*Reply) error) Reply {
	reply := Reply{Outcome: OutcomeUnknown, Status: result.status}
	isConditional := request.IfAbsent || request.IfMatchVersion != 0
	switch status := result.status; {
	case result.err != nil:
		reply.Error = result.err.Error()
		if result.connectionCount == 0 {
			reply.Outcome = OutcomeRejected
		} else if text := result.header.Get("X-Content-Hash"); text != "" && errors.Is(result.err, io.ErrUnexpectedEOF) {
			reply.IsMalformed = reply.TruncatedHash.UnmarshalText([]byte(text)) != nil
		}
	case status/100 == 2:
		reply.Outcome = OutcomeOK
		if err := decode(&reply); err != nil {
			reply = Reply{Outcome: OutcomeUnknown, Status: status, IsMalformed: true, Error: err.Error()}
		}
	case status == http.StatusNotFound && (request.Kind == KindGet || request.Kind == KindLocate || request.Kind == KindRenew):
		reply.Outcome = OutcomeNotFound
	case status == http.StatusNotFound && request.SourceKey != "":
		// A copy's 404 is not stored, so it says nothing about earlier attempts.
		if result.connectionCount == 1 {
			reply.Outcome = OutcomeRejected
		}
	case request.Denial != "" && (status == http.StatusUnauthorized || status == http.StatusForbidden):
		reply.Outcome, reply.Error = OutcomeRejected, summarizeErrorBody(result.body)
	case status == http.StatusPreconditionFailed && isConditional:
		reply.Outcome = OutcomePreconditionFailed
	case status == http.StatusTooManyRequests || status == http.StatusServiceUnavailable:
		reply.Error = summarizeErrorBody(result.body)
		if result.connectionCount == 1 {
			reply.Outcome = OutcomeRejected
		}
		if result.header.Get("Retry-After") == "" {
			reply.IsMalformed, reply.Error = true, "no Retry-After header: "+reply.Error
		}
	default:
		reply.Error = summarizeErrorBody(result.body)
		reply.IsMalformed = status != http.StatusGatewayTimeout || !request.isWrite()
	}
	if request.Denial != "" && reply.Outcome == OutcomeUnknown {
		reply.Outcome = OutcomeRejected // It must have no effect, whatever became of its reply.
	}
	return reply
}

func summarizeErrorBody(body []byte) string {
	var parsed struct {
		Error struct{ Code, Message string }
	}
	if json.Unmarshal(body, &parsed) == nil && parsed.Error.Code != "" {
		return fmt.Sprintf("%s: %.300s", parsed.Error.Code, parsed.Error.Message)
	}
	return fmt.Sprintf("%.300s", body)
}

func getHTTPMethod(kind Kind) string {
	switch kind {
	case KindPut:
		return http.MethodPut
	case KindDelete:
		return http.MethodDelete
	case KindRenew:
		return http.MethodPatch
	case KindIncrement:
		return http.MethodPost
	default:
		return http.MethodGet
	}
}
