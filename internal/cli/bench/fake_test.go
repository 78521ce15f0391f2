package bench

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/corvane/certkv/internal/cluster/body"
)

const fakeAdminToken = "admin-secret"

type fakeEntry struct {
	Key       string `json:"key,omitempty"`
	Version   string `json:"version"`
	Hash      string `json:"hash"`
	Size      int    `json:"size"`
	ExpiresAt *int64 `json:"expires_at"`
	content   []byte
}

// fakeFaults makes a fakeGateway misbehave. The hooks run under its lock.
type fakeFaults struct {
	// changeGet returns the entry to serve, or nil for 404. previous is the entry before the last write.
	changeGet  func(current, previous *fakeEntry) *fakeEntry
	changePage func(page []*fakeEntry) []*fakeEntry
	// decideWrite returns a status other than 0 to fail a write, and whether it takes effect.
	decideWrite   func(method string, isNewKey bool) (status int, isApplied bool)
	ignoresExpiry bool
	usesChunks    bool
}

// fakeGateway is a linearizable in-memory implementation of the tenant API, until faults are set.
type fakeGateway struct {
	url string

	mutex       sync.Mutex
	faults      fakeFaults
	tenants     map[string]map[string]*fakeEntry
	previous    map[string]*fakeEntry
	lastVersion int
	getCount    int
}

func startFakeGateway(t *testing.T) *fakeGateway {
	t.Helper()
	gateway := &fakeGateway{tenants: map[string]map[string]*fakeEntry{}, previous: map[string]*fakeEntry{}}
	server := httptest.NewServer(gateway)
	t.Cleanup(server.Close)
	gateway.url = server.URL
	return gateway
}

func (g *fakeGateway) setFaults(faults fakeFaults) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.faults = faults
}

// ServeHTTP delays each request before and after it takes effect, so that answers overtake each other.
func (g *fakeGateway) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	content, err := io.ReadAll(request.Body)
	if err != nil {
		return
	}
	time.Sleep(rand.N(2 * time.Millisecond))
	response := httptest.NewRecorder()
	g.mutex.Lock()
	g.routeRequest(response, request, content)
	usesChunks := g.faults.usesChunks
	g.mutex.Unlock()
	time.Sleep(rand.N(2 * time.Millisecond))
	maps.Copy(writer.Header(), response.Header())
	if !usesChunks {
		writer.Header().Set("Content-Length", strconv.Itoa(response.Body.Len()))
	}
	writer.WriteHeader(response.Code)
	if usesChunks {
		_ = http.NewResponseController(writer).Flush()
	}
	_, _ = writer.Write(response.Body.Bytes())
}

func (g *fakeGateway) routeRequest(writer http.ResponseWriter, request *http.Request, content []byte) {
	token := strings.TrimPrefix(request.Header.Get("Authorization"), "Bearer ")
	key, hasKey := strings.CutPrefix(request.URL.Path, keyPathPrefix)
	switch {
	case token == fakeAdminToken && request.URL.Path == "/metrics":
		_, _ = fmt.Fprintf(writer, "# TYPE %s counter\n%[1]s %d\n%s{gateway=\"a b\"} %d\n", cacheHitsMetric, 3*g.getCount, cacheMissesMetric, g.getCount)
	case token == fakeAdminToken:
		token = fmt.Sprint("token-", rand.Uint64())
		g.tenants[token] = map[string]*fakeEntry{}
		writer.WriteHeader(http.StatusCreated)
		_ = json.NewEncoder(writer).Encode(map[string]string{"token": token})
	case g.tenants[token] == nil:
		http.Error(writer, "unknown token", http.StatusUnauthorized)
	case !hasKey:
		g.serveList(writer, request, token)
	case request.Method == http.MethodGet:
		g.serveGet(writer, token, key)
	default:
		g.serveWrite(writer, request, token, key, content)
	}
}

func (g *fakeGateway) findEntry(token, key string) *fakeEntry {
	entry := g.tenants[token][key]
	if entry != nil && entry.ExpiresAt != nil && *entry.ExpiresAt <= time.Now().Unix() && !g.faults.ignoresExpiry {
		return nil
	}
	return entry
}

func (g *fakeGateway) serveGet(writer http.ResponseWriter, token, key string) {
	g.getCount++
	entry := g.findEntry(token, key)
	if g.faults.changeGet != nil {
		entry = g.faults.changeGet(entry, g.previous[token+key])
	}
	if entry == nil {
		http.Error(writer, "absent", http.StatusNotFound)
		return
	}
	writer.Header().Set("ETag", strconv.Quote(entry.Version))
	writer.Header().Set("X-Content-Hash", entry.Hash)
	if entry.ExpiresAt != nil {
		writer.Header().Set("X-Expires-At", fmt.Sprint(*entry.ExpiresAt))
	}
	_, _ = writer.Write(entry.content)
}

func (g *fakeGateway) serveWrite(writer http.ResponseWriter, request *http.Request, token, key string, content []byte) {
	var entry *fakeEntry
	if request.Method == http.MethodPut {
		g.lastVersion++
		entry = &fakeEntry{Key: key, Version: strconv.Itoa(g.lastVersion), Hash: body.Sum(content).String(), Size: len(content), content: content}
		if ttlSeconds, err := strconv.ParseInt(request.URL.Query().Get("ttl"), 10, 64); err == nil {
			entry.ExpiresAt = new(time.Now().Unix() + ttlSeconds)
		}
	}
	status, isApplied := 0, true
	if g.faults.decideWrite != nil {
		status, isApplied = g.faults.decideWrite(request.Method, strings.Contains(key, "."))
	}
	if isApplied {
		g.previous[token+key], g.tenants[token][key] = g.tenants[token][key], entry
	}
	switch {
	case status != 0:
		http.Error(writer, "planted failure", status)
	case entry == nil:
		writer.WriteHeader(http.StatusNoContent)
	default:
		_ = json.NewEncoder(writer).Encode(entry)
	}
}

func (g *fakeGateway) serveList(writer http.ResponseWriter, request *http.Request, token string) {
	limit, _ := strconv.Atoi(request.URL.Query().Get("limit"))
	start := request.URL.Query().Get("cursor")
	var page []*fakeEntry
	var cursor *string
	for _, key := range slices.Sorted(maps.Keys(g.tenants[token])) {
		if key <= start || g.findEntry(token, key) == nil {
			continue
		}
		if len(page) == limit {
			cursor = &page[limit-1].Key
			break
		}
		page = append(page, g.findEntry(token, key))
	}
	if g.faults.changePage != nil && len(page) > 1 {
		page = g.faults.changePage(page)
	}
	_ = json.NewEncoder(writer).Encode(map[string]any{"keys": page, "cursor": cursor})
}
