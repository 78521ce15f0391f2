package history

import (
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"
	"time"
)

// receivedChange is a change with the time at which its page arrived.
type receivedChange struct {
	Change
	receivedAt time.Duration
}

func (c receivedChange) String() string {
	return fmt.Sprintf("[%.3fs version=%d deleted=%t]", c.receivedAt.Seconds(), c.Version, c.IsDeleted)
}

func (c Change) follows(previous Change) bool {
	return c.Version > previous.Version || c.Version == previous.Version && c.IsDeleted && !previous.IsDeleted
}

// feedCheck compares one feed with the writes of its keys.
type feedCheck struct {
	*analysis
	verdict *Verdict
	// start is the page that created the cursor, whose position lies between its call and its return.
	start FeedPage
	// completePages left no change unread, so they reflect every write that ended before their call.
	completePages []FeedPage
	changes       map[string][]receivedChange
}

// listFeedKeys returns the registers, the renewed keys, the counters, and the mirrors of atomic writes.
func (a *analysis) listFeedKeys() []*keyHistory {
	keys, otherKeys := slices.Clone(a.sortedKeys), maps.Clone(a.renewedKeys)
	for _, operation := range a.history.Operations {
		if name := (tenantKey{operation.Tenant, operation.Key}); operation.Kind == KindIncrement {
			otherKeys[name] = append(otherKeys[name], operation)
		}
	}
	for name, operations := range otherKeys {
		key := &keyHistory{tenantKey: name, puts: map[Hash]*step{}}
		for _, operation := range operations {
			key.addStep(operation)
		}
		key.indexSteps()
		keys = append(keys, key)
	}
	for _, key := range a.sortedKeys {
		if slices.ContainsFunc(key.steps, func(s *step) bool { return s.operation.IsAtomic }) {
			for index := range mirrorCount {
				mirror := *key
				mirror.key = formatMirror(key.key, 1+index)
				keys = append(keys, &mirror)
			}
		}
	}
	return keys
}

func (a *analysis) checkFeeds(verdict *Verdict) {
	keys := a.listFeedKeys()
	for _, feed := range a.history.Feeds {
		if len(feed.Pages) == 0 {
			continue
		}
		check := &feedCheck{analysis: a, verdict: verdict, start: feed.Pages[0], changes: map[string][]receivedChange{}}
		check.addPages(feed)
		for _, key := range keys {
			if key.tenant == feed.Tenant && strings.HasPrefix(key.key, feed.Prefix) {
				check.checkCauses(key)
				check.checkCompleteness(key)
				delete(check.changes, key.key)
			}
		}
		for key, changes := range check.changes {
			verdict.expect(false, "the feed of %s/%s has key %q, which is outside it or was never written: %v", feed.Tenant, feed.Prefix, key, changes)
		}
	}
}

// addPages also checks the order of each key's changes.
func (c *feedCheck) addPages(feed *Feed) {
	for _, page := range feed.Pages {
		if page.IsMalformed {
			c.verdict.expect(false, "the feed of %s/%s got status %d from %s: %s", feed.Tenant, feed.Prefix, page.Status, page.Endpoint, page.Error)
			return
		}
		if !page.HasMore {
			c.completePages = append(c.completePages, page)
		}
		for _, change := range page.Changes {
			received, earlier := receivedChange{change, page.Return}, c.changes[change.Key]
			if len(earlier) > 0 {
				previous := earlier[len(earlier)-1]
				c.verdict.expect(change.follows(previous.Change), "the feed of %s/%s has %s after %s", feed.Tenant, change.Key, received, previous)
			}
			c.changes[change.Key] = append(earlier, received)
		}
	}
}

func (s *step) createsVersion() bool { return s.mayHaveEffect() && s.operation.Kind != KindDelete }

// hasCreator reports whether a put or renewal that satisfies accept may have created the version of change.
func (k *keyHistory) hasCreator(change receivedChange, accept func(*step) bool) bool {
	return slices.ContainsFunc(k.steps, func(s *step) bool {
		return s.createsVersion() && (s.version == 0 || s.version == change.Version) && s.call <= change.receivedAt && accept(s)
	})
}

func (c *feedCheck) mayExpireBy(write *step, deadline time.Duration) bool {
	return write.getTTL() != 0 && write.call+write.getTTL()-c.options.getEarlyExpiryTolerance() <= deadline
}

// checkCauses expects a write or an expiry after the cursor for each change.
func (c *feedCheck) checkCauses(key *keyHistory) {
	for _, change := range c.changes[key.key] {
		mayBeDeleted := change.IsDeleted && slices.ContainsFunc(key.removals, func(s *step) bool {
			return s.operation.Kind == KindDelete && s.call <= change.receivedAt && s.end >= c.start.Call
		})
		hasCause := key.hasCreator(change, func(creator *step) bool {
			if change.IsDeleted {
				return mayBeDeleted || c.mayExpireBy(creator, change.receivedAt)
			}
			return creator.end >= c.start.Call
		})
		c.verdict.expect(hasCause, "no write of %s/%s after the cursor of %s explains %s", key.tenant, key.key, c.start.Call, change)
	}
}

// checkCompleteness expects each successful write, or a later one, by the first complete page that was requested after it.
func (c *feedCheck) checkCompleteness(key *keyHistory) {
	changes := c.changes[key.key]
	for _, write := range key.steps {
		if !write.operation.isWrite() || write.outcome != OutcomeOK || write.call <= c.start.Return {
			continue
		}
		pageIndex := sort.Search(len(c.completePages), func(i int) bool { return c.completePages[i].Call > write.end })
		if pageIndex == len(c.completePages) {
			continue
		}
		page := c.completePages[pageIndex]
		received := changes[:sort.Search(len(changes), func(i int) bool { return changes[i].receivedAt > page.Return })]
		received = received[max(0, len(received)-1):]
		c.verdict.expect(c.isReflected(key, write, received), "the feed from %s to its complete page of %s at %s omits\n%s\nlast change: %v",
			c.start.Return, page.Call, page.Endpoint, write.operation, received)
	}
}

// isReflected takes the key's last change, or none. A delete succeeds without a change if its key is absent or has expired.
func (c *feedCheck) isReflected(key *keyHistory, write *step, last []receivedChange) bool {
	switch {
	case write.createsVersion():
		return len(last) > 0 && last[0].Version >= write.version && last[0].receivedAt >= write.call
	case len(last) == 0:
		put := c.findSurvivingPut(key, c.start.Return, c.start.Return)
		return put == nil || c.mayExpireBy(put, write.end)
	default:
		return last[0].IsDeleted || key.hasCreator(last[0], func(put *step) bool { return put.end >= write.call || c.mayExpireBy(put, write.end) })
	}
}
