package httpapi

import (
	"net/url"
	"strconv"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/httpio"
	"github.com/corvane/certkv/internal/gateway/httpserver"
	"github.com/corvane/certkv/internal/gateway/readpath"
	"github.com/corvane/certkv/internal/gateway/watch"
)

func (r *tenantRequest) serveChanges(exchange *httpserver.Exchange, query url.Values) error {
	listQuery, err := httpio.ParseListQuery(query)
	if err != nil {
		return err
	}
	reader, limit, hasCursor := &r.operation.Reader, listQuery.Limit, len(listQuery.Cursor) > 0
	feed, err := reader.OpenChangeFeed(listQuery.Prefix, listQuery.Cursor)
	if err != nil {
		return err
	}
	return r.serveWithWait(exchange, query, nil, func(exchange *httpserver.Exchange, previous *watch.Watcher, notify func()) (watcher *watch.Watcher, err error) {
		if previous != nil {
			previous.AdvanceCursor(feed.Cursor)
		}
		if notify != nil && hasCursor {
			if watcher, err = reader.WatchFeed(feed, notify); err != nil {
				return nil, err
			}
		}
		page, isEmpty, err := encodeChanges(reader, feed, limit)
		if watcher != nil && isEmpty && err == nil {
			return watcher, nil
		}
		watcher.Stop()
		exchange.SetContentType(httpio.JSONContentType)
		exchange.SetBody(page)
		return nil, err
	})
}

// encodeChanges returns the next page of feed.
func encodeChanges(reader *readpath.Reader, feed *readpath.ChangeFeed, limit int) (page []byte, isEmpty bool, _ error) {
	page, isEmpty = []byte(`{"changes":[`), true
	hasMore, err := reader.ListChanges(feed, limit, func(change *wire.Change) {
		_, key := wire.SplitIndexKey(change.Key)
		page = httpio.AppendJSONString(append(httpio.AppendJSONSeparator(reader.GrowPage(page, limit)), `{"key":`...), key)
		page = strconv.AppendUint(append(page, `,"version":"`...), change.Version, 10)
		page = append(strconv.AppendBool(append(page, `","is_deleted":`...), change.IsDeleted), '}')
		isEmpty = false
	})
	page = strconv.AppendBool(append(page, `],"cursor":"`+feed.EncodeCursor()+`","has_more":`...), hasMore)
	return append(page, '}'), isEmpty, err
}
