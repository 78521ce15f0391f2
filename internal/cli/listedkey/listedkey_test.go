package listedkey

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/internal/cluster/body"
)

func TestItemHasTheStoredContentType(t *testing.T) {
	for _, stored := range []string{"", DefaultContentType, "text/plain"} {
		for _, lastVersion := range []uint64{1, 2, 3, 100} {
			buildEntry := func(version uint64) client.Entry {
				entry := client.Entry{Key: "key", Version: version, Hash: body.Sum([]byte{byte(version)}).String(), Size: 1, ContentType: stored}
				if version == 1 && lastVersion > 1 {
					entry.ContentType = "image/png"
				}
				return entry
			}
			var requestCount atomic.Uint64
			gateway := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				current := buildEntry(min(1+requestCount.Add(1), lastVersion)) // A put precedes each request.
				writer.Header().Set("X-Certkv", "1")
				if request.URL.Path == "/v1/keys" {
					_ = json.NewEncoder(writer).Encode(client.Page{Entries: []client.Entry{current}})
					return
				}
				writer.Header().Set("Content-Type", cmp.Or(current.ContentType, DefaultContentType))
				writer.Header().Set("ETag", fmt.Sprint(current.Version))
				writer.Header().Set("X-Content-Hash", current.Hash)
				writer.Header().Set("X-Content-Size", "1")
				_, _ = writer.Write([]byte{byte(current.Version)})
			}))
			t.Cleanup(gateway.Close)
			tenant, err := client.New(client.Config{Endpoints: []string{gateway.URL}, Token: "token"})
			require.NoError(t, err)
			t.Cleanup(tenant.Close)
			item, err := GetItem(t.Context(), tenant, buildEntry(1))
			require.NoError(t, err)
			require.Equal(t, buildEntry(uint64(item.Value[0])), item.Entry, "last version %d", lastVersion)
		}
	}
}
