// Package history checks certkv's promises from outside. A Workload sends requests through a Driver
// and records every request and reply; Check compares the record with each promise.
//
// The package shares no code with the product. Every timestamp comes from the recording process's
// monotonic clock, so a wall clock that jumps, here or on a server, cannot reorder the record.
package history

import (
	"encoding/hex"
	"fmt"
	"math"
	"strings"
	"time"

	"lukechampine.com/blake3"
)

// never is the return time of a write whose outcome stays unknown.
const never = time.Duration(math.MaxInt64)

// pastTolerance bounds the error of the time at which a history records a write.
const pastTolerance = 100 * time.Millisecond

// Hash is a BLAKE3-256 digest. The zero value means that a reply had none.
type Hash [32]byte

// SumValue returns the hash of value.
func SumValue(value []byte) Hash { return blake3.Sum256(value) }

// String returns the hash in hexadecimal.
func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return []byte(h.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(h)) {
		return fmt.Errorf("hash %q has %d characters, expected %d", text, len(text), hex.EncodedLen(len(h)))
	}
	_, err := hex.Decode(h[:], text)
	return err
}

// Kind is the type of a request.
type Kind string

// The request types.
const (
	KindPut    Kind = "put"
	KindGet    Kind = "get"
	KindDelete Kind = "delete"
	KindList   Kind = "list"
	// KindIncrement adds Request.Increment to a counter.
	KindIncrement Kind = "increment"
	KindLocate    Kind = "locate"
	KindRenew     Kind = "renew"
)

// Form is a variant of a get or delete. The zero value is the whole value of one key.
type Form string

// The forms, which only the native API has.
const (
	FormHead Form = "head"
	// FormSuffix is the byte range from suffixOffset to the end.
	FormSuffix Form = "suffix"
	// FormStream reads a key that has only one possible value, so the bytes of a truncated response can be checked too.
	FormStream Form = "stream"
	// FormPrefix is the effect of a prefix delete on one key.
	FormPrefix Form = "prefix"
)

// suffixOffset is below the size of the workload's smallest value.
const suffixOffset = 100

// Outcome classifies a reply by what it says about the request's effect.
type Outcome string

// The outcomes.
const (
	OutcomeOK                 Outcome = "ok"
	OutcomeNotFound           Outcome = "not-found"
	OutcomePreconditionFailed Outcome = "precondition-failed"
	// OutcomeRejected is 429, 503 or a failed dial: the attempt did not and will not take effect.
	OutcomeRejected Outcome = "rejected"
	// OutcomeUnknown is 504 or a lost connection: the attempt may take effect at any later time.
	OutcomeUnknown Outcome = "unknown"
)

func (o Outcome) isDefinite() bool { return o != OutcomeRejected && o != OutcomeUnknown }

// Request is one logical request. No two puts of one key in a history have the same Hash, so a
// returned value identifies the put that wrote it.
type Request struct {
	Kind           Kind
	Tenant         string
	Key            string `json:",omitzero"`
	Hash           Hash   `json:",omitzero"`
	Size           int    `json:",omitzero"`
	TTLSeconds     int    `json:",omitzero"`
	IfMatchVersion uint64 `json:",omitzero"`
	IfAbsent       bool   `json:",omitzero"`
	IdempotencyKey string `json:",omitzero"`
	Prefix         string `json:",omitzero"`
	Cursor         string `json:",omitzero"`
	Limit          int    `json:",omitzero"`
	Form           Form   `json:",omitzero"`
	// CacheTTLSeconds is the staleness that a get permits. Only an edge process takes it.
	CacheTTLSeconds int `json:",omitzero"`
	// SuffixHash is the hash of a put's bytes from suffixOffset, if the workload reads ranges.
	SuffixHash Hash `json:",omitzero"`
	// Range is the Range header of a FormStream get, or empty for the whole value.
	Range string `json:",omitzero"`
	// SourceKey makes a put a copy of that key, which has the value of Hash. IsByHash sends Hash in place of SourceKey.
	SourceKey string `json:",omitzero"`
	IsByHash  bool   `json:",omitzero"`
	// Increment has one bit, which no other increment of the key has.
	Increment int64 `json:",omitzero"`
	// IsAtomic writes the key's mirrors too. MirrorIndex selects the one that is read or checked.
	IsAtomic    bool `json:",omitzero"`
	MirrorIndex int  `json:",omitzero"`
	IsScoped    bool `json:",omitzero"`
	// Denial is empty if the request's token is valid.
	Denial Denial `json:",omitzero"`
	// token, unless empty, replaces the tenant's.
	token string
	// AsOf is the Unix time that a get or list reads, and AsOfTime that time in the history.
	AsOf     int64         `json:",omitzero"`
	AsOfTime time.Duration `json:",omitzero"`
	// These are the options of a list. End is excluded.
	Start, End           string `json:",omitzero"`
	IsReverse, HasValues bool   `json:",omitzero"`
	// BackupID marks a get whose reply came from a restore of that backup. Its attempt has the times of the backup, and no version.
	BackupID string `json:",omitzero"`
	// ScanID joins the pages of one scan.
	ScanID int64 `json:",omitzero"`
	// IsFinal marks the reads made after the last fault has ended, which must be answered.
	IsFinal bool `json:",omitzero"`
}

