package history

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// Promise names a property that Check verifies.
type Promise string

// The promises. docs/guarantees.md states each in full.
const (
	// PromiseLinearizable: per key, puts, gets, deletes and conditions have one order that respects
	// real time, and list entries are not stale. A get may precede its call by the staleness that it permits.
	PromiseLinearizable Promise = "linearizable"
	// PromiseHostOrder: a get that permits staleness is not older than what its edge process has answered before.
	PromiseHostOrder Promise = "no-host-goes-back"
	// PromiseHashes: returned bytes match their hash, and were put under that key.
	PromiseHashes Promise = "hashes-match"
	// PromiseDurable: an acknowledged value is present until it is deleted, replaced or expired.
	PromiseDurable Promise = "acknowledged-values-present"
	// PromiseCopies: a value has verified copies in at least 2 failure domains.
	PromiseCopies Promise = "copies-in-two-domains"
	// PromiseNoRevival: a deleted or expired value never reappears.
	PromiseNoRevival Promise = "removed-keys-stay-absent"
	// PromiseExpiry: a value expires neither early nor late.
	PromiseExpiry Promise = "expiry-punctual"
	// PromiseScans: a scan returns every key that exists throughout, once, in byte order.
	PromiseScans Promise = "scans-complete"
	// PromiseFeeds: a change feed has the last change of every key, in order, and none that did not happen.
	PromiseFeeds Promise = "changes-complete"
	// PromiseCounters: a counter is the sum of the increments that took effect, each once and in one order.
	PromiseCounters Promise = "increments-exact"
	// PromisePast: every get of one key and one past time has the same result.
	PromisePast Promise = "past-is-stable"
	// PromiseAtMostOnce: a write takes effect at most once, and a repeat gets the first result.
	PromiseAtMostOnce Promise = "at-most-once"
	// PromiseRefusals: a write that got 412, 429 or 503 has no effect.
	PromiseRefusals Promise = "refusals-have-no-effect"
	// PromiseVersions: a key's version increases with each write, across deletes too.
	PromiseVersions Promise = "versions-increase"
	// PromiseTokens: a token is refused outside its scope, from its expiry on, and 5 s after its revocation.
	PromiseTokens Promise = "tokens-are-enforced"
	// PromiseReplies: every reply has a documented status and form, and arrives within 10 s.
	PromiseReplies Promise = "replies-conform"
	// PromiseProgress: the cluster serves requests, and all of them once the faults have ended.
	PromiseProgress Promise = "progress"
)

// Options holds the checkers' bounds.
type Options struct {
	// ClockTolerance is how far from its due time a value may expire.
	ClockTolerance time.Duration
	// HasSharedClock states that all nodes read one correct clock. An expiry may then be early only by maxRoundingError.
	HasSharedClock bool
	// MaxExpiryDelay is how late a value may expire. 0 stands for ClockTolerance plus 1 s.
	MaxExpiryDelay time.Duration
	// MaxReplyTime bounds each attempt, including its transfer. 0 disables the check, for runs in
	// which gateways themselves are paused or cut off from the client.
	MaxReplyTime time.Duration
	// StableEndpoints are the gateways that are never paused, slowed or cut off from the client. Each of their
	// replies must start within maxReplyDelay of the end of its request, without any tolerance.
	StableEndpoints []string
	// MaxOutage bounds the time for which a tenant has no successful read, or no successful write.
	MaxOutage time.Duration
	// DomainCount is the number of domains that each final locate must report.
	DomainCount int
	// SearchTimeout bounds the linearizability search of one key. Exceeding it is a violation.
	SearchTimeout time.Duration
}

// GetDefaultOptions returns the bounds for a cluster whose gateways stay reachable.
func GetDefaultOptions() Options {
	return Options{ClockTolerance: time.Second, MaxReplyTime: 12 * time.Second, MaxOutage: time.Minute, DomainCount: 2, SearchTimeout: time.Minute}
}

