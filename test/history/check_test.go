package history

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// builder makes a sequential history: each attempt takes 1 ms and starts 1 ms after the last.
type builder struct {
	History
	now time.Duration
}

func (b *builder) add(request Request, replies ...Reply) *Operation {
	request.Tenant = "tenant"
	operation := &Operation{Request: request}
	for _, reply := range replies {
		operation.Attempts = append(operation.Attempts, Attempt{"gateway", b.now + time.Millisecond, b.now + 2*time.Millisecond, Timing{}, reply})
		b.now += 2 * time.Millisecond
	}
	b.Operations = append(b.Operations, operation)
	return operation
}

func sumText(value string) Hash { return SumValue([]byte(value)) }

func makePut(key, value string) Request {
	return Request{Kind: KindPut, Key: key, Hash: sumText(value)}
}

func (b *builder) putKey(key, value string, version uint64) *Operation {
	return b.add(makePut(key, value), Reply{Outcome: OutcomeOK, Version: version, ReportedHash: sumText(value)})
}

func (b *builder) getKey(key, value string, version uint64) *Operation {
	return b.add(Request{Kind: KindGet, Key: key}, Reply{Outcome: OutcomeOK, Version: version, ReportedHash: sumText(value), ValueHash: sumText(value)})
}

// getCached takes an empty value for an absent key. Its host is not that of the other operations, unless isSameHost.
func (b *builder) getCached(value string, isSameHost bool) {
	reply := Reply{Outcome: OutcomeOK, ValueHash: sumText(value), Version: map[string]uint64{"a": 1, "b": 2}[value]}
	if value == "" {
		reply = Reply{Outcome: OutcomeNotFound}
	}
	if get := b.add(Request{Kind: KindGet, Key: "k", CacheTTLSeconds: 10}, reply); !isSameHost {
		get.Attempts[0].Endpoint = "other host"
	}
}

func (b *builder) getAbsentKey(key string) {
	b.add(Request{Kind: KindGet, Key: key}, Reply{Outcome: OutcomeNotFound})
}

func (b *builder) deleteKey(key string, outcome Outcome) {
	b.add(Request{Kind: KindDelete, Key: key}, Reply{Outcome: outcome})
}

// scanKeys adds a complete scan of the prefix "k" with one page per argument.
func (b *builder) scanKeys(pages ...[]*Entry) {
	scanID := int64(b.now)
	for i, entries := range pages {
		reply, limit := Reply{Outcome: OutcomeOK, Entries: entries}, 10
		if i+1 < len(pages) {
			reply.Cursor, limit = fmt.Sprint(i), max(1, len(entries))
		}
		b.add(Request{Kind: KindList, Prefix: "k", Limit: limit, ScanID: scanID}, reply)
	}
}

// startFeed takes a cursor of the prefix "k".
func (b *builder) startFeed() {
	b.Feeds = append(b.Feeds, &Feed{Tenant: "tenant", Prefix: "k"})
	b.readFeed()
}

// readFeed adds a complete page to the last feed.
func (b *builder) readFeed(changes ...Change) *FeedPage {
	feed := b.Feeds[len(b.Feeds)-1]
	feed.Pages = append(feed.Pages, FeedPage{Attempt: Attempt{Call: b.now + time.Millisecond, Return: b.now + 2*time.Millisecond}, Changes: changes})
	b.now += 2 * time.Millisecond
	return &feed.Pages[len(feed.Pages)-1]
}

func (b *builder) locateKey(key string, domains ...string) {
	reply := Reply{Outcome: OutcomeOK}
	for _, domain := range domains {
		reply.Copies = append(reply.Copies, Copy{"node", domain})
	}
	b.add(Request{Kind: KindLocate, Key: key, IsFinal: true}, reply)
}

func makePage(keys ...string) []*Entry {
	var entries []*Entry
	for _, key := range keys {
		entries = append(entries, &Entry{Key: key})
	}
	return entries
}

