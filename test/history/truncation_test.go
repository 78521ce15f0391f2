package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAConcurrentRemovalExplainsATruncatedGet(t *testing.T) {
	put, truncated := Request{Kind: KindPut, Key: "a"}, Reply{Outcome: OutcomeUnknown, Status: 200}
	for name, testCase := range map[string]struct {
		write        Request
		writeSecond  int
		writeOutcome Outcome
		getReply     Reply
		expected     bool
	}{
		"concurrent put":    {put, 11, OutcomeOK, truncated, true},
		"concurrent delete": {Request{Kind: KindDelete, Key: "a"}, 11, OutcomeOK, truncated, true},
		"concurrent expiry": {Request{Kind: KindPut, Key: "a", TTLSeconds: 5}, 6, OutcomeOK, truncated, true},
		"earlier put":       {put, 6, OutcomeOK, truncated, false},
		"later put":         {put, 13, OutcomeOK, truncated, false},
		"other key":         {Request{Kind: KindPut, Key: "b"}, 11, OutcomeOK, truncated, false},
		"other tenant":      {Request{Kind: KindPut, Tenant: "other", Key: "a"}, 11, OutcomeOK, truncated, false},
		"failed condition":  {put, 11, OutcomePreconditionFailed, truncated, false},
		"no response":       {put, 11, OutcomeOK, Reply{Outcome: OutcomeUnknown}, false},
		"status 503":        {put, 11, OutcomeOK, Reply{Outcome: OutcomeRejected, Status: 503}, false},
		"malformed reply":   {put, 11, OutcomeOK, Reply{Outcome: OutcomeUnknown, Status: 200, IsMalformed: true}, false},
	} {
		call := time.Duration(testCase.writeSecond) * time.Second
		write := &Operation{testCase.write, []Attempt{{Call: call, Return: call + time.Millisecond, Reply: Reply{Outcome: testCase.writeOutcome}}}}
		get := &Operation{Request{Kind: KindGet, Key: "a"}, []Attempt{{Call: 10 * time.Second, Return: 12 * time.Second, Reply: testCase.getReply}}}
		recorded := History{Operations: []*Operation{write, get}}
		require.Equal(t, testCase.expected, recorded.IsTruncatedByRemoval(get, get.Attempts[0]), name)
	}
}