// Entry is one key of a list page. Version and Hash are zero if the protocol omits them.
type Entry struct {
	Key     string
	Version uint64 `json:",omitzero"`
	Hash    Hash   `json:",omitzero"`
}

// Copy is one verified copy that locate reported.
type Copy struct {
	Node   string `json:"node"`
	Domain string `json:"domain"`
}

// Reply is what one attempt returned.
type Reply struct {
	Outcome Outcome
	Status  int    `json:",omitzero"`
	Version uint64 `json:",omitzero"`
	// Number is the value of a counter.
	Number int64 `json:",omitzero"`
	// ReportedHash is the hash that the server stated; ValueHash is that of the bytes received.
	// A partial get copies ReportedHash to ValueHash, and has the hash of its range in RangeHash.
	ReportedHash Hash     `json:",omitzero"`
	ValueHash    Hash     `json:",omitzero"`
	RangeHash    Hash     `json:",omitzero"`
	Entries      []*Entry `json:",omitzero"`
	Cursor       string   `json:",omitzero"`
	Copies       []Copy   `json:",omitzero"`
	Error        string   `json:",omitzero"`
	// ExpectedRangeHash is the hash of the bytes that a FormStream get should have received, up to a truncation.
	ExpectedRangeHash Hash `json:",omitzero"`
	HasExpiry         bool `json:",omitzero"`
	// TruncatedHash is the stated hash of a value whose response the server ended early.
	TruncatedHash Hash `json:",omitzero"`
	// IsCacheHit marks a get that an edge process has answered by itself.
	IsCacheHit bool `json:",omitzero"`
	// IsMalformed marks a reply that the API does not allow for a valid request.
	IsMalformed bool `json:",omitzero"`
}

// Timing attributes a slow attempt to its connection's setup, its upload or its reply. Durations count from the attempt's call.
type Timing struct {
	ConnectedAfter, SentAfter time.Duration `json:",omitzero"`
	// RepliedAfter is when the response's header arrived, or the attempt failed without one.
	RepliedAfter time.Duration `json:",omitzero"`
}

// getReplyDelay counts from the call if the end of the request is unknown, as in a batch.
func (t Timing) getReplyDelay() time.Duration { return t.RepliedAfter - t.SentAfter }

// Attempt is one transmission of a request. Times count from the start of the history.
type Attempt struct {
	Endpoint     string
	Call, Return time.Duration
	Timing
	Reply
}

// Operation is a request with its attempts, in order. A write has several only under an idempotency key.
type Operation struct {
	Request
	Attempts []Attempt
}

// Event marks a point in the history, such as the injection of a fault.
type Event struct {
	Time        time.Duration
	Description string
}

// History is the complete record of a run.
type History struct {
	Operations []*Operation
	Feeds      []*Feed
	Events     []Event
	// LoadDuration is the time at which the load ended and the final reads began.
	LoadDuration time.Duration
}

func (r *Request) isWrite() bool {
	return r.Kind == KindPut || r.Kind == KindDelete || r.Kind == KindRenew || r.Kind == KindIncrement
}

func (r *Request) getStaleness() time.Duration { return time.Duration(r.CacheTTLSeconds) * time.Second }