// buildHistory surrounds the case with enough successful requests to show progress.
func buildHistory(addCase func(*builder)) *History {
	b := new(builder)
	b.scanKeys(nil)
	b.putKey("other", "value", 1)
	b.getKey("other", "value", 1)
	b.deleteKey("absent", OutcomeOK)
	addCase(b)
	b.LoadDuration = b.now + 1
	b.getKey("other", "value", 1).IsFinal = true
	return &b.History
}

var (
	unknownReply  = Reply{Outcome: OutcomeUnknown}
	rejectedReply = Reply{Outcome: OutcomeRejected}
	failedReply   = Reply{Outcome: OutcomePreconditionFailed}
)

func TestCheckAcceptsLegalHistories(t *testing.T) {
	for name, addCase := range map[string]func(*builder){
		"overwrite and delete": func(b *builder) {
			b.putKey("k", "a", 1)
			b.putKey("k", "b", 2)
			b.getKey("k", "b", 2)
			b.scanKeys([]*Entry{{"k", 2, sumText("b")}})
			b.locateKey("k", "domain-0", "domain-1")
			b.deleteKey("k", OutcomeOK)
			b.getAbsentKey("k")
			b.scanKeys(nil)
		},
		"feed has only the last change, after an incomplete page": func(b *builder) {
			b.startFeed()
			b.deleteKey("k", OutcomeOK)
			b.readFeed()
			b.putKey("k", "a", 1)
			b.putKey("k", "b", 2)
			b.readFeed().HasMore = true
			b.readFeed(Change{"k", 2, false})
			b.deleteKey("k", OutcomeOK)
			b.readFeed(Change{"k", 2, true})
		},
		"feed has an unknown put and its expiry": func(b *builder) {
			b.startFeed()
			b.add(makePut("k", "a"), unknownReply).TTLSeconds = 3
			b.readFeed()
			b.now += 3 * time.Second
			b.readFeed(Change{"k", 7, false}, Change{"k", 7, true})
		},
		"unknown put takes effect late": func(b *builder) {
			b.add(makePut("k", "a"), unknownReply, rejectedReply)
			b.putKey("k", "b", 1)
			b.getKey("k", "b", 1)
			b.getKey("k", "a", 2)
		},
		"unknown delete takes effect late": func(b *builder) {
			b.deleteKey("k", OutcomeUnknown)
			b.putKey("k", "a", 1)
			b.getKey("k", "a", 1)
			b.scanKeys(nil)
			b.getAbsentKey("k")
		},
		"unread unknown put fails a condition": func(b *builder) {
			b.putKey("k", "a", 1)
			b.add(makePut("k", "b"), unknownReply)
			b.add(Request{Kind: KindDelete, Key: "k", IfMatchVersion: 1}, failedReply)
		},
		"concurrent get returns either value": func(b *builder) {
			b.putKey("k", "a", 1)
			put := b.putKey("k", "b", 2)
			b.getKey("k", "a", 1)
			b.getKey("k", "b", 2)
			put.Attempts[0].Return = b.now
		},
		"another host is stale within its bound": func(b *builder) {
			b.putKey("k", "a", 1)
			b.putKey("k", "b", 2)
			b.deleteKey("k", OutcomeOK)
			b.now += 9 * time.Second
			for _, value := range []string{"", "a", "a", "b", ""} {
				b.getCached(value, false)
			}
		},
		"punctual expiry": func(b *builder) {
			b.putKey("k", "a", 1).TTLSeconds = 5
			b.now += 4 * time.Second
			b.getKey("k", "a", 1)
			b.now += time.Second
			b.getAbsentKey("k")
		},
		"hundreds of concurrent gets": func(b *builder) {
			first := len(b.Operations)
			b.putKey("k", "a", 1)
			b.deleteKey("k", OutcomeOK)
			for range 100 {
				b.getAbsentKey("k")
				b.getKey("k", "a", 1)
			}
			for _, operation := range b.Operations[first:] {
				operation.Attempts[0].Return += time.Second
			}
			b.now += time.Second
		},
		"hundreds of unknown writes": func(b *builder) {
			for i := range uint64(300) {
				b.add(makePut("k", fmt.Sprint("lost", i)), unknownReply)
				b.deleteKey("k", OutcomeUnknown)
				b.putKey("k", fmt.Sprint(i), i+1)
				b.getKey("k", fmt.Sprint(i), i+1)
				b.getAbsentKey("k")
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			report := Check(buildHistory(addCase), GetDefaultOptions())
			require.Empty(t, report.ListViolations(), report)
		})
	}
}

