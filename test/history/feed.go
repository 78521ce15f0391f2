package history

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"time"
)

// Change is one entry of a page of /v1/changes. A delete has the removed version.
type Change struct {
	Key       string `json:"key"`
	Version   uint64 `json:"version,string"`
	IsDeleted bool   `json:"is_deleted"`
}

// FeedPage is one reply of /v1/changes.
type FeedPage struct {
	Attempt
	Changes []Change `json:",omitzero"`
	HasMore bool     `json:",omitzero"`
}

// Feed has the pages of one cursor, from the page that created it until it expired or the load ended. Each request had the
// cursor of the page before it. Refused and unanswered requests are left out, and only the last page can be malformed.
type Feed struct {
	Tenant, Prefix string
	Pages          []FeedPage
}

// FollowChanges records the changes of prefix until ctx ends, each page from a random one of endpoints, which serve the
// native API. It takes a new cursor when one expires.
func (r *Recorder) FollowChanges(ctx context.Context, tenant, prefix string, endpoints []string) (changeCount int) {
	for ctx.Err() == nil {
		feed := &Feed{Tenant: tenant, Prefix: prefix}
		r.followCursor(ctx, feed, endpoints)
		for _, page := range feed.Pages {
			changeCount += len(page.Changes)
		}
		r.mutex.Lock()
		r.history.Feeds = append(r.history.Feeds, feed)
		r.mutex.Unlock()
	}
	return changeCount
}

func (r *Recorder) followCursor(ctx context.Context, feed *Feed, endpoints []string) {
	query := url.Values{"prefix": {feed.Prefix}}
	// The pause lets changes accumulate, so that the small limits end pages inside a log entry.
	for sleep(ctx, rand.N(100*time.Millisecond)) {
		page := r.fetchFeedPage(endpoints[rand.IntN(len(endpoints))], feed.Tenant, query)
		switch {
		case page.Status == http.StatusGone && query.Has("cursor"):
			return
		case page.IsMalformed:
			feed.Pages = append(feed.Pages, page)
			return
		case page.Outcome == OutcomeOK:
			feed.Pages = append(feed.Pages, page)
			query.Set("cursor", page.Cursor)
			query.Set("wait", fmt.Sprint(rand.IntN(3)))
			query.Set("limit", fmt.Sprint([]int{1, 3, maxPageSize, maxPageSize}[rand.IntN(4)]))
		}
	}
}

func (r *Recorder) fetchFeedPage(endpoint, tenant string, query url.Values) FeedPage {
	var content struct {
		Changes []Change `json:"changes"`
		Cursor  string   `json:"cursor"`
		HasMore bool     `json:"has_more"`
	}
	encoded := HTTPRequest{Method: http.MethodGet, Target: "/v1/changes?" + query.Encode()}
	attempt, _ := r.sendEncoded(endpoint, r.tokens[tenant], &Request{Kind: KindList}, encoded, func(_ http.Header, body []byte, reply *Reply) error {
		err := json.Unmarshal(body, &content)
		reply.Cursor = content.Cursor
		return err
	})
	return FeedPage{attempt, content.Changes, content.HasMore}
}