// GetResult merges the attempts. A write lasts from its first attempt to its first definite reply. A read is its last
// attempt, and starts earlier by the staleness that it permits, so that every check also verifies that bound. A read of
// the past has the time that it names.
func (o *Operation) GetResult() Attempt {
	result := o.Attempts[len(o.Attempts)-1]
	if o.AsOf != 0 {
		result.Call, result.Return = o.AsOfTime-pastTolerance, min(result.Return, o.AsOfTime+pastTolerance)
		return result
	}
	if !o.isWrite() {
		result.Call -= o.getStaleness()
		return result
	}
	for _, attempt := range o.Attempts {
		if attempt.Outcome.isDefinite() {
			result = attempt
			break
		}
		if attempt.Outcome == OutcomeUnknown {
			result = attempt
			result.Return = never
		}
	}
	result.Call = o.Attempts[0].Call
	return result
}

// getVisibleBy returns a time by which every read had to show the result's state. For a read of the past that is its true
// return, because a write has the time of its proposal, and other reads see it only from its commit on.
func (o *Operation) getVisibleBy() time.Duration {
	if o.AsOf != 0 {
		return o.Attempts[len(o.Attempts)-1].Return
	}
	return o.GetResult().Return
}

// String describes the operation on one line.
func (o *Operation) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%s %s/%s%s", o.Kind, o.Tenant, o.Key, o.Prefix)
	appendIf := func(condition bool, format string, value any) {
		if condition {
			fmt.Fprintf(&text, format, value)
		}
	}
	appendIf(o.Kind == KindPut, " hash=%.8s", o.Hash)
	appendIf(o.Form != "", " form=%s", o.Form)
	appendIf(o.Range != "", " %s", o.Range)
	appendIf(o.SourceKey != "", " source=%s", o.SourceKey)
	appendIf(o.IsByHash, " by-hash=%t", true)
	appendIf(o.Increment != 0, " increment=%#x", o.Increment)
	appendIf(o.IsAtomic, " atomic=%t", true)
	appendIf(o.MirrorIndex != 0, " mirror=%d", o.MirrorIndex)
	appendIf(o.IsScoped, " scoped=%t", true)
	appendIf(o.Denial != "", " token=%s", o.Denial)
	appendIf(o.AsOf != 0, " as-of=%.3fs", o.AsOfTime.Seconds())
	appendIf(o.End != "", " bounds=%q", []string{o.Start, o.End})
	appendIf(o.IsReverse, " reverse=%t", true)
	appendIf(o.BackupID != "", " backup=%s", o.BackupID)
	appendIf(o.TTLSeconds != 0, " ttl=%d", o.TTLSeconds)
	appendIf(o.CacheTTLSeconds != 0, " cache-ttl=%d", o.CacheTTLSeconds)
	appendIf(o.IfMatchVersion != 0, " if-match=%d", o.IfMatchVersion)
	appendIf(o.IfAbsent, " if-none-match=%s", "*")
	appendIf(o.IdempotencyKey != "", " idempotency-key=%s", o.IdempotencyKey)
	const maxPrintedAttempts = 4
	for _, attempt := range o.Attempts[max(0, len(o.Attempts)-maxPrintedAttempts):] {
		fmt.Fprintf(&text, " [%.3fs..%.3fs %s %d %s", attempt.Call.Seconds(), attempt.Return.Seconds(),
			attempt.Endpoint, attempt.Status, attempt.Outcome)
		appendIf(attempt.Version != 0, " version=%d", attempt.Version)
		appendIf(attempt.ValueHash != Hash{}, " hash=%.8s", attempt.ValueHash)
		appendIf(attempt.Number != 0, " number=%#x", attempt.Number)
		appendIf(attempt.Copies != nil, " copies=%v", attempt.Copies)
		appendIf(attempt.Error != "", " %s", attempt.Error)
		text.WriteString("]")
	}
	return text.String()
}

// CountDomains returns the number of distinct failure domains among copies.
func CountDomains(copies []Copy) int {
	domains := map[string]bool{}
	for _, located := range copies {
		domains[located.Domain] = true
	}
	return len(domains)
}

// entryTable makes equal list entries share memory: a long history lists each key many times.
type entryTable map[Entry]*Entry

func (t entryTable) internEntries(operation *Operation) {
	for _, attempt := range operation.Attempts {
		for i, entry := range attempt.Entries {
			if t[*entry] == nil {
				t[*entry] = entry
			}
			attempt.Entries[i] = t[*entry]
		}
	}
}
