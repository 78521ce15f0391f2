package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/client/admin"
	"github.com/corvane/certkv/internal/cluster/body"
)

// scriptedGateway answers requests with its handlers in turn, and repeats the last.
type scriptedGateway struct {
	*httptest.Server
	mutex           sync.Mutex
	idempotencyKeys []string
}

func startGateway(t *testing.T, handlers ...http.HandlerFunc) *scriptedGateway {
	gateway := &scriptedGateway{}
	gateway.Server = httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		gateway.mutex.Lock()
		handler := handlers[min(len(gateway.idempotencyKeys), len(handlers)-1)]
		gateway.idempotencyKeys = append(gateway.idempotencyKeys, request.Header.Get("Idempotency-Key"))
		gateway.mutex.Unlock()
		_, _ = io.Copy(io.Discard, request.Body)
		writer.Header().Set("X-Certkv", "1")
		handler(writer, request)
	}))
	t.Cleanup(gateway.Close)
	return gateway
}

func (g *scriptedGateway) getIdempotencyKeys() []string {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.idempotencyKeys
}

func newClient(t *testing.T, config client.Config, gateways ...*scriptedGateway) *client.Client {
	config.Token = "token"
	for _, gateway := range gateways {
		config.Endpoints = append(config.Endpoints, gateway.URL)
	}
	tenant, err := client.New(config)
	require.NoError(t, err)
	t.Cleanup(tenant.Close)
	return tenant
}

func respondWithError(statusCode int) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("X-Certkv-Error", "scripted")
		writer.WriteHeader(statusCode)
		fmt.Fprint(writer, `{"error": {"code": "scripted", "message": "scripted error"}}`)
	}
}

// respondAsProxy has a request id and a JSON error, as some proxies do.
func respondAsProxy(statusCode int) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Del("X-Certkv")
		writer.Header().Set("X-Request-Id", "1")
		http.Error(writer, `{"error": {"code": "no_route", "message": "from a proxy"}}`, statusCode)
	}
}

func respondWithValue(sent, hashed string) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("ETag", `"7"`)
		writer.Header().Set("X-Content-Hash", body.Sum([]byte(hashed)).String())
		writer.Header().Set("X-Content-Size", fmt.Sprint(len(hashed)))
		fmt.Fprint(writer, sent)
	}
}

func acknowledge(writer http.ResponseWriter, _ *http.Request) {
	fmt.Fprint(writer, `{"version": "7", "hash": "00", "size": 1, "expires_at": null}`)
}

func dropConnection(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }

func stall(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }

func TestPutRepeatsOneIdempotencyKey(t *testing.T) {
	gateway := startGateway(t, respondWithError(429), respondWithError(503), respondWithError(504), dropConnection, acknowledge)
	tenant := newClient(t, client.Config{}, gateway)
	for range 2 {
		entry, err := tenant.Put(t.Context(), "key", []byte("v"), nil)
		require.NoError(t, err)
		require.Equal(t, uint64(7), entry.Version)
	}
	keys := gateway.getIdempotencyKeys()
	require.Equal(t, []string{keys[0], keys[0], keys[0], keys[0], keys[0]}, keys[:5])
	require.NotEmpty(t, keys[0])
	require.NotEqual(t, keys[0], keys[5])
}

func TestWriteErrorSaysWhetherItMayHaveApplied(t *testing.T) {
	sentinels := []error{client.ErrOutcomeUnknown, client.ErrUnavailable, client.ErrRateLimited, client.ErrUnauthorized, client.ErrPreconditionFailed, client.ErrInvalid}
	for name, test := range map[string]struct {
		handlers []http.HandlerFunc
		expected error
	}{
		"503":                 {[]http.HandlerFunc{respondWithError(503)}, client.ErrUnavailable},
		"429":                 {[]http.HandlerFunc{respondWithError(429)}, client.ErrRateLimited},
		"400":                 {[]http.HandlerFunc{respondWithError(400)}, client.ErrInvalid},
		"504 then 503":        {[]http.HandlerFunc{respondWithError(504), respondWithError(503)}, client.ErrOutcomeUnknown},
		"504 then 401":        {[]http.HandlerFunc{respondWithError(504), respondWithError(401)}, client.ErrOutcomeUnknown},
		"no response and 429": {[]http.HandlerFunc{dropConnection, respondWithError(429)}, client.ErrOutcomeUnknown},
		"503 of a proxy":      {[]http.HandlerFunc{respondAsProxy(503)}, client.ErrOutcomeUnknown},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, err := newClient(t, client.Config{RetryTimeout: 300 * time.Millisecond}, startGateway(t, test.handlers...)).Put(t.Context(), "key", nil, nil)
			for _, sentinel := range sentinels {
				require.Equal(t, errors.Is(sentinel, test.expected), errors.Is(err, sentinel), "error %q, sentinel %q", err, sentinel)
			}
		})
	}
}

