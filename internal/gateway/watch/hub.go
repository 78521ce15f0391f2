// Package watch tells waiting requests when to read again.
//
// A notification is only a hint: every answer comes from a linearizable read. A watcher starts before its request reads, and
// is notified of each later change of its keys, of their move, and whenever the hub may have missed either.
package watch

import (
	"sync"
	"time"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/platform/eventloop"
)

// WatcherBytes is the memory of a watcher together with its request.
const WatcherBytes = 4 << 10

// Index is the part of indexclient.Client that a Hub uses.
type Index interface {
	StartListChanges(request *wire.ListChangesRequest, deadline time.Time, done func(*wire.ListChangesResponse, error))
}

// Hub polls each group that has watchers once for all of them. It is safe for concurrent use.
type Hub struct {
	loop  *eventloop.Loop
	index Index
	// A tenant gets another watcher only while it has fewer than are free.
	maxWatcherCount int

	mutex        sync.Mutex
	tenants      map[uint64]*tenantWatchers
	pollers      map[uint32]*poller
	watcherCount int
}

// Keys selects one index key, or all with a prefix.
type Keys struct {
	Text     string
	IsPrefix bool
}

// GetSpan returns the selected index keys.
func (k Keys) GetSpan() *wire.Span {
	if k.IsPrefix {
		return &wire.Span{Start: []byte(k.Text), End: []byte(k.Text + "\xff")} // UTF-8 has no such byte.
	}
	return &wire.Span{Start: []byte(k.Text), End: []byte(k.Text + "\x00")}
}

func (k Keys) getTenantID() uint64 {
	tenantID, _ := wire.SplitIndexKey([]byte(k.Text))
	return tenantID
}

type watcherSet map[*Watcher]struct{}

type tenantWatchers struct {
	byKeys map[Keys]watcherSet
	// prefixCounts counts the prefixes in byKeys by their length.
	prefixCounts map[int]int
	watcherCount int
}

// NewHub returns a Hub that does nothing until it has a watcher.
func NewHub(loop *eventloop.Loop, index Index, maxWatcherCount int) *Hub {
	return &Hub{loop: loop, index: index, maxWatcherCount: maxWatcherCount, tenants: map[uint64]*tenantWatchers{}, pollers: map[uint32]*poller{}}
}

// CountWatchers returns the number of watchers that have not ended.
func (h *Hub) CountWatchers() int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.watcherCount
}

// Watcher ends with its only notification, or with Stop.
type Watcher struct {
	hub    *Hub
	keys   Keys
	notify func()
	// These need the hub's mutex.
	groups   []watchedGroup
	hasEnded bool
}

// watchedGroup has no change of its watcher's keys from start to end. Either is nil while it is unknown.
type watchedGroup struct {
	poller     *poller
	start, end *wire.ChangePosition
}

// StartWatcher watches keys in the groups that own them. notify must not block.
func (h *Hub) StartWatcher(keys Keys, groupIDs []uint32, notify func()) (*Watcher, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	tenantID := keys.getTenantID()
	tenant := h.tenants[tenantID]
	if tenant == nil {
		tenant = &tenantWatchers{byKeys: map[Keys]watcherSet{}, prefixCounts: map[int]int{}}
	}
	if freeCount := h.maxWatcherCount - h.watcherCount; tenant.watcherCount >= freeCount {
		return nil, apierror.Errorf(apierror.KindRateLimited, "too_many_waits",
			"the tenant has %d waiting requests on this gateway, which has room for %d more", tenant.watcherCount, freeCount)
	}
	w := &Watcher{hub: h, keys: keys, notify: notify}
	h.tenants[tenantID] = tenant
	tenant.addWatcher(w)
	h.watcherCount++
	for _, groupID := range groupIDs {
		polling := h.requirePoller(groupID)
		polling.watchers[w] = struct{}{}
		w.groups = append(w.groups, watchedGroup{poller: polling, start: polling.position})
	}
	return w, nil
}

func (t *tenantWatchers) addWatcher(w *Watcher) {
	if t.byKeys[w.keys] == nil {
		t.byKeys[w.keys] = watcherSet{}
		if w.keys.IsPrefix {
			t.prefixCounts[len(w.keys.Text)]++
		}
	}
	t.byKeys[w.keys][w] = struct{}{}
	t.watcherCount++
}

func (t *tenantWatchers) removeWatcher(w *Watcher) {
	t.watcherCount--
	delete(t.byKeys[w.keys], w)
	if len(t.byKeys[w.keys]) > 0 {
		return
	}
	delete(t.byKeys, w.keys)
	if length := len(w.keys.Text); w.keys.IsPrefix {
		if t.prefixCounts[length]--; t.prefixCounts[length] == 0 {
			delete(t.prefixCounts, length)
		}
	}
}

// endWatchersOf ends the watchers of a changed key, and appends them to ended. It requires the mutex.
func (h *Hub) endWatchersOf(ended []*Watcher, key []byte) []*Watcher {
	tenantID, _ := wire.SplitIndexKey(key)
	tenant := h.tenants[tenantID]
	if tenant == nil {
		return ended
	}
	endAll := func(keys Keys) {
		for w := range tenant.byKeys[keys] {
			h.endWatcher(w)
			ended = append(ended, w)
		}
	}
	text := string(key)
	endAll(Keys{Text: text})
	for length := range tenant.prefixCounts {
		if length <= len(text) {
			endAll(Keys{Text: text[:length], IsPrefix: true})
		}
	}
	return ended
}

// endWatcher requires the mutex. A poller advances its position only after it has ended the watchers of a response.
func (h *Hub) endWatcher(w *Watcher) {
	if w.hasEnded {
		return
	}
	w.hasEnded = true
	for index := range w.groups {
		group := &w.groups[index]
		group.end = group.poller.position
		delete(group.poller.watchers, w)
	}
	tenantID := w.keys.getTenantID()
	if h.tenants[tenantID].removeWatcher(w); h.tenants[tenantID].watcherCount == 0 {
		delete(h.tenants, tenantID)
	}
	h.watcherCount--
}

// Stop ends the watcher, which may be nil. A notification may already be on its way.
func (w *Watcher) Stop() {
	if w == nil {
		return
	}
	w.hub.mutex.Lock()
	defer w.hub.mutex.Unlock()
	w.hub.endWatcher(w)
}

// AdvanceCursor follows Stop. It moves cursor past the entries in which the hub saw no change of the keys, because a
// wait can outlast the leader's memory of them.
func (w *Watcher) AdvanceCursor(cursor *wire.ChangeCursor) {
	for _, group := range cursor.Groups {
		for _, watched := range w.groups {
			if position := group.Position; watched.poller.groupID == group.GroupId && watched.start != nil &&
				position.ChangeCount == 0 && watched.start.Index <= position.Index && position.Index < watched.end.Index {
				group.Position = watched.end
			}
		}
	}
}
