package objectstore

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestInterruptedResponseIsRepeated(t *testing.T) {
	for _, name := range []string{"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN", "AWS_REGION"} {
		t.Setenv(name, "test")
	}
	for _, isStalled := range []bool{false, true} {
		var isFaultPending atomic.Bool
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			content := "content"
			if request.URL.Query().Has("list-type") {
				content = "<ListBucketResult><Contents><Key>packs/a</Key><Size>7</Size></Contents></ListBucketResult>"
			}
			writer.Header().Set("Content-Type", "application/xml")
			writer.Header().Set("Content-Length", fmt.Sprint(len(content)))
			writer.Header().Set("Last-Modified", time.Unix(0, 0).UTC().Format(http.TimeFormat))
			if !isFaultPending.Swap(false) {
				fmt.Fprint(writer, content)
			} else if fmt.Fprint(writer, content[:3]); isStalled {
				writer.(http.Flusher).Flush()
				<-request.Context().Done()
			}
		}))
		t.Cleanup(server.Close)
		store, err := openBucket(server.URL+"/bucket", time.Second)
		require.NoError(t, err)

		isFaultPending.Store(true)
		content, err := store.Read(t.Context(), "packs/a")
		require.NoError(t, err)
		require.Equal(t, "content", string(content))
		isFaultPending.Store(true)
		objects, err := store.List(t.Context(), "packs")
		require.NoError(t, err)
		require.Equal(t, []Object{{"packs/a", 7}}, objects)
	}
}
