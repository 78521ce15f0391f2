package history

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var (
	absentReply   = Reply{Outcome: OutcomeNotFound}
	noSourceReply = Reply{Outcome: OutcomeRejected, Status: http.StatusNotFound}
)

func makeWriteReply(version uint64) Reply { return Reply{Outcome: OutcomeOK, Version: version} }

func (b *builder) copyKey(replies ...Reply) {
	b.add(Request{Kind: KindPut, Key: "copy", Hash: sumText("a"), SourceKey: "k"}, replies...)
}

func (b *builder) renewKey(ttlSeconds int, reply Reply) {
	b.add(Request{Kind: KindRenew, Key: "k", TTLSeconds: ttlSeconds}, reply)
}

func (b *builder) addRestoredKey(backupStart time.Duration, reply Reply) {
	b.add(Request{Kind: KindGet, Key: "k", BackupID: "backup"}, reply).Attempts[0].Call = backupStart
}

func TestCheckJudgesCopiesRenewalsAndBackups(t *testing.T) {
	restoredA := Reply{Outcome: OutcomeOK, ValueHash: sumText("a"), HasExpiry: true}
	// Each case follows a put of "a" with version 1 and a TTL of 5 s under the key "k". A case that expects no promise is legal.
	for _, testCase := range []plantedCase{
		{"copy outlives its source", "", func(b *builder) { b.copyKey(makeWriteReply(2)); b.deleteKey("k", OutcomeOK); b.getKey("copy", "a", 2) }},
		{"unknown copy takes effect after a 404", "", func(b *builder) {
			b.deleteKey("k", OutcomeUnknown)
			b.copyKey(unknownReply, noSourceReply)
			b.getKey("copy", "a", 2)
		}},
		{"copy of another value", PromiseHashes, func(b *builder) { b.copyKey(makeWriteReply(2)); b.getKey("copy", "value", 2) }},
		{"copy finds no live source", PromiseDurable, func(b *builder) { b.copyKey(noSourceReply) }},
		{"copy takes effect despite 404", PromiseRefusals, func(b *builder) { b.copyKey(noSourceReply); b.getKey("copy", "a", 2) }},
		{"repeated copy gets 404", PromiseAtMostOnce, func(b *builder) { b.copyKey(makeWriteReply(2), noSourceReply) }},

		{"renewal extends the TTL", "", func(b *builder) { b.renewKey(20, makeWriteReply(2)); b.now += 10 * time.Second; b.getKey("k", "a", 2) }},
		{"unknown renewal extends the TTL", "", func(b *builder) { b.renewKey(20, unknownReply); b.now += 10 * time.Second; b.getKey("k", "a", 2) }},
		{"unknown renewal shortens the TTL", "", func(b *builder) { b.renewKey(1, unknownReply); b.now += time.Second; b.getAbsentKey("k") }},
		{"lost renewal", PromiseExpiry, func(b *builder) { b.renewKey(20, makeWriteReply(2)); b.now += 10 * time.Second; b.getAbsentKey("k") }},
		{"shortened TTL ignored", PromiseExpiry, func(b *builder) { b.renewKey(1, makeWriteReply(2)); b.now += 4 * time.Second; b.getKey("k", "a", 2) }},
		{"version before a renewal", PromiseExpiry, func(b *builder) { b.renewKey(20, makeWriteReply(2)); b.getKey("k", "a", 1) }},
		{"renewal keeps the version", PromiseExpiry, func(b *builder) { b.renewKey(20, makeWriteReply(1)) }},
		{"renewal changes the value", PromiseExpiry, func(b *builder) { b.renewKey(20, makeWriteReply(2)); b.getKey("k", "b", 2) }},
		{"refused renewal applied", PromiseExpiry, func(b *builder) { b.renewKey(20, rejectedReply); b.getKey("k", "a", 2) }},
		{"renewal applied twice", PromiseExpiry, func(b *builder) { b.renewKey(20, unknownReply); b.getKey("k", "a", 2); b.getKey("k", "a", 3) }},
		{"renewal of an absent key", PromiseExpiry, func(b *builder) { b.now += 5 * time.Second; b.getAbsentKey("k"); b.renewKey(20, makeWriteReply(2)) }},

		{"key replaced during a backup", "", func(b *builder) { b.putKey("k", "b", 2); b.addRestoredKey(0, restoredA) }},
		{"backup lacks a key", PromiseDurable, func(b *builder) { b.addRestoredKey(b.now+1, absentReply) }},
		{"backup has a replaced value", PromiseLinearizable, func(b *builder) { b.putKey("k", "b", 2); b.addRestoredKey(b.now+1, restoredA) }},
		{"backup has a deleted key", PromiseNoRevival, func(b *builder) { b.deleteKey("k", OutcomeOK); b.addRestoredKey(b.now+1, restoredA) }},
		{"restore drops the expiry", PromiseExpiry, func(b *builder) { b.addRestoredKey(0, Reply{Outcome: OutcomeOK, ValueHash: sumText("a")}) }},

		{"slow upload", "", func(b *builder) {
			b.putKey("k", "b", 2).Attempts[0].Timing = Timing{SentAfter: time.Second, RepliedAfter: time.Second + maxReplyDelay}
		}},
		{"reply starts late", PromiseReplies, func(b *builder) { b.getKey("k", "a", 1).Attempts[0].RepliedAfter = maxReplyDelay + time.Millisecond }},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			options := GetDefaultOptions()
			options.StableEndpoints = []string{"gateway"}
			report := Check(buildHistory(func(b *builder) { b.putKey("k", "a", 1).TTLSeconds = 5; testCase.addCase(b) }), options)
			if testCase.expected == "" {
				require.Empty(t, report.ListViolations(), report)
			} else {
				require.Contains(t, report.ListViolations(), testCase.expected, report)
			}
		})
	}
}

