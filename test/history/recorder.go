package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"
)

// Recorder sends requests for a set of tenants that it creates, and keeps every request and reply.
type Recorder struct {
	driver  Driver
	admin   Admin
	start   time.Time
	tenants []string
	tokens  map[string]string
	// extensions is nil before EnableExtensions.
	extensions map[string]*tenantExtensions

	mutex         sync.Mutex
	endpoints     []string
	edgeEndpoints []string
	history       History
	entries       entryTable
}

// NewRecorder creates tenantCount tenants with random names, so that the history starts from empty
// key spaces and several recorders can share a cluster.
func NewRecorder(ctx context.Context, admin Admin, driver Driver, tenantCount int) (*Recorder, error) {
	admin.HTTPClient = selectHTTPClient(driver, admin.HTTPClient)
	recorder := &Recorder{driver: driver, admin: admin, endpoints: admin.Endpoints, tokens: map[string]string{}, entries: entryTable{}}
	for len(recorder.tenants) < tenantCount {
		name := fmt.Sprintf("history-%08x", rand.Uint32())
		token, err := admin.CreateTenant(ctx, name)
		if err != nil {
			if !sleep(ctx, time.Second) {
				return nil, errors.Join(ctx.Err(), fmt.Errorf("create tenant %s: %w", name, err))
			}
			continue
		}
		recorder.tenants, recorder.tokens[name] = append(recorder.tenants, name), token
	}
	recorder.start = time.Now()
	return recorder, nil
}

// GetTenants returns the tenants' names.
func (r *Recorder) GetTenants() []string { return r.tenants }

// GetTime returns the time since the start of the history.
func (r *Recorder) GetTime() time.Duration { return time.Since(r.start) }

// SetEndpoints restricts later attempts to endpoints, as a load balancer would.
func (r *Recorder) SetEndpoints(endpoints []string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.endpoints = endpoints
}

// UseEdges is SetEndpoints for edge processes and any gateways beside them, while no request is in progress. Locates go
// only to gateways, and gets that permit staleness only to edge processes.
func (r *Recorder) UseEdges(edgeEndpoints []string, gatewayEndpoints ...string) {
	r.endpoints, r.edgeEndpoints = slices.Concat(edgeEndpoints, gatewayEndpoints), edgeEndpoints
}

func (r *Recorder) listEndpoints() []string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.endpoints
}

func (r *Recorder) chooseEndpoint() string { return chooseElement(r.listEndpoints()) }

func chooseElement(elements []string) string { return elements[rand.IntN(len(elements))] }

// AddEvent records that description happens now.
func (r *Recorder) AddEvent(description string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.history.Events = append(r.history.Events, Event{r.GetTime(), description})
}

// GetHistory returns the operations that have completed so far.
func (r *Recorder) GetHistory() *History {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return &History{slices.Clone(r.history.Operations), slices.Clone(r.history.Feeds), slices.Clone(r.history.Events), r.history.LoadDuration}
}

// Send makes one attempt at endpoint, or at a random one if endpoint is empty.
// value is a put's value, or the bytes that a FormStream get expects.
func (r *Recorder) Send(endpoint string, request Request, value []byte) *Operation {
	if endpoint == "" {
		endpoint = r.chooseEndpoint()
	}
	operation := newOperation(request, value)
	r.sendAttempt(endpoint, operation, value)
	r.addOperation(operation)
	return operation
}

// sendRepeatedly makes attempts at random endpoints until isDone accepts one or ctx ends.
func (r *Recorder) sendRepeatedly(ctx context.Context, request Request, value []byte, isDone func(Reply) bool) *Operation {
	operation := newOperation(request, value)
	delay := 20 * time.Millisecond
	for !isDone(r.sendAttempt(r.chooseEndpoint(), operation, value)) && sleep(ctx, delay) {
		delay = min(2*delay, time.Second)
	}
	r.addOperation(operation)
	return operation
}

func isDefiniteReply(reply Reply) bool { return reply.Outcome.isDefinite() }

func newOperation(request Request, value []byte) *Operation {
	if request.Kind == KindPut {
		request.Hash, request.Size = SumValue(value), len(value)
	}
	return &Operation{Request: request}
}

func (r *Recorder) sendAttempt(endpoint string, operation *Operation, value []byte) Reply {
	switch isEdge := slices.Contains(r.edgeEndpoints, endpoint); {
	case isEdge && operation.Kind == KindLocate:
		endpoint = chooseElement(r.admin.Endpoints)
	case !isEdge && operation.CacheTTLSeconds != 0:
		endpoint = chooseElement(r.edgeEndpoints)
	}
	encoded, token, decode := r.encodeRequest(&operation.Request, value)
	attempt, result := r.sendEncoded(endpoint, token, &operation.Request, encoded, decode)
	if operation.Form == FormStream && result.status/100 == 2 {
		if result.err != nil {
			value = value[:min(len(value), len(result.body))]
		}
		attempt.RangeHash, attempt.ExpectedRangeHash = SumValue(result.body), SumValue(value)
	}
	operation.Attempts = append(operation.Attempts, attempt)
	return attempt.Reply
}

// replyDecoder fills a reply from the header and body of a 2xx response.
type replyDecoder func(http.Header, []byte, *Reply) error

// sendEncoded times and classifies one exchange, and does not record it.
func (r *Recorder) sendEncoded(endpoint, token string, request *Request, encoded HTTPRequest, decode replyDecoder) (Attempt, exchange) {
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	attempt := Attempt{Endpoint: endpoint, Call: r.GetTime()}
	result := sendHTTP(ctx, r.admin.HTTPClient, endpoint, token, encoded)
	attempt.Return, attempt.Timing = r.GetTime(), result.timing
	attempt.Reply = classifyExchange(request, result, func(reply *Reply) error { return decode(result.header, result.body, reply) })
	attempt.IsCacheHit = result.header.Get("X-Cache-Status") == "HIT" || result.header.Get("CF-Cache-Status") == "HIT"
	return attempt, result
}

func (r *Recorder) encodeRequest(request *Request, value []byte) (_ HTTPRequest, token string, decode replyDecoder) {
	if request.Kind == KindLocate {
		return encodeLocate(request), r.admin.Token, func(_ http.Header, body []byte, reply *Reply) error { return decodeLocate(body, reply) }
	}
	if token = cmp.Or(request.token, r.tokens[request.Tenant]); request.IsScoped {
		token = r.extensions[request.Tenant].scopedToken
	}
	return r.driver.EncodeRequest(request, value), token, func(header http.Header, body []byte, reply *Reply) error {
		return r.driver.DecodeReply(request, header, body, reply)
	}
}

func (r *Recorder) addOperation(operation *Operation) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.entries.internEntries(operation)
	r.history.Operations = append(r.history.Operations, operation)
}

// sleep returns false if ctx ends before duration has passed.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return ctx.Err() == nil
	}
}