func TestRecordedPreconditionFailureIsDefinite(t *testing.T) {
	err := newClient(t, client.Config{}, startGateway(t, respondWithError(504), respondWithError(412))).Delete(t.Context(), "key", &client.DeleteOptions{IfVersion: new(uint64(1))})
	require.ErrorIs(t, err, client.ErrPreconditionFailed)
	require.NotErrorIs(t, err, client.ErrOutcomeUnknown)
}

func TestHeadReportsSizeWithoutContentLength(t *testing.T) {
	entry, err := newClient(t, client.Config{}, startGateway(t, respondWithValue("", "value"))).Head(t.Context(), "key")
	require.NoError(t, err)
	require.EqualValues(t, len("value"), entry.Size)
}

// net/http itself repeats a request without a body when a reused connection breaks.
func TestHiddenRepetitionMakesOutcomeUnknown(t *testing.T) {
	tenant := newClient(t, client.Config{RetryTimeout: -1}, startGateway(t, acknowledge, dropConnection, respondWithError(503)))
	require.NoError(t, tenant.Delete(t.Context(), "key", nil))
	require.ErrorIs(t, tenant.Delete(t.Context(), "key", nil), client.ErrOutcomeUnknown)
}

func TestCanceledWriteHasUnknownOutcome(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	gateway := startGateway(t, func(writer http.ResponseWriter, request *http.Request) {
		cancel()
		stall(writer, request)
	})
	_, err := newClient(t, client.Config{}, gateway).Put(ctx, "key", []byte("v"), nil)
	require.ErrorIs(t, err, client.ErrOutcomeUnknown)
	require.ErrorIs(t, err, context.Canceled)
}

func TestCanceledReadDoesNotBlameTheGateway(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	gateway := startGateway(t, func(writer http.ResponseWriter, request *http.Request) {
		cancel()
		stall(writer, request)
	})
	_, err := newClient(t, client.Config{}, gateway).Get(ctx, "key", nil)
	require.ErrorIs(t, err, context.Canceled)
	require.NotErrorIs(t, err, client.ErrUnavailable)
}

func TestRefusedConnectionDidNotApply(t *testing.T) {
	gateway := startGateway(t, acknowledge)
	gateway.Close()
	_, err := newClient(t, client.Config{RetryTimeout: -1}, gateway).Put(t.Context(), "key", nil, nil)
	require.ErrorIs(t, err, client.ErrUnavailable)
}

func TestGetFailsOverAndAvoidsFaultyGateways(t *testing.T) {
	stalled, corrupt := startGateway(t, stall), startGateway(t, respondWithValue("wrong", "right"))
	tenant := newClient(t, client.Config{StallTimeout: time.Second}, stalled, corrupt, startGateway(t, respondWithValue("right", "right")))
	for range 30 {
		item, err := tenant.Get(t.Context(), "key", nil)
		require.NoError(t, err)
		require.Equal(t, "right", string(item.Value))
	}
	require.Less(t, len(stalled.getIdempotencyKeys())+len(corrupt.getIdempotencyKeys()), 10)
}

func TestGetNeverReturnsCorruptValue(t *testing.T) {
	item, err := newClient(t, client.Config{RetryTimeout: -1}, startGateway(t, respondWithValue("wrong", "right"))).Get(t.Context(), "key", nil)
	require.ErrorIs(t, err, client.ErrCorruptValue)
	require.Nil(t, item)
}

func TestNotFoundFromProxyIsNotAbsence(t *testing.T) {
	_, err := newClient(t, client.Config{}, startGateway(t, respondAsProxy(404))).Get(t.Context(), "key", nil)
	require.Error(t, err)
	require.NotErrorIs(t, err, client.ErrNotFound)
}

func TestRetryAfterIsHonored(t *testing.T) {
	gateway := startGateway(t, func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Retry-After", "40")
		respondWithError(429)(writer, request)
	})
	_, err := newClient(t, client.Config{}, gateway).Get(t.Context(), "key", nil)
	response, _ := errors.AsType[*client.Error](err)
	require.Equal(t, 40*time.Second, response.RetryAfter)
	require.Len(t, gateway.getIdempotencyKeys(), 1)
}

func TestConnectionIsReusedAfterErrors(t *testing.T) {
	var connectionCount atomic.Int32
	server := httptest.NewUnstartedServer(respondWithError(404))
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			connectionCount.Add(1)
		}
	}
	server.Start()
	defer server.Close()
	tenant := newClient(t, client.Config{Endpoints: []string{server.URL}})
	for range 50 {
		_, err := tenant.Get(t.Context(), "key", nil)
		require.ErrorIs(t, err, client.ErrNotFound)
	}
	require.Less(t, connectionCount.Load(), int32(5))
}

func TestAdminDoesNotRepeatCreationAfterUnknownOutcome(t *testing.T) {
	gateway := startGateway(t, respondWithError(503), respondWithError(504), acknowledge)
	operator, err := admin.New(client.Config{Endpoints: []string{gateway.URL}, Token: "token"})
	require.NoError(t, err)
	defer operator.Close()
	_, err = operator.DoublePlacementGroups(t.Context())
	require.ErrorIs(t, err, client.ErrOutcomeUnknown)
	require.Len(t, gateway.getIdempotencyKeys(), 2)
}