// newMockRecorder returns a recorder whose gateway answers every request with body, under a Content-Length of declaredSize.
func newMockRecorder(t *testing.T, body string, declaredSize int) *Recorder {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Length", fmt.Sprint(declaredSize))
		_, _ = writer.Write([]byte(body))
	}))
	t.Cleanup(server.Close)
	recorder, err := NewRecorder(t.Context(), Admin{HTTPClient: NewHTTPClient(), Endpoints: []string{server.URL}}, NativeDriver{}, 0)
	require.NoError(t, err)
	return recorder
}

func TestCheckComparesTheBytesOfStreams(t *testing.T) {
	for _, testCase := range []struct {
		body         string
		declaredSize int
		isLegal      bool
	}{{"abcd", 4, true}, {"ab", 4, true}, {"ax", 4, false}, {"ab", 2, false}, {"bcde", 4, false}} {
		recorder := newMockRecorder(t, testCase.body, testCase.declaredSize)
		recorder.Send("", Request{Kind: KindGet, Key: "k", Form: FormStream}, []byte("abcd"))
		var verdict Verdict
		analyzeHistory(recorder.GetHistory(), GetDefaultOptions()).checkHashes(&verdict)
		require.Equal(t, testCase.isLegal, verdict.ViolationCount == 0, "%+v", testCase)
	}
}

func TestCheckCatchesWrongPrefixDeletes(t *testing.T) {
	recorder := newMockRecorder(t, "{}", 2)
	recorder.deleteByPrefix("tenant", "k/", 1, []Entry{{Key: "k/a"}, {Key: "k/b"}})
	recorder.deleteVersions("tenant", Entry{Key: "k/outdated"}, []Entry{{Key: "k/c"}})
	for key, expected := range map[string]Promise{"k/b": PromiseNoRevival, "k/c": PromiseNoRevival, "k0": PromiseDurable, "k/outdated": PromiseDurable} {
		report := Check(buildHistory(func(b *builder) {
			b.putKey(key, "a", 1)
			for _, operation := range recorder.GetHistory().Operations {
				b.add(operation.Request, operation.GetResult().Reply)
			}
			if expected == PromiseDurable {
				b.getAbsentKey(key)
			} else {
				b.getKey(key, "a", 1)
			}
		}), GetDefaultOptions())
		require.Contains(t, report.ListViolations(), expected, key)
	}
}
