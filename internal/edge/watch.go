package edge

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"golang.org/x/time/rate"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/internal/platform/pace"
	"github.com/corvane/certkv/internal/transport"
)

const (
	maxWatchCount = 4096
	// Each request for changes is billed, so it takes the credit of one hit. A watch starts with two: for its cursor
	// and its first wait.
	minWatchCredit = 2
	maxWatchCredit = 8
	// A watch makes pollsPerSecond requests, with bursts of pollBurst.
	pollsPerSecond = 1
	pollBurst      = 4
	// A watch that fails, or falls behind by more than maxChangeCount changes, pauses for watchPause.
	maxChangeCount = 100
	watchPause     = time.Minute
)

// watch invalidates a session's cached keys soon after they change. No guarantee depends on it, so it stops whenever it
// would cost more than the hits save. It is safe for concurrent use.
type watch struct {
	mutex  sync.Mutex
	credit int
	// prefix is common to all keys that have had a hit, if hasPrefix. cursor belongs to it, or is empty.
	prefix, cursor       string
	hasPrefix, isRunning bool
	cancelPoll           context.CancelFunc // may be nil
	limiter              *rate.Limiter      // nil until the first start
}

// recordHit starts the session's watch, or widens it to key.
func (s *Server) recordHit(session *session, key string) {
	if session.isScoped { // Such tokens are many and brief, and would take the slots of all others.
		return
	}
	w := &session.watch
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.credit = min(w.credit+1, maxWatchCredit)
	if !w.hasPrefix {
		w.prefix, w.hasPrefix = key, true
	} else if !strings.HasPrefix(key, w.prefix) {
		w.prefix, w.cursor = findCommonPrefix(w.prefix, key), ""
		if w.cancelPoll != nil {
			w.cancelPoll()
		}
	}
	if w.isRunning || w.credit < minWatchCredit || !s.watchSlots.TryAcquire(1) {
		return
	}
	w.isRunning = true
	if w.limiter == nil {
		w.limiter = rate.NewLimiter(pollsPerSecond, pollBurst)
	}
	go func() {
		defer s.watchSlots.Release(1)
		for s.pollChanges(session) {
		}
	}()
}

func findCommonPrefix(prefix, key string) string {
	for !strings.HasPrefix(key, prefix) {
		_, size := utf8.DecodeLastRuneInString(prefix)
		prefix = prefix[:len(prefix)-size]
	}
	return prefix
}

// pollChanges reports false once it has stopped the watch. The cursor stays, for the next start.
func (s *Server) pollChanges(session *session) bool {
	w := &session.watch
	ctx, cancel := context.WithCancel(s.stopping)
	defer cancel()
	isAllowed := w.limiter.Wait(ctx) == nil
	w.mutex.Lock()
	w.isRunning = isAllowed && w.credit > 0
	if !w.isRunning {
		w.mutex.Unlock()
		return false
	}
	prefix, cursor := w.prefix, w.cursor
	w.credit, w.cancelPoll = w.credit-1, cancel
	w.mutex.Unlock()

	page, err := fetchChanges(ctx, session, prefix, cursor)
	s.metrics.changes.Add(float64(len(page.Changes)))
	for _, change := range page.Changes {
		if change.IsDeleted {
			change.Version = 0
		}
		s.cache.RecordVersion(session.getCacheKey(change.Key), change.Version)
	}
	if err == nil && cursor == "" { // The cached heads precede the cursor.
		s.cache.InvalidateTenant(session.tenantID.Load())
	}
	isLost := err != nil || page.HasMore
	w.mutex.Lock()
	w.cursor = page.Cursor
	if isLost || w.prefix != prefix {
		w.cursor = ""
	}
	w.mutex.Unlock()
	if isLost && ctx.Err() == nil && !errors.Is(err, client.ErrCursorExpired) {
		s.logger.Debug("pausing the early invalidation of a tenant", "tenant_id", strconv.FormatUint(session.tenantID.Load(), 16), "error", err)
		pace.Sleep(s.stopping, watchPause)
	}
	return true
}

// fetchChanges takes an empty cursor to get the first one.
func fetchChanges(ctx context.Context, session *session, prefix, cursor string) (page client.ChangePage, _ error) {
	request := &transport.Request{Method: http.MethodGet, Target: changesPath + "?prefix=" + url.QueryEscape(prefix), IsIdempotent: true}
	if cursor != "" {
		request.Wait = client.MaxWait
		request.Target += fmt.Sprintf("&cursor=%s&limit=%d&wait=%.0f", url.QueryEscape(cursor), maxChangeCount, client.MaxWait.Seconds())
	}
	response, err := session.send(ctx, request)
	if err != nil {
		return page, err
	}
	err = json.Unmarshal(response.Body, &page)
	return page, err
}