func TestInvalidInputIsNotSent(t *testing.T) {
	gateway := startGateway(t, acknowledge)
	tenant := newClient(t, client.Config{}, gateway)
	for _, key := range []string{"", "\xff", strings.Repeat("k", client.MaxKeyBytes+1)} {
		require.ErrorIs(t, tenant.Delete(t.Context(), key, nil), client.ErrInvalid)
	}
	require.ErrorIs(t, tenant.Delete(t.Context(), "key", &client.DeleteOptions{IdempotencyKey: " \t"}), client.ErrInvalid)
	for _, options := range []client.PutOptions{{TTL: -1}, {TTL: 1, ExpiresAt: 1}, {Metadata: []byte("{")}, {ContentType: "a\r\nb: c"}} {
		_, err := tenant.Put(t.Context(), "key", nil, &options)
		require.ErrorIs(t, err, client.ErrInvalid)
	}
	require.Empty(t, gateway.getIdempotencyKeys())
	for _, config := range []client.Config{{Token: "t"}, {Token: "t", Endpoints: []string{"127.0.0.1:7400"}}, {Token: "a\nb", Endpoints: []string{gateway.URL}}} {
		_, err := client.New(config)
		require.Error(t, err)
	}
}

func TestEncodeMetadataShortensEscapes(t *testing.T) {
	encoded, err := client.EncodeMetadata(json.RawMessage(`[ "` + strings.Repeat(`\u00e9\ud83d\ude00`, 100) + `", "\\u00e9 \u0022 \ud800" ]`))
	require.NoError(t, err)
	require.Equal(t, `["`+strings.Repeat("é😀", 100)+`","\\u00e9 \u0022 \ud800"]`, encoded)
}

func TestListKeepsUnusualMetadata(t *testing.T) {
	const metadata = `{"a":"\ud800","a":1e999}`
	gateway := startGateway(t, func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(writer, `{"keys":[{"key":"a","version":"7","metadata":`+metadata+`},{"key":"b","expires_at":null,"metadata":null}],"cursor":null}`)
	})
	page, err := newClient(t, client.Config{RetryTimeout: -1}, gateway).ListPage(t.Context(), client.ListOptions{})
	require.NoError(t, err)
	require.Equal(t, &client.Page{Entries: []client.Entry{{Key: "a", Version: 7, Metadata: []byte(metadata)}, {Key: "b"}}}, page)
}

func TestResultOfAProxyIsNotDefinite(t *testing.T) {
	ctx, getError := t.Context(), func(_ any, err error) error { return err }
	for _, status := range []int{200, 201, 204, 304, 412} {
		proxy := startGateway(t, respondAsProxy(status))
		tenant := newClient(t, client.Config{RetryTimeout: -1}, proxy)
		operator, err := admin.New(client.Config{Endpoints: []string{proxy.URL}, Token: "token", RetryTimeout: -1})
		require.NoError(t, err)
		t.Cleanup(operator.Close)
		for name, err := range map[string]error{
			"put":         getError(tenant.Put(ctx, "key", nil, nil)),
			"delete":      tenant.Delete(ctx, "key", nil),
			"copy":        getError(tenant.Copy(ctx, "source", "key", nil)),
			"renew":       getError(tenant.RenewExpiry(ctx, "key", client.RenewOptions{TTL: time.Hour})),
			"drain":       operator.SetDraining(ctx, "node", true),
			"remove node": operator.RemoveNode(ctx, "node", false),
		} {
			require.ErrorIs(t, err, client.ErrOutcomeUnknown, "%s, status=%d", name, status)
		}
		for name, err := range map[string]error{
			"get":           getError(tenant.Get(ctx, "key", &client.GetOptions{IfNotVersion: 1})),
			"list":          getError(tenant.ListPage(ctx, client.ListOptions{})),
			"delete prefix": getError(tenant.DeletePrefix(ctx, "key")),
			"usage":         getError(tenant.GetUsage(ctx)),
			"missing":       getError(operator.ListMissing(ctx)),
		} {
			require.ErrorIs(t, err, client.ErrUnavailable, "%s, status=%d", name, status)
		}
		gateway := startGateway(t, respondAsProxy(status), acknowledge)
		require.NoError(t, newClient(t, client.Config{}, gateway).Delete(ctx, "key", nil))
		require.Len(t, gateway.getIdempotencyKeys(), 2)
	}
}

// A gateway of 33871786 ignores the parameter.
func TestUsageWithoutRequestCountsIsAnError(t *testing.T) {
	gateway := startGateway(t, func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, `{"key_count": 1}`) })
	_, err := newClient(t, client.Config{}, gateway).GetUsageWithRequests(t.Context())
	require.ErrorContains(t, err, "upgrade")
}
