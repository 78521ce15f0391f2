package simulation

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
	indexstore "github.com/corvane/certkv/internal/control/index/store"
	"github.com/corvane/certkv/internal/gateway"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/readpath"
)

const (
	pastClientCount = 2
	// The first tenant's history outlasts the run, and the second's is pruned during it.
	longPeriodSeconds, shortPeriodSeconds = 24 * 3600, 8
	maxFinalBookmarkCount                 = 40
)

// keyHistories is the state of the tenants' histories, which every second seed enables until its first convergence.
type keyHistories struct {
	// settings is what the root leader would repeat to every group, or nil once it has no more to do.
	settings      *wire.SetHistoryRequest
	bookmarks     []*bookmark
	rewoundFromMs int64
}

// bookmark is a time after the newest version that a list of a key's versions has shown. Every write that is sent after
// the first read of that time has a later one. So that read is linearizable between the two, whatever the clocks do,
// and all others must repeat its answer.
type bookmark struct {
	key    []byte
	asOfMs int64
	// writer created the head at that time. It is nil for an absent key.
	writer *operation
	// wasListed shows that the history of all the tenant's ranges had begun by then.
	wasListed bool
}

func (w *world) startKeyHistories(seed uint64) {
	if seed%2 == 0 {
		return
	}
	w.keyHistories.settings = &wire.SetHistoryRequest{DirectoryVersion: 1, Settings: []*wire.HistorySetting{
		{TenantId: indexstore.GetTenantID(w.history.keys[0]), PeriodSeconds: longPeriodSeconds},
		{TenantId: indexstore.GetTenantID(w.history.keys[keysPerTenant]), PeriodSeconds: shortPeriodSeconds},
	}}
	w.client.startCoroutine(w.client.repeatHistorySettings)
	for range pastClientCount {
		w.client.startCoroutine(w.client.runPastClient)
	}
}

func (c *clientProcess) repeatHistorySettings() {
	for ; c.keyHistories.settings != nil; c.sleepFor(time.Second) {
		for _, groupID := range c.oracle.root.Map.ListIndexGroups() {
			if rootLeader, leader := c.findLeader(clustermap.RootGroupID), c.findLeader(groupID); rootLeader != nil && leader != nil {
				request := c.keyHistories.settings.CloneVT()
				request.GroupId = groupID
				setHistoryMethod.start(rootLeader.process, leader.id, request, attemptTimeout, func(*wire.SetHistoryResponse, error) {})
			}
		}
	}
}

func (c *clientProcess) runPastClient() {
	for ; c.keyHistories.settings != nil; c.sleepFor(c.drawDuration(maxThinkTime)) {
		bookmarks := c.keyHistories.bookmarks
		switch choice := c.random.IntN(100); {
		case !c.history.isLoadEnabled:
		case choice < 40 || len(bookmarks) == 0:
			c.addBookmark(c.history.keys[c.random.IntN(2*keysPerTenant)])
		case choice < 90:
			_ = c.repeatPastRead(pickElement(c.world, bookmarks)) // It may fail during faults.
		default:
			c.restoreBookmark(pickElement(c.world, bookmarks))
		}
	}
}

func (c *clientProcess) addBookmark(key []byte) {
	callTime, added := c.getElapsed(), &bookmark{key: key, asOfMs: c.Now().UnixMilli()}
	var page readpath.VersionPage
	if c.sendRequest(key, c.drawTimeout(), func(_ *gateway.Gateway, request *gateway.Operation, key []byte) (err error) {
		page, err = request.Reader.ListVersions(key, nil, 3)
		return err
	}) != nil {
		return
	}
	added.asOfMs = max(added.asOfMs, page.CompleteSinceMs)
	for index, version := range page.Versions {
		if added.asOfMs = max(added.asOfMs, version.WrittenAtMs); index > 0 && version.Version >= page.Versions[index-1].Version {
			c.reportViolation(CompletePast, "key %q has the versions %v, expected descending ones", key, page.Versions)
		}
	}
	head, err := c.readPast(added)
	if err != nil || c.hasRewoundSince(added.asOfMs) {
		return
	}
	if head != nil {
		// Group time may have been ahead of as_of, and have expired the head already.
		if added.writer = c.findWriter(head); added.writer.ttl != 0 {
			callTime = min(callTime, added.writer.callTime)
		}
	}
	c.recordRead(kindList, key, head, callTime).mayLagLog = true
	c.recordEvent("bookmark", "key", key, "as_of_ms", added.asOfMs, "writer", added.writer)
	c.keyHistories.bookmarks = append(c.keyHistories.bookmarks, added)
}