const (
	maxExamples   = 3
	maxReplyDelay = 10 * time.Second
	// maxRoundingError covers the truncation of clock samples and timestamps to milliseconds.
	maxRoundingError = 10 * time.Millisecond
)

func (o Options) getEarlyExpiryTolerance() time.Duration {
	if o.HasSharedClock {
		return maxRoundingError
	}
	return o.ClockTolerance
}

// Verdict is the result for one promise.
type Verdict struct {
	Promise Promise
	// CheckCount is the number of cases examined, which shows that a pass is not vacuous.
	CheckCount     int
	ViolationCount int
	Examples       []string
	// Maxima has the worst value of each measure that the promise bounds.
	Maxima map[string]time.Duration
}

func (v *Verdict) recordMaximum(measure string, value time.Duration) {
	if previous, ok := v.Maxima[measure]; !ok || value > previous {
		v.Maxima[measure] = value
	}
}

func (v *Verdict) formatMaxima() (text string) {
	for _, measure := range slices.Sorted(maps.Keys(v.Maxima)) {
		text += fmt.Sprintf("; %s: at most %.3fs", measure, v.Maxima[measure].Seconds())
	}
	return text
}

// expect counts one case, and a violation unless condition holds.
func (v *Verdict) expect(condition bool, format string, arguments ...any) {
	v.CheckCount++
	if condition {
		return
	}
	if v.ViolationCount++; v.ViolationCount <= maxExamples {
		v.Examples = append(v.Examples, fmt.Sprintf(format, arguments...))
	}
}

// Report has one verdict per promise.
type Report []Verdict

// Check compares history with every promise.
func Check(history *History, options Options) Report {
	analyzed := analyzeHistory(history, options)
	var report Report
	for _, checker := range []struct {
		promise Promise
		check   func(*Verdict)
	}{
		{PromiseLinearizable, analyzed.checkLinearizability},
		{PromiseHostOrder, analyzed.checkHostOrder},
		{PromiseHashes, analyzed.checkHashes},
		{PromiseDurable, analyzed.checkDurability},
		{PromiseCopies, analyzed.checkCopies},
		{PromiseNoRevival, analyzed.checkRevivals},
		{PromiseExpiry, analyzed.checkExpiry},
		{PromiseScans, analyzed.checkScans},
		{PromiseFeeds, analyzed.checkFeeds},
		{PromiseCounters, analyzed.checkCounters},
		{PromisePast, analyzed.checkPast},
		{PromiseAtMostOnce, analyzed.checkAtMostOnce},
		{PromiseRefusals, analyzed.checkRefusals},
		{PromiseVersions, analyzed.checkVersions},
		{PromiseTokens, analyzed.checkTokens},
		{PromiseReplies, analyzed.checkReplies},
		{PromiseProgress, analyzed.checkProgress},
	} {
		verdict := Verdict{Promise: checker.promise, Maxima: map[string]time.Duration{}}
		checker.check(&verdict)
		report = append(report, verdict)
	}
	return report
}

// ListViolations returns the promises that were violated.
func (r Report) ListViolations() []Promise {
	var violated []Promise
	for _, verdict := range r {
		if verdict.ViolationCount > 0 {
			violated = append(violated, verdict.Promise)
		}
	}
	return violated
}

// String returns one line per promise, followed by examples of its violations.
func (r Report) String() string {
	var lines []string
	for _, verdict := range r {
		if verdict.ViolationCount == 0 {
			lines = append(lines, fmt.Sprintf("ok       %s (%d checks%s)", verdict.Promise, verdict.CheckCount, verdict.formatMaxima()))
			continue
		}
		lines = append(lines, fmt.Sprintf("VIOLATED %s (%d of %d checks%s)", verdict.Promise, verdict.ViolationCount, verdict.CheckCount, verdict.formatMaxima()))
		for _, example := range slices.Sorted(slices.Values(verdict.Examples)) {
			lines = append(lines, "    "+strings.ReplaceAll(example, "\n", "\n        "))
		}
	}
	return strings.Join(lines, "\n")
}
