package readpath

import (
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/watch"
)

// WatchFeed precedes a ListChanges whose cursor has positions.
func (r *Reader) WatchFeed(feed *ChangeFeed, notify func()) (*watch.Watcher, error) {
	return r.service.hub.StartWatcher(feed.Keys, feed.ListGroups(), notify)
}

// GetAndWatch is GetAndWait that also returns a watcher of the later changes of the key, unless result.Err has its error.
func (r *Reader) GetAndWatch(get GetRequest, notify func()) (result GetResult, _ *watch.Watcher) {
	s := r.service
	if err := r.checkFeatureLevel3("changes and waits"); err != nil {
		return GetResult{Err: err}, nil
	}
	indexKey := wire.AppendIndexKey(nil, r.request.Tenant.ID, get.Key)
	groupID := s.Maps.Get().FindIndexGroup(indexKey)
	watcher, err := s.hub.StartWatcher(watch.Keys{Text: string(indexKey)}, []uint32{groupID}, notify)
	if err != nil {
		return GetResult{Err: err}, nil
	}
	if result = r.GetAndWait(get); s.Maps.Get().FindIndexGroup(indexKey) != groupID {
		notify() // The key may have left the group before the watcher started.
	}
	return result, watcher
}