// readPast gets or lists the bookmark's key. It returns nil for an absent key.
func (c *clientProcess) readPast(b *bookmark) (*wire.Head, error) {
	var head *wire.Head
	isList := c.history.isLoadEnabled && c.drawChance(0.3)
	err := c.sendRequest(b.key, c.drawTimeout(), func(_ *gateway.Gateway, request *gateway.Operation, key []byte) (err error) {
		if isList {
			_, err = request.Reader.List(readpath.ListQuery{Limit: keysPerTenant, AsOfMs: b.asOfMs}, func(entry wire.ListEntry) {
				if bytes.Equal(entry.GetKey(), key) {
					head = convertListEntry(slices.Clone(entry))
				}
			})
			return err
		}
		result := request.Reader.GetAndWait(readpath.GetRequest{Key: key, AsOfMs: b.asOfMs})
		if head = result.Head.CloneVT(); head != nil && body.Sum(result.Value.Data) != body.Hash(head.Hash) {
			c.reportViolation(VerifiedBodies, "key %q returned another value than that of its past head %v", b.key, head)
		}
		return result.Err
	})
	switch {
	case isList && !b.wasListed && isHistoryGone(err):
		return nil, errors.New("the history of another range may have begun later")
	case err != nil && !errors.Is(err, apierror.ErrNotFound):
		return nil, err
	}
	b.wasListed = b.wasListed || isList
	return head, nil
}

func isHistoryGone(err error) bool {
	return err != nil && apierror.Classify(err).Kind == apierror.KindGone
}

// repeatPastRead returns nil for a history that may have ended.
func (c *clientProcess) repeatPastRead(b *bookmark) error {
	head, err := c.readPast(b)
	isGone := isHistoryGone(err)
	var writer *operation
	if head != nil {
		writer = c.findWriter(head)
	}
	switch hasLongPeriod := bytes.HasPrefix(b.key, c.history.keys[0][:wire.TenantIDSize]); {
	case c.hasRewoundSince(b.asOfMs):
		c.recordEvent("past read after a rewind")
	case isGone && hasLongPeriod:
		c.reportViolation(CompletePast, "key %q has lost its history at %d: %v", b.key, b.asOfMs, err)
	case isGone:
		c.recordEvent("past read beyond the period")
	case err != nil:
		return fmt.Errorf("read key %q as of %d: %w", b.key, b.asOfMs, err)
	case writer != b.writer:
		c.reportViolation(CompletePast, "key %q as of %d was %s, and is now %s", b.key, b.asOfMs, b.writer, writer)
	default:
		c.recordEvent("past read repeated")
	}
	return nil
}

// restoreBookmark copies a past value to its key, as a revert does.
func (c *clientProcess) restoreBookmark(b *bookmark) {
	if b.writer == nil || c.hasRewoundSince(b.asOfMs) {
		return
	}
	put := c.startOperation(kindPut, b.key)
	put.sourceTimeMs, put.hash, put.size, put.isIdempotent = b.asOfMs, b.writer.hash, b.writer.size, true
	c.executeWrite(put, nil)
	c.recordEvent("restore " + string(put.outcome))
}

// hasRewoundSince reports whether the time of any group has gone back from timeMs or later, which resets its histories.
func (w *world) hasRewoundSince(timeMs int64) bool {
	for _, n := range w.listNodes(wire.Role_ROLE_CONTROL) {
		for _, groupID := range w.oracle.root.Map.ListIndexGroups() {
			if n.process == nil || n.process.control.host.Replica(groupID) == nil {
				continue
			}
			database := n.process.control.host.Replica(groupID).RetainStore()
			if value, closer, err := database.DB.Get([]byte{indexstore.RewindPrefix}); !errors.Is(err, pebble.ErrNotFound) {
				requireNoError(err)
				fromMs, _ := binary.Varint(value)
				w.keyHistories.rewoundFromMs = max(w.keyHistories.rewoundFromMs, fromMs)
				requireNoError(closer.Close())
			}
			database.Release()
		}
	}
	return w.keyHistories.rewoundFromMs >= timeMs
}

// finishKeyHistories reads bookmarks with their values, and then discards the histories. The check of the placement then
// shows that their bodies are collected.
func (c *clientProcess) finishKeyHistories() error {
	if c.keyHistories.settings == nil {
		return nil
	}
	bookmarks := c.keyHistories.bookmarks
	for _, index := range c.random.Perm(len(bookmarks))[:min(len(bookmarks), maxFinalBookmarkCount)] {
		if err := c.repeatPastRead(bookmarks[index]); err != nil {
			return err
		}
	}
	c.keyHistories.settings.DirectoryVersion++
	for _, setting := range c.keyHistories.settings.Settings {
		setting.PeriodSeconds = 0
	}
	// With empty histories the cluster converges at once, which would end the repetitions before any group had the change.
	c.sleepFor(5 * time.Second)
	return nil
}
