package httpapi

import (
	"cmp"
	"net/url"
	"strconv"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway"
	"github.com/corvane/certkv/internal/gateway/httpio"
	"github.com/corvane/certkv/internal/gateway/httpserver"
	"github.com/corvane/certkv/internal/gateway/readpath"
)

func serveChanges(exchange *httpserver.Exchange, operation *gateway.Operation, query url.Values) error {
	listQuery, queryErr := httpio.ParseListQuery(query)
	waiting, err := parseWait(exchange, operation, query)
	if err := cmp.Or(queryErr, err); err != nil {
		return err
	}
	feed, err := operation.Reader.OpenChangeFeed(listQuery.Prefix, listQuery.Cursor)
	if err != nil {
		return err
	}
	for len(listQuery.Cursor) > 0 && !waiting.isOver {
		watcher, err := operation.Reader.WatchFeed(feed, waiting.newNotifier())
		if err != nil {
			return err
		}
		if hasChanges, err := setChanges(exchange, &operation.Reader, feed, listQuery.Limit); hasChanges || err != nil {
			watcher.Stop()
			return err
		}
		if err := waiting.waitForChange(watcher, nil); err != nil {
			return err
		}
		watcher.AdvanceCursor(feed.Cursor)
	}
	_, err = setChanges(exchange, &operation.Reader, feed, listQuery.Limit)
	return err
}

// setChanges makes the next page of feed the response.
func setChanges(exchange *httpserver.Exchange, reader *readpath.Reader, feed *readpath.ChangeFeed, limit int) (hasChanges bool, _ error) {
	page := []byte(`{"changes":[`)
	hasMore, err := reader.ListChanges(feed, limit, func(change *wire.Change) {
		_, key := wire.SplitIndexKey(change.Key)
		page = httpio.AppendJSONString(append(httpio.AppendJSONSeparator(reader.GrowPage(page, limit)), `{"key":`...), key)
		page = strconv.AppendUint(append(page, `,"version":"`...), change.Version, 10)
		page = append(strconv.AppendBool(append(page, `","is_deleted":`...), change.IsDeleted), '}')
		hasChanges = true
	})
	page = strconv.AppendBool(append(page, `],"cursor":"`+feed.EncodeCursor()+`","has_more":`...), hasMore)
	exchange.SetContentType(httpio.JSONContentType)
	exchange.SetBody(append(page, '}'))
	return hasChanges, err
}
