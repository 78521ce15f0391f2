package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const testCounter = counterPrefix + "0"

func makeCounterReply(number int64, version uint64) Reply {
	return Reply{Outcome: OutcomeOK, Number: number, Version: version}
}

func (b *builder) incrementCounter(increment int64, replies ...Reply) *Operation {
	return b.add(Request{Kind: KindIncrement, Key: testCounter, Increment: increment}, replies...)
}

func (b *builder) getCounter(number int64, version uint64) {
	b.add(Request{Kind: KindGet, Key: testCounter}, makeCounterReply(number, version))
}

// putAndGetPast replaces the value "a" after 5 s, and 5 s later gets the second asOf, which returns version.
func (b *builder) putAndGetPast(asOf int64, versions ...uint64) {
	b.now += 5 * time.Second
	b.putKey("k", "b", 2)
	b.now += 5 * time.Second
	for _, version := range versions {
		get := b.getKey("k", map[uint64]string{1: "a", 2: "b"}[version], version)
		get.AsOf, get.AsOfTime = asOf, time.Duration(asOf)*time.Second
	}
}

func (b *builder) scanInReverse(end string, keys ...string) {
	b.putKey("k2", "b", 2)
	b.add(Request{Kind: KindList, Prefix: "k", End: end, Limit: 10, ScanID: 1 << 40, IsReverse: true}, Reply{Outcome: OutcomeOK, Entries: makePage(keys...)})
}

// startTenantFeed takes a cursor of all keys.
func (b *builder) startTenantFeed() {
	b.startFeed()
	b.Feeds[len(b.Feeds)-1].Prefix = ""
}

// putAtomically puts the key "k" and its mirrors after a cursor, and then reads the changes of the first keyCount of them.
func (b *builder) putAtomically(keyCount int) {
	b.startTenantFeed()
	b.putKey("k", "b", 2).IsAtomic = true
	b.readFeed([]Change{{"k", 2, false}, {formatMirror("k", 1), 2, false}, {formatMirror("k", 2), 2, false}}[:keyCount]...)
}

// Each case follows a put of "a" with version 1 under the key "k".
var plantedExtensionCases = []plantedCase{
	{"lost increment", PromiseCounters, func(b *builder) {
		b.incrementCounter(1, makeCounterReply(1, 2))
		b.incrementCounter(4, makeCounterReply(4, 3))
	}},
	{"increment applied twice", PromiseCounters, func(b *builder) { b.incrementCounter(1, unknownReply); b.getCounter(2, 3) }},
	{"refused increment applied", PromiseCounters, func(b *builder) { b.incrementCounter(1, rejectedReply); b.getCounter(1, 2) }},
	{"counter goes back", PromiseCounters, func(b *builder) {
		b.incrementCounter(1, unknownReply)
		b.getCounter(1, 2)
		b.getAbsentKey(testCounter)
	}},
	{"concurrent increments return one value", PromiseCounters, func(b *builder) {
		b.incrementCounter(1, makeCounterReply(3, 2)).Attempts[0].Return += time.Second
		b.incrementCounter(2, makeCounterReply(3, 2))
	}},
	{"repeated increment gets another value", PromiseAtMostOnce, func(b *builder) { b.incrementCounter(1, makeCounterReply(1, 2), makeCounterReply(2, 2)) }},
	{"past has a later value", PromiseHashes, func(b *builder) { b.putAndGetPast(2, 2) }},
	{"past has a replaced value", PromiseLinearizable, func(b *builder) { b.putAndGetPast(7, 1) }},
	{"past has a later delete", PromiseDurable, func(b *builder) {
		b.now += 5 * time.Second
		b.deleteKey("k", OutcomeOK)
		b.add(Request{Kind: KindGet, Key: "k", AsOf: 2, AsOfTime: 2 * time.Second}, absentReply)
	}},
	{"past changes", PromisePast, func(b *builder) { b.putAndGetPast(5, 1, 2) }},
	{"mirror is listed with a replaced value", PromiseLinearizable, func(b *builder) {
		b.putKey("k", "b", 2)
		b.add(Request{Kind: KindList, Prefix: mirrorPrefix, Limit: 10}, Reply{Outcome: OutcomeOK, Entries: []*Entry{{formatMirror("k", 1), 1, sumText("a")}}})
	}},
	{"feed invents a counter", PromiseFeeds, func(b *builder) { b.startTenantFeed(); b.readFeed(Change{testCounter, 2, false}) }},
	{"feed invents a mirror", PromiseFeeds, func(b *builder) { b.startTenantFeed(); b.readFeed(Change{formatMirror("k-hot-1", 1), 2, false}) }},
	{"feed omits an increment", PromiseFeeds, func(b *builder) { b.startTenantFeed(); b.incrementCounter(1, makeCounterReply(1, 2)); b.readFeed() }},
	{"feed omits a mirror", PromiseFeeds, func(b *builder) { b.putAtomically(mirrorCount) }},
	{"revoked token reads", PromiseTokens, func(b *builder) { b.getKey("k", "a", 1).Denial = DenialRevoked }},
	{"expired token finds a key absent", PromiseTokens, func(b *builder) { b.add(Request{Kind: KindGet, Key: "x", Denial: DenialExpired}, absentReply) }},
	{"reverse scan ascends", PromiseScans, func(b *builder) { b.scanInReverse("", "k", "k2") }},
	{"reverse scan omits a key", PromiseScans, func(b *builder) { b.scanInReverse("", "k2") }},
	{"scan includes its end", PromiseScans, func(b *builder) { b.scanInReverse("k2", "k2", "k") }},
}

func TestCheckAcceptsLegalExtensions(t *testing.T) {
	for name, addCase := range map[string]func(*builder){
		"unknown increment applies late": func(b *builder) {
			b.incrementCounter(1, unknownReply)
			b.incrementCounter(2, makeCounterReply(2, 2), makeCounterReply(2, 2))
			b.getCounter(3, 3)
		},
		"feed has an increment": func(b *builder) {
			b.startTenantFeed()
			b.incrementCounter(1, makeCounterReply(1, 2))
			b.readFeed(Change{testCounter, 2, false})
		},
		"feed has every mirror": func(b *builder) { b.putAtomically(1 + mirrorCount) },
		"past before a put":     func(b *builder) { b.putAndGetPast(2, 1, 1) },
		"past after a put":      func(b *builder) { b.putAndGetPast(7, 2) },
		"reverse scan":          func(b *builder) { b.scanInReverse("", "k2", "k") },
		"bounded reverse scan":  func(b *builder) { b.scanInReverse("k2", "k") },
	} {
		report := Check(buildHistory(func(b *builder) { b.putKey("k", "a", 1); addCase(b) }), GetDefaultOptions())
		require.Empty(t, report.ListViolations(), "%s: %s", name, report)
	}
}
