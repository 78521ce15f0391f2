package history

import (
	"context"
	"io"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// truncationCase has a get from second 10 to 12 of the value of source, and another write.
type truncationCase struct {
	source, write *Operation
	response      exchange
}

func makeWriteAttempts(second int, version uint64) []Attempt {
	call := time.Duration(second) * time.Second
	return []Attempt{{Call: call, Return: call + time.Millisecond, Reply: Reply{Outcome: OutcomeOK, Version: version}}}
}

func TestOnlyAConcurrentRemovalExplainsATruncatedGet(t *testing.T) {
	deletion, laterAttempts := Request{Kind: KindDelete, Key: "a"}, makeWriteAttempts(13, 6)
	for name, testCase := range map[string]struct {
		edit     func(c *truncationCase)
		expected bool
	}{
		"concurrent put":          {func(*truncationCase) {}, true},
		"concurrent delete":       {func(c *truncationCase) { c.write.Request = deletion }, true},
		"concurrent expiry":       {func(c *truncationCase) { c.source.TTLSeconds, c.write.Attempts = 6, laterAttempts }, true},
		"later expiry":            {func(c *truncationCase) { c.source.TTLSeconds, c.write.Attempts = 8, laterAttempts }, false},
		"expiry of another value": {func(c *truncationCase) { c.write.TTLSeconds, c.write.Attempts = 10, makeWriteAttempts(1, 4) }, false},
		"the value's own put":     {func(c *truncationCase) { c.source.Attempts, c.write.Attempts = makeWriteAttempts(10, 5), laterAttempts }, false},
		"put of a lower version":  {func(c *truncationCase) { c.source.Attempts = makeWriteAttempts(11, 7) }, false},
		"delete before the put": {func(c *truncationCase) {
			c.source.Attempts, *c.write = makeWriteAttempts(11, 5), Operation{deletion, makeWriteAttempts(10, 0)}
		}, false},
		"earlier put":      {func(c *truncationCase) { c.write.Attempts = makeWriteAttempts(6, 6) }, false},
		"later put":        {func(c *truncationCase) { c.write.Attempts = laterAttempts }, false},
		"renewal":          {func(c *truncationCase) { c.write.Kind = KindRenew }, false},
		"other key":        {func(c *truncationCase) { c.write.Key = "b" }, false},
		"other tenant":     {func(c *truncationCase) { c.write.Tenant = "other" }, false},
		"failed condition": {func(c *truncationCase) { c.write.Attempts[0].Outcome = OutcomePreconditionFailed }, false},
		"unstreamed value": {func(c *truncationCase) { c.source.Size = 128 << 10 }, false},
		"unknown value":    {func(c *truncationCase) { c.source.Hash = Hash{3} }, false},
		"stalled response": {func(c *truncationCase) { c.response.err = context.DeadlineExceeded }, false},
		"reset connection": {func(c *truncationCase) { c.response.err = syscall.ECONNRESET }, false},
		"no response":      {func(c *truncationCase) { c.response.status, c.response.header = 0, nil }, false},
		"status 503":       {func(c *truncationCase) { c.response.status, c.response.err = http.StatusServiceUnavailable, nil }, false},
		"malformed reply":  {func(c *truncationCase) { c.response.header.Set("X-Content-Hash", Hash{1}.String()[:62]+"xx") }, false},
	} {
		c := &truncationCase{
			source: &Operation{Request{Kind: KindPut, Key: "a", Hash: Hash{1}, Size: 1 << 20}, makeWriteAttempts(5, 5)},
			write:  &Operation{Request{Kind: KindPut, Key: "a", Hash: Hash{2}}, makeWriteAttempts(11, 6)},
			response: exchange{
				status: http.StatusOK, header: http.Header{"X-Content-Hash": {Hash{1}.String()}}, err: io.ErrUnexpectedEOF, connectionCount: 1,
			},
		}
		testCase.edit(c)
		get := &Operation{Request: Request{Kind: KindGet, Key: "a"}}
		get.Attempts = []Attempt{{Call: 10 * time.Second, Return: 12 * time.Second, Reply: classifyExchange(&get.Request, c.response, nil)}}
		recorded := History{Operations: []*Operation{c.source, c.write, get}}
		require.Equal(t, testCase.expected, recorded.IsTruncatedByRemoval(get, get.Attempts[0]), name)
	}
}
