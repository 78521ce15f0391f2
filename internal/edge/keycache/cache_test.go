package keycache

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane/certkv/internal/platform/bootclock"
)

const readerID = 7

var (
	testKey   = Key{1, "key"}
	startTime = bootclock.Read()
)

func advanceClock(elapsed time.Duration) bootclock.Reading {
	return bootclock.Reading{Now: startTime.Now.Add(elapsed), UnixMs: startTime.UnixMs + elapsed.Milliseconds(), Suspended: startTime.Suspended}
}

func (c *Cache) fillKey(key Key, item *Item) {
	c.RecordItem(key, readerID, c.IssueTicket(startTime), item)
}

func (c *Cache) isFreshAt(now bootclock.Reading) bool {
	_, isFresh := c.Find(testKey, readerID, time.Minute, now)
	return isFresh
}

func TestAgeIsTheLargerAdvanceOfTwoClocks(t *testing.T) {
	cache := New(1 << 20)
	cache.fillKey(testKey, &Item{Version: 1})
	require.True(t, cache.isFreshAt(advanceClock(time.Minute-time.Millisecond)))
	require.False(t, cache.isFreshAt(advanceClock(time.Minute)))
	paused, suspended, steppedBack := startTime, startTime, advanceClock(time.Minute)
	paused.UnixMs += 60_000
	suspended.Suspended += time.Minute
	steppedBack.UnixMs -= 3_600_000
	for name, now := range map[string]bootclock.Reading{"paused": paused, "suspended": suspended, "stepped back": steppedBack} {
		require.False(t, cache.isFreshAt(now), name)
	}
	_, isFresh := cache.Find(testKey, readerID, 0, startTime)
	require.False(t, isFresh, "a get without a bound is linearizable")
}

func TestNoExpiredItemIsFresh(t *testing.T) {
	cache, nowSeconds := New(1<<20), startTime.UnixMs/1000
	cache.fillKey(testKey, &Item{Version: 1, ExpiresAt: nowSeconds + 3600, Lifetime: 5 * time.Second})
	require.True(t, cache.isFreshAt(advanceClock(4*time.Second)))
	require.False(t, cache.isFreshAt(advanceClock(5*time.Second)), "this host's wall clock is behind")
	cache.fillKey(testKey, &Item{Version: 2, ExpiresAt: nowSeconds + 5, Lifetime: time.Hour})
	require.False(t, cache.isFreshAt(advanceClock(5*time.Second)), "the group's earliest time is behind")
}

func TestItemIsFreshOnlyForATokenThatHasReadIt(t *testing.T) {
	cache := New(1 << 20)
	cache.fillKey(testKey, &Item{Version: 1})
	_, isFresh := cache.Find(testKey, readerID+1, time.Minute, startTime)
	require.False(t, isFresh)
	item, _ := cache.Find(Key{2, testKey.Name}, readerID, time.Minute, startTime)
	require.Nil(t, item, "another tenant's value must not show in the latency of a get")
}

func TestReplyThatOverlapsAWriteIsDiscarded(t *testing.T) {
	for name, invalidate := range map[string]func(*Cache){
		"key":    func(c *Cache) { c.InvalidateKey(testKey) },
		"tenant": func(c *Cache) { c.InvalidateTenant(testKey.TenantID) },
		"all":    (*Cache).InvalidateAll,
	} {
		cache := New(1 << 20)
		ticket := cache.IssueTicket(startTime)
		invalidate(cache)
		cache.RecordItem(testKey, readerID, ticket, &Item{Version: 1})
		require.False(t, cache.isFreshAt(startTime), name)
		cache.fillKey(testKey, &Item{Version: 1})
		require.True(t, cache.isFreshAt(startTime), name)
		invalidate(cache)
		require.False(t, cache.isFreshAt(startTime), name)
	}
}

func TestKeyWithOverlappingRequestsIsCachedAgainAfterAChange(t *testing.T) {
	cache := New(1 << 20)
	tickets := []Ticket{cache.IssueTicket(startTime), cache.IssueTicket(startTime), cache.IssueTicket(startTime)}
	for _, version := range []uint64{1, 1, 2, 1, 2, 2, 2, 2} {
		cache.RecordItem(testKey, readerID, tickets[0], &Item{Version: version})
		tickets = append(tickets[1:], cache.IssueTicket(startTime))
	}
	require.True(t, cache.isFreshAt(startTime))
}

