package history

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClassifyExchange(t *testing.T) {
	retryHeader := http.Header{"Retry-After": {"1"}}
	for _, testCase := range []struct {
		name        string
		result      exchange
		expected    Outcome
		isMalformed bool
	}{
		{"failed dial", exchange{err: errors.New("connection refused")}, OutcomeRejected, false},
		{"lost connection", exchange{err: io.EOF, connectionCount: 1}, OutcomeUnknown, false},
		{"503", exchange{status: 503, header: retryHeader, connectionCount: 1}, OutcomeRejected, false},
		{"503 after a transparent retry", exchange{status: 503, header: retryHeader, connectionCount: 2}, OutcomeUnknown, false},
		{"429 without Retry-After", exchange{status: 429, connectionCount: 1}, OutcomeRejected, true},
		{"504", exchange{status: 504, connectionCount: 1}, OutcomeUnknown, false},
		{"500", exchange{status: 500, connectionCount: 1}, OutcomeUnknown, true},
		{"412 without a condition", exchange{status: 412, connectionCount: 1}, OutcomeUnknown, true},
	} {
		reply := classifyExchange(&Request{Kind: KindPut}, testCase.result, nil)
		require.Equal(t, testCase.expected, reply.Outcome, testCase.name)
		require.Equal(t, testCase.isMalformed, reply.IsMalformed, testCase.name)
	}
}

func TestTimingExcludesWaitForReply(t *testing.T) {
	const replyDelay = 100 * time.Millisecond
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { time.Sleep(replyDelay) }))
	defer server.Close()
	start := time.Now()
	result := sendHTTP(t.Context(), NewHTTPClient(), server.URL, "token", HTTPRequest{Method: http.MethodGet, Target: "/"})
	require.NoError(t, result.err)
	require.Positive(t, result.timing.ConnectedAfter)
	require.GreaterOrEqual(t, result.timing.SentAfter, result.timing.ConnectedAfter)
	require.GreaterOrEqual(t, time.Since(start)-result.timing.SentAfter, replyDelay)
}

func TestNativeDriverRejectsAttributesOfAnotherPut(t *testing.T) {
	withAttributes, withoutAttributes, other := Hash{2}, Hash{1}, Hash{4}
	for _, testCase := range []struct {
		hash, metadataHash Hash
		isValid            bool
	}{{withAttributes, withAttributes, true}, {withAttributes, other, false}, {withoutAttributes, other, false}} {
		header := NativeDriver{}.EncodeRequest(&Request{Kind: KindPut, Hash: testCase.metadataHash}, nil).Header
		header.Set("ETag", `"1"`)
		header.Set("X-Content-Hash", testCase.hash.String())
		err := NativeDriver{}.DecodeReply(&Request{Kind: KindGet}, header, nil, new(Reply))
		require.Equal(t, testCase.isValid, err == nil, "get: %v", err)

		page := fmt.Appendf(nil, `{"keys":[{"hash":"%s","metadata":%s}]}`, testCase.hash, formatMetadata(testCase.metadataHash))
		err = NativeDriver{}.DecodeReply(&Request{Kind: KindList}, nil, page, new(Reply))
		require.Equal(t, testCase.isValid, err == nil, "list: %v", err)
	}
}