type plantedCase struct {
	name     string
	expected Promise
	addCase  func(*builder)
}

// Each case follows a put of "a" with version 1 under the key "k".
var plantedCases = []plantedCase{
	{"stale read", PromiseLinearizable, func(b *builder) { b.putKey("k", "b", 2); b.getKey("k", "a", 1) }},
	{"stale beyond its bound", PromiseLinearizable, func(b *builder) { b.putKey("k", "b", 2); b.now += 10 * time.Second; b.getCached("a", false) }},
	{"absent beyond its bound", PromiseDurable, func(b *builder) { b.now += 10 * time.Second; b.getCached("", false) }},
	{"cache prolongs a value", PromiseExpiry, func(b *builder) {
		b.putKey("k", "b", 2).TTLSeconds = 1
		b.now += 5 * time.Second
		b.getCached("b", false)
	}},
	{"host misses its own put", PromiseHostOrder, func(b *builder) { b.putKey("k", "b", 2); b.getCached("a", true) }},
	{"host misses its own first put", PromiseHostOrder, func(b *builder) { b.getCached("", true) }},
	{"host misses its own delete", PromiseHostOrder, func(b *builder) { b.deleteKey("k", OutcomeOK); b.getCached("a", true) }},
	{"host goes back to an older value", PromiseHostOrder, func(b *builder) { b.putKey("k", "b", 2); b.getCached("b", false); b.getCached("a", false) }},
	{"host revives a key", PromiseHostOrder, func(b *builder) {
		b.deleteKey("k", OutcomeOK)
		for _, value := range []string{"a", "", "a"} {
			b.getCached(value, false)
		}
	}},
	{"range of another value", PromiseHashes, func(b *builder) {
		b.putKey("k", "b", 2).SuffixHash = sumText("suffix of b")
		get := b.getKey("k", "b", 2)
		get.Form, get.Attempts[0].RangeHash = FormSuffix, sumText("suffix of a")
	}},
	{"stale list entry", PromiseLinearizable, func(b *builder) { b.putKey("k", "b", 2); b.scanKeys([]*Entry{{"k", 1, sumText("a")}}) }},
	{"new then old during one put", PromiseLinearizable, func(b *builder) {
		put := b.putKey("k", "b", 2)
		b.getKey("k", "b", 2)
		b.getKey("k", "a", 1)
		put.Attempts[0].Return = b.now
	}},
	{"two winners of one condition", PromiseLinearizable, func(b *builder) {
		b.putKey("k", "b", 2).IfMatchVersion = 1
		b.putKey("k", "c", 3).IfMatchVersion = 1
	}},
	{"true condition fails", PromiseLinearizable, func(b *builder) { b.add(Request{Kind: KindDelete, Key: "k", IfMatchVersion: 1}, failedReply) }},
	{"unknown delete applied twice", PromiseLinearizable, func(b *builder) {
		b.deleteKey("k", OutcomeUnknown)
		b.getAbsentKey("k")
		b.putKey("k", "b", 2)
		b.getAbsentKey("k")
	}},
	{"unknown delete applied before its call", PromiseLinearizable, func(b *builder) { b.getAbsentKey("k"); b.deleteKey("k", OutcomeUnknown) }},
	{"corrupt bytes", PromiseHashes, func(b *builder) { b.getKey("k", "a", 1).Attempts[0].ValueHash = sumText("corrupt") }},
	{"another key's value", PromiseHashes, func(b *builder) { b.getKey("k", "value", 1) }},
	{"lost value", PromiseDurable, func(b *builder) { b.getAbsentKey("k") }},
	{"rejected delete applied", PromiseDurable, func(b *builder) { b.deleteKey("k", OutcomeRejected); b.getAbsentKey("k") }},
	{"value unavailable at the end", PromiseDurable, func(b *builder) { b.add(Request{Kind: KindGet, Key: "k", IsFinal: true}, rejectedReply) }},
	{"copies in one domain", PromiseCopies, func(b *builder) { b.locateKey("k", "domain-0", "domain-0") }},
	{"deleted key returns", PromiseNoRevival, func(b *builder) { b.deleteKey("k", OutcomeOK); b.getKey("k", "a", 1) }},
	{"deleted key is listed", PromiseNoRevival, func(b *builder) { b.deleteKey("k", OutcomeOK); b.scanKeys(makePage("k")) }},
	{"expired key returns", PromiseNoRevival, func(b *builder) {
		b.putKey("k", "b", 2).TTLSeconds = 1
		b.now += time.Second
		b.getAbsentKey("k")
		b.getKey("k", "b", 2)
	}},
	{"early expiry", PromiseExpiry, func(b *builder) { b.putKey("k", "b", 2).TTLSeconds = 5; b.getAbsentKey("k") }},
	{"late expiry", PromiseExpiry, func(b *builder) {
		b.putKey("k", "b", 2).TTLSeconds = 1
		b.now += 4 * time.Second
		b.getKey("k", "b", 2)
	}},
	{"key skipped between pages", PromiseScans, func(b *builder) {
		b.putKey("k1", "a", 2)
		b.putKey("k2", "a", 3)
		b.scanKeys(makePage("k"), makePage("k2"))
	}},
	{"last key skipped", PromiseScans, func(b *builder) { b.scanKeys(nil) }},
	{"key repeated", PromiseScans, func(b *builder) { b.scanKeys(makePage("k"), makePage("k")) }},
	{"keys out of order", PromiseScans, func(b *builder) { b.putKey("k1", "a", 2); b.scanKeys(makePage("k1", "k")) }},
	{"empty page with a cursor", PromiseScans, func(b *builder) { b.scanKeys(nil, makePage("k")) }},
	{"short page with a cursor", PromiseScans, func(b *builder) {
		b.scanKeys(makePage("k"), nil)
		b.Operations[len(b.Operations)-2].Limit = 2
	}},
	{"feed omits a put", PromiseFeeds, func(b *builder) { b.startFeed(); b.putKey("k", "b", 2); b.readFeed() }},
	{"feed omits the last put", PromiseFeeds, func(b *builder) {
		b.startFeed()
		b.putKey("k", "b", 2)
		b.putKey("k", "c", 3)
		b.readFeed(Change{"k", 2, false})
	}},
	{"feed omits the last put, whose version is unknown", PromiseFeeds, func(b *builder) {
		b.startFeed()
		b.putKey("k", "b", 0)
		b.readFeed(Change{"k", 2, false})
		b.putKey("k", "c", 0)
		b.readFeed()
	}},
	{"feed omits the delete of an older key", PromiseFeeds, func(b *builder) { b.startFeed(); b.deleteKey("k", OutcomeOK); b.readFeed() }},
	{"feed omits the delete after a put", PromiseFeeds, func(b *builder) {
		b.startFeed()
		b.putKey("k", "b", 2)
		b.deleteKey("k", OutcomeOK)
		b.readFeed(Change{"k", 2, false})
	}},
	{"feed out of order", PromiseFeeds, func(b *builder) {
		b.startFeed()
		b.putKey("k", "b", 2)
		b.putKey("k", "c", 3)
		b.readFeed(Change{"k", 3, false}, Change{"k", 2, false}).HasMore = true
	}},
	{"feed has a rejected put", PromiseFeeds, func(b *builder) {
		b.startFeed()
		b.add(makePut("k", "b"), rejectedReply)
		b.readFeed(Change{"k", 2, false})
	}},
	{"feed has a put before its cursor", PromiseFeeds, func(b *builder) { b.startFeed(); b.readFeed(Change{"k", 1, false}) }},
	{"feed invents a delete", PromiseFeeds, func(b *builder) { b.startFeed(); b.readFeed(Change{"k", 1, true}) }},
	{"feed leaves its prefix", PromiseFeeds, func(b *builder) { b.startFeed(); b.putKey("x", "b", 2); b.readFeed(Change{"x", 2, false}) }},
	{"feed with an undocumented status", PromiseFeeds, func(b *builder) { b.startFeed(); b.readFeed().IsMalformed = true }},
	{"repeat gets a new version", PromiseAtMostOnce, func(b *builder) {
		b.add(makePut("k", "b"), Reply{Outcome: OutcomeOK, Version: 2}, Reply{Outcome: OutcomeOK, Version: 3})
	}},
	{"unknown put applied twice", PromiseAtMostOnce, func(b *builder) {
		b.add(makePut("k", "b"), unknownReply)
		b.getKey("k", "b", 2)
		b.getKey("k", "b", 3)
	}},
	{"rejected put applied", PromiseRefusals, func(b *builder) { b.add(makePut("k", "b"), rejectedReply); b.getKey("k", "b", 2) }},
	{"version reused after delete", PromiseVersions, func(b *builder) { b.deleteKey("k", OutcomeOK); b.putKey("k", "b", 1) }},
	{"undocumented status", PromiseReplies, func(b *builder) { b.add(makePut("k", "b"), Reply{Outcome: OutcomeUnknown, IsMalformed: true}) }},
	{"late reply", PromiseReplies, func(b *builder) { b.getKey("k", "a", 1).Attempts[0].Return += 15 * time.Second }},
	{"long outage", PromiseProgress, func(b *builder) { b.now += 2 * time.Minute }},
}

