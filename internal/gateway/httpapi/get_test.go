package httpapi

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httputil"
	"regexp"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/encoding/stream"
	"github.com/corvane/certkv/internal/gateway/gatewaytest"
)

// With the race detector, a buffer that was recycled before its response was written is sent as zeros.
func TestFetchedValueOutlivesItsResponseAndItsBuffer(t *testing.T) {
	for _, length := range []int{10, len(gatewaytest.Value)} {
		connection := connectToNewServer(t)
		responses := bufio.NewReader(connection)
		for _, source := range []string{"storage node", "cache"} {
			_, err := fmt.Fprintf(connection, "GET /v1/keys/%s HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer %s\r\nRange: bytes=0-%d\r\n\r\n",
				gatewaytest.ValueKey, gatewaytest.Tenants[0], length-1)
			require.NoError(t, err)
			response, err := http.ReadResponse(responses, nil)
			require.NoError(t, err)
			value, err := io.ReadAll(response.Body)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.True(t, bytes.Equal(gatewaytest.Value[:length], value), "%d bytes from the %s start with %.100q", length, source, value)
		}
	}
}

func TestTargetWithFragmentIsRefused(t *testing.T) {
	_, address := startServer(t)
	for _, target := range []string{"/v1/keys?prefix=user#1", "/v1/key?key=a#b", "/v1/keys/a?from_key=b#c", "/v1/keys/a#b", "http://test/v1/keys/a#b"} {
		require.Regexp(t, "(?s)^HTTP/1.1 400.*contains #", readResponse(t, sendRequest(t, address, "GET "+target, "\r\n")), target)
	}
}

func TestTargetNamesItsKeyWithoutNormalization(t *testing.T) {
	_, address := startServer(t)
	for _, prefix := range []string{"", "http://test"} {
		for _, key := range []string{"a//b", "a/../b", "a/http://b/c"} {
			require.Contains(t, readResponse(t, sendRequest(t, address, "HEAD "+prefix+"/v1/keys/"+key, "\r\n")), key+"\r\n")
		}
	}
}

// The requests share their messages, and each loses its header while it waits for its lookup.
func TestPipelinedGetsKeepTheirOwnOptions(t *testing.T) {
	tests := []struct {
		method, fields   string
		status           int
		expectedResponse string
	}{
		{http.MethodGet, "Range: bytes=1-3\r\n", http.StatusPartialContent, "\r\n\r\n123"},
		{http.MethodHead, "X-Server-Timing: 1\r\n", http.StatusOK, "Server-Timing: "},
		{http.MethodGet, "Range: bytes=1-3\r\nIf-Range: \"2\"\r\n", http.StatusOK, "Content-Length: 60000"},
		{http.MethodGet, "If-None-Match: \"1\"\r\n", http.StatusNotModified, `Etag: "1"`},
		{http.MethodGet, "If-Match: \"7\"\r\n", http.StatusPreconditionFailed, `If-Match is \"7\"`},
		{http.MethodGet, "Range: bytes=60000-\r\n", http.StatusRequestedRangeNotSatisfiable, "bytes=60000-"},
		{http.MethodGet, "Connection: close\r\n", http.StatusOK, "Connection: close"},
	}
	var requests []byte
	for _, test := range tests {
		requests = fmt.Appendf(requests, "%s /v1/keys/%s HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer %s\r\n%s\r\n",
			test.method, gatewaytest.ValueKey, gatewaytest.Tenants[0], test.fields)
	}
	connection := connectToNewServer(t)
	_, err := connection.Write(requests)
	require.NoError(t, err)
	responses := bufio.NewReader(connection)
	for _, test := range tests {
		response, err := http.ReadResponse(responses, &http.Request{Method: test.method})
		require.NoError(t, err)
		text, err := httputil.DumpResponse(response, true)
		require.NoError(t, errors.Join(err, response.Body.Close()))
		require.Equal(t, test.status, response.StatusCode, test.fields)
		require.Contains(t, string(text), test.expectedResponse)
		require.Equal(t, test.method == http.MethodHead, response.Header.Get("Server-Timing") != "", test.fields)
	}
}

// sendSmallGets starts count gets on a stream before it reads any response.
func sendSmallGets(t *testing.T, dialer *stream.Dialer, count int) {
	authorization, calls := "Bearer "+gatewaytest.Tenants[0], make([]stream.Call, count)
	header := []byte("GET /v1/keys/" + gatewaytest.SmallValueKey + "\r\nAuthorization: " + authorization + "\r\n")
	for index := range calls {
		request := stream.Request{Header: header, WaitsForCredit: true}
		require.NoError(t, dialer.Start(t.Context(), &calls[index], request, func() string { return authorization }))
	}
	for index := range calls {
		response, err := io.ReadAll(&calls[index])
		require.NoError(t, errors.Join(err, calls[index].Close()))
		require.True(t, bytes.HasSuffix(response, []byte("\r\n\r\n"+gatewaytest.SmallValue)), "the response is %q", response)
	}
}

func openStream(t *testing.T, address string) *stream.Dialer {
	dialer := stream.NewDialer(&http.Transport{}, "http://"+address)
	t.Cleanup(dialer.Close)
	return dialer
}

// The burst is several times a lane's window.
func TestGetsThatWaitInTheBacklogAreAnswered(t *testing.T) {
	_, address := startServer(t)
	sendSmallGets(t, openStream(t, address), 4000)
}

// countRequestAllocations returns the profiled allocations of the code that runs once for each request.
func countRequestAllocations() (count int64) {
	runtime.GC() // The profile is that of the previous collection.
	runtime.GC()
	records := make([]runtime.MemProfileRecord, 1<<16)
	recordCount, _ := runtime.MemProfile(records, true)
	isPerRequest := regexp.MustCompile(`\.(callHandler|FinishRequest|finishStreamed|writeResponse|readStreamedHeader)$`)
	for _, record := range records[:recordCount] {
		var names []string
		for frames, hasMore := runtime.CallersFrames(record.Stack()), true; hasMore; {
			var frame runtime.Frame
			frame, hasMore = frames.Next()
			names = append(names, frame.Function)
		}
		isPooled := slices.ContainsFunc(names, func(name string) bool {
			return strings.HasPrefix(name, "sync.(*Pool)") || strings.Contains(name, "/buffer.") || strings.Contains(name, "Batcher")
		})
		if slices.ContainsFunc(names, isPerRequest.MatchString) && !isPooled {
			count += record.AllocObjects
		}
	}
	return count
}

func TestGetOfASmallValueAllocatesNothing(t *testing.T) {
	if information, _ := debug.ReadBuildInfo(); slices.Contains(information.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		t.Skip("with the race detector, pools drop their objects")
	}
	defer func(rate int) { runtime.MemProfileRate = rate }(runtime.MemProfileRate)
	runtime.MemProfileRate = 1
	const count = 2000
	_, address := startServer(t)
	dialer, connection := openStream(t, address), connect(t, address)
	responses := bufio.NewReader(connection)
	for name, sendGet := range map[string]func(){
		"stream": func() { sendSmallGets(t, dialer, 1) },
		"HTTP": func() {
			_, err := fmt.Fprintf(connection, "GET /v1/keys/%s HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer %s\r\n\r\n",
				gatewaytest.SmallValueKey, gatewaytest.Tenants[0])
			require.NoError(t, err)
			response, err := http.ReadResponse(responses, nil)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Equal(t, http.StatusOK, response.StatusCode)
		},
	} {
		previousCount := countRequestAllocations()
		for range count {
			sendGet()
		}
		require.Less(t, countRequestAllocations()-previousCount, int64(count/4), name)
	}
}