// The model is a key whose states are numbered, and of which every third is absent. Requests are sent, evaluated and
// answered in any order.
func TestFreshItemIsNeverOlderThanAFinishedCall(t *testing.T) {
	type read struct {
		ticket Ticket
		state  int // 0 until the cluster has evaluated the read
	}
	getVersion := func(state int) uint64 { return uint64(state * min(state%3, 1)) }
	cache, caseCount, hitCount := New(3*entryOverheadBytes), 0, 0
	rapid.Check(t, func(t *rapid.T) {
		caseCount++
		key, current, minState := Key{1, fmt.Sprint(caseCount)}, 1, 1
		var reads []read
		for range 300 {
			index := rapid.IntRange(0, max(len(reads)-1, 0)).Draw(t, "index")
			switch action := rapid.SampledFrom([]string{"send", "step", "step", "step", "change", "write", "evict", "head"}).Draw(t, "action"); {
			case action == "send" && len(reads) < 4:
				reads = append(reads, read{ticket: cache.IssueTicket(startTime)})
			case action == "change":
				current++
			case action == "write":
				current++
				minState = current
				cache.InvalidateKey(key)
			case action == "evict":
				for _, name := range []string{"a", "b", "c"} {
					cache.fillKey(Key{1, name}, &Item{})
				}
			case len(reads) == 0 || action == "send":
			case reads[index].state == 0:
				reads[index].state = current
			default:
				if action == "head" {
					cache.RecordVersion(key, getVersion(reads[index].state))
				} else {
					cache.RecordItem(key, readerID, reads[index].ticket, &Item{Version: getVersion(reads[index].state)})
				}
				minState, reads = max(minState, reads[index].state), slices.Delete(reads, index, index+1)
			}
			if item, isFresh := cache.Find(key, readerID, time.Minute, startTime); isFresh {
				hitCount++
				for getVersion(minState) != item.Version {
					minState++
					require.LessOrEqual(t, minState, current, "version %d goes back in time", item.Version)
				}
			}
		}
	})
	require.Positive(t, hitCount)
}

func TestReplyThatPrecedesAnEvictedOneIsNotFresh(t *testing.T) {
	cache := New(3 * entryOverheadBytes)
	earlier := cache.IssueTicket(startTime)
	cache.fillKey(testKey, &Item{Version: 2})
	for _, name := range []string{"a", "b", "c"} {
		cache.fillKey(Key{testKey.TenantID, name}, &Item{})
	}
	cache.RecordItem(testKey, readerID, earlier, &Item{Version: 1})
	require.False(t, cache.isFreshAt(startTime))
}

func TestLargestTenantIsEvictedFirst(t *testing.T) {
	const capacity = 100 * entryOverheadBytes
	cache := New(capacity)
	cache.fillKey(testKey, &Item{Version: 1})
	floodCache := func(isSmallTenantActive bool) {
		for index := range 1000 {
			cache.fillKey(Key{2, fmt.Sprint(index)}, &Item{Version: 1, Value: make([]byte, 2000)})
			require.LessOrEqual(t, cache.GetUsedBytes(), int64(capacity))
			if isSmallTenantActive && index%50 == 0 { // More than the capacity is stored in between.
				require.True(t, cache.isFreshAt(startTime))
			}
		}
	}
	floodCache(true)
	floodCache(false)
	require.False(t, cache.isFreshAt(startTime), "an idle tenant keeps its entries")
}

func TestItemThatWouldFillTheCacheReplacesItsPredecessorWithNothing(t *testing.T) {
	cache := New(1 << 20)
	cache.fillKey(testKey, &Item{Version: 1})
	cache.fillKey(testKey, &Item{Version: 2, Value: make([]byte, 1<<20)})
	require.False(t, cache.isFreshAt(startTime))
	require.Zero(t, cache.GetUsedBytes())
}