func TestCheckCatchesPlantedViolations(t *testing.T) {
	allCases := slices.Concat(plantedCases, plantedExtensionCases)
	for _, planted := range allCases {
		t.Run(planted.name, func(t *testing.T) {
			report := Check(buildHistory(func(b *builder) { b.putKey("k", "a", 1); planted.addCase(b) }), GetDefaultOptions())
			require.Contains(t, report.ListViolations(), planted.expected, report)
		})
	}
	for _, verdict := range Check(new(History), GetDefaultOptions()) {
		isCovered := slices.ContainsFunc(allCases, func(planted plantedCase) bool { return planted.expected == verdict.Promise })
		require.True(t, isCovered, "promise %s has no planted case", verdict.Promise)
	}
}

func TestSharedClockPermitsNoEarlyExpiry(t *testing.T) {
	recorded := buildHistory(func(b *builder) {
		b.putKey("k", "a", 1).TTLSeconds = 5
		b.now += 4950 * time.Millisecond
		b.getAbsentKey("k")
	})
	options := GetDefaultOptions()
	require.Empty(t, Check(recorded, options).ListViolations())
	options.HasSharedClock = true
	require.Contains(t, Check(recorded, options).ListViolations(), PromiseExpiry)
}

func TestCheckFailsClusterThatRefusesEverything(t *testing.T) {
	b := new(builder)
	b.add(makePut("k", "a"), rejectedReply)
	b.add(Request{Kind: KindGet, Key: "k"}, rejectedReply)
	require.Equal(t, []Promise{PromiseProgress}, Check(&b.History, GetDefaultOptions()).ListViolations())
}

func TestSavedHistoryLoadsUnchanged(t *testing.T) {
	saved := buildHistory(func(b *builder) {
		b.Events = []Event{{time.Second, "kill"}}
		b.startFeed()
		b.readFeed(Change{"k", 1, true})
		b.scanKeys([]*Entry{{"k", 1, sumText("a")}})
		b.locateKey("k", "domain-0")
	})
	path := filepath.Join(t.TempDir(), "history.jsonl.gz")
	require.NoError(t, saved.Save(path))
	loaded, err := Load(path)
	require.NoError(t, err)
	require.Equal(t, saved, loaded)
}
