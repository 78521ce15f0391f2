package edge

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// changeFeed holds each request for changes until the test answers it.
type changeFeed struct {
	*fixture
	queries chan url.Values
	pages   chan string
}

func startChangeFeed(t *testing.T) *changeFeed {
	feed := &changeFeed{startFixture(t), make(chan url.Values, 100), make(chan string)}
	feed.serveChanges = func(request *http.Request, response *httptest.ResponseRecorder) {
		feed.queries <- request.URL.Query()
		select {
		case page := <-feed.pages:
			if page == "" {
				refuseRequest(response, http.StatusGone, "cursor_expired", "too old")
			}
			response.Body.WriteString(page)
		case <-request.Context().Done():
		}
	}
	return feed
}

func (f *changeFeed) requirePoll(expectedPrefix, expectedCursor string) {
	f.t.Helper()
	select {
	case query := <-f.queries:
		require.Equal(f.t, []string{expectedPrefix, expectedCursor}, []string{query.Get("prefix"), query.Get("cursor")})
	case <-time.After(testTimeout):
		f.t.Fatal("no request for changes has arrived")
	}
}

func (f *changeFeed) hitKey(count int) {
	f.t.Helper()
	for range count {
		f.requireCached("", "old", sourceCache)
	}
}

func TestChangeInvalidatesAKeyEarly(t *testing.T) {
	t.Parallel()
	f := startChangeFeed(t)
	f.setValue("1", "key", "old")
	f.requireCached("", "old", sourceGateway)
	f.hitKey(maxWatchCredit)
	f.requirePoll("key", "")
	f.pages <- `{"cursor": "1"}`
	f.requirePoll("key", "1")
	f.requireCached("", "old", sourceRevalidated) // A change before the first cursor would be missed.
	f.pages <- `{"changes": [{"key": "key", "version": "1"}, {"key": "key2", "version": "9"}], "cursor": "2"}`
	f.requirePoll("key", "2")
	f.hitKey(1)
	f.pages <- `{"changes": [{"key": "key", "version": "1", "is_deleted": true}], "cursor": "3"}`
	f.requirePoll("key", "3")
	f.requireCached("", "old", sourceRevalidated)
	f.pages <- ""
	f.requirePoll("key", "")
}

func TestWatchCoversTheCommonPrefixOfTheHits(t *testing.T) {
	t.Parallel()
	f := startChangeFeed(t)
	for index, key := range []string{"flags/é", "flags/è"} {
		for range 1 + minWatchCredit {
			f.sendRequest("", "GET", f.nativeURL+"/v1/keys/"+key+"?cache_ttl=60", "")
		}
		f.requirePoll([]string{key, "flags/"}[index], "")
	}
}

func TestWatchMakesNoMoreRequestsThanTheHitsSave(t *testing.T) {
	t.Parallel()
	f := startChangeFeed(t)
	f.setValue("1", "key", "old")
	f.requireCached("", "old", sourceGateway)
	f.hitKey(minWatchCredit)
	for index, cursor := range []string{"", "1"} {
		f.requirePoll("key", cursor)
		f.pages <- fmt.Sprintf(`{"cursor": "%d"}`, index+1)
	}
	waitUntil(t, func() bool { return f.server.watchSlots.TryAcquire(maxWatchCount) })
	f.server.watchSlots.Release(maxWatchCount)
	require.Empty(t, f.queries)
	f.requireCached("", "old", sourceRevalidated)
	f.hitKey(minWatchCredit)
	f.requirePoll("key", "2")
}
