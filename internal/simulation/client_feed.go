package simulation

import (
	"bytes"
	"time"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/readpath"
)

const (
	feedClientCount = 2
	// A wait makes its gateway poll every 8 ms for seconds, which would dominate the run's cost if it were frequent.
	feedWaitRate = 0.02
	maxFeedWait  = 2 * time.Second
)

// feed is a client that mirrors the keys of a prefix as the API's manual says: it takes a cursor, reads the keys, and
// applies their changes.
type feed struct {
	prefix []byte // of index keys
	cursor string
	// startTime precedes the position of the first cursor.
	startTime time.Duration
	// initialVersions has the result of each key's get after the first cursor, which is 0 for an absent key.
	initialVersions map[string]uint64
	pages           []*feedPage
}

type feedPage struct {
	callTime, returnTime time.Duration
	changes              []*wire.Change
	cursor               string
	hasMore              bool
}

func (c *clientProcess) runFeedClient() {
	for {
		if c.sleepFor(c.drawDuration(maxThinkTime)); c.history.isLoadEnabled {
			key := c.pickKey()
			c.followFeed(pickElement(c.world, [][]byte{key[:wire.TenantIDSize], key[:wire.TenantIDSize], key}))
		}
	}
}

// followFeed returns once the cursor has expired or the load has ended.
func (c *clientProcess) followFeed(prefix []byte) {
	f := &feed{prefix: prefix, startTime: c.getElapsed(), initialVersions: map[string]uint64{}}
	first, err := c.fetchFeedPage(f)
	if err != nil {
		return
	}
	f.cursor, c.history.feeds = first.cursor, append(c.history.feeds, f)
	for _, key := range c.history.keys {
		if bytes.HasPrefix(key, prefix) && c.history.isLoadEnabled {
			if head, err := c.executeGet(key, false); err == nil {
				f.initialVersions[string(key)] = head.GetVersion()
			}
		}
	}
	for c.history.isLoadEnabled {
		c.sleepFor(c.drawDuration(2 * maxThinkTime))
		switch page, err := c.fetchFeedPage(f); {
		case err == nil:
			c.recordEvent("feed page", "prefix", prefix, "changes", page.changes, "has_more", page.hasMore)
			f.cursor, f.pages = page.cursor, append(f.pages, page)
		case apierror.Classify(err).Kind == apierror.KindGone:
			c.recordEvent("feed cursor expired", "prefix", prefix)
			return
		case apierror.Classify(err).Kind == apierror.KindInvalid:
			c.reportViolation(CompleteChanges, "cursor %s was refused as invalid: %v", f.cursor, err)
		}
	}
}

func (c *clientProcess) fetchFeedPage(f *feed) (*feedPage, error) {
	page, cursor, limit := &feedPage{callTime: c.getElapsed()}, f.cursor, pickElement(c.world, []int{1, 3, 100, 100})
	var wait time.Duration
	if cursor != "" && c.drawChance(feedWaitRate) {
		wait = c.drawDuration(maxFeedWait)
	}
	err := c.sendRequest(f.prefix, c.drawTimeout()+wait, func(_ *gateway.Gateway, request *gateway.Operation, prefix []byte) error {
		opened, err := request.Reader.OpenChangeFeed(prefix, []byte(cursor))
		if err == nil && wait > 0 {
			err = page.waitForChange(request, opened, limit, wait)
		}
		if err == nil && len(page.changes) == 0 {
			err = page.readChanges(request, opened, limit)
		}
		return err
	})
	page.returnTime = c.getElapsed()
	return page, err
}

func (p *feedPage) readChanges(request *gateway.Operation, opened *readpath.ChangeFeed, limit int) (err error) {
	p.hasMore, err = request.Reader.ListChanges(opened, limit, func(change *wire.Change) { p.changes = append(p.changes, change.CloneVT()) })
	p.cursor = opened.EncodeCursor()
	return err
}

// waitForChange polls for its notification, because a hub notifies in the order of a Go map.
func (p *feedPage) waitForChange(request *gateway.Operation, opened *readpath.ChangeFeed, limit int, wait time.Duration) error {
	isNotified := false
	watcher, err := request.Reader.WatchFeed(opened, func() { isNotified = true })
	if err != nil {
		return err
	}
	if err := p.readChanges(request, opened, limit); err != nil || len(p.changes) > 0 {
		watcher.Stop()
		return err
	}
	for end := time.Now().Add(wait); !isNotified && time.Now().Before(end); {
		request.Task.Sleep(20 * time.Millisecond)
	}
	watcher.Stop()
	watcher.AdvanceCursor(opened.Cursor)
	return nil
}
