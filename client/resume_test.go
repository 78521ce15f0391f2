package client_test

import (
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/internal/cluster/body"
)

// truncatingWriter aborts its response after 4 bytes of the body.
type truncatingWriter struct{ http.ResponseWriter }

func (w truncatingWriter) Write(data []byte) (int, error) {
	count, err := w.ResponseWriter.Write(data[:min(len(data), 4)])
	if count < len(data) {
		w.ResponseWriter.(http.Flusher).Flush()
		panic(http.ErrAbortHandler)
	}
	return count, err
}

func TestGetResumesOnlyTheSameVersion(t *testing.T) {
	const older, newer = "0123456789", "abcdefg"
	serveValue := func(value, expectedRange string) http.HandlerFunc {
		return func(writer http.ResponseWriter, request *http.Request) {
			assert.Equal(t, expectedRange, request.Header.Get("Range"))
			writer.Header().Set("ETag", strconv.Quote(strconv.Itoa(len(value))))
			writer.Header().Set("X-Content-Hash", body.Sum([]byte(value)).String())
			writer.Header().Set("X-Content-Size", strconv.Itoa(len(value)))
			http.ServeContent(truncatingWriter{writer}, request, "", time.Time{}, strings.NewReader(value))
		}
	}
	ignoreIfRange := func(writer http.ResponseWriter, request *http.Request) {
		request.Header.Del("If-Range")
		serveValue(newer, "bytes=4-")(writer, request)
	}
	for name, testCase := range map[string]struct {
		second, third, fourth http.HandlerFunc
		expected              string
	}{
		"same version":           {serveValue(older, "bytes=4-"), respondWithError(503), serveValue(older, "bytes=8-"), older},
		"overwritten":            {serveValue(newer, "bytes=4-"), serveValue(newer, "bytes=4-"), nil, newer},
		"proxy ignores If-Range": {ignoreIfRange, serveValue(newer, ""), serveValue(newer, "bytes=4-"), newer},
	} {
		gateway := startGateway(t, serveValue(older, ""), testCase.second, testCase.third, testCase.fourth)
		item, err := newClient(t, client.Config{}, gateway).Get(t.Context(), "key", nil)
		require.NoError(t, err, name)
		require.Equal(t, testCase.expected, string(item.Value), name)
		require.EqualValues(t, len(testCase.expected), item.Version, name)
	}
}
