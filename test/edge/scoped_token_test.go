package edge_test

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/test/testcluster"
)

func TestScopedTokensThroughTheEdgeProcess(t *testing.T) {
	testcluster.AcquireSlot(t)
	h, ctx := startHost(t, 1), t.Context()
	owner, cached := connect(t, h.Token, h.nativeURL), &client.GetOptions{CacheTTL: time.Hour}
	createToken := func(key string, operation client.Operation, ttl time.Duration) *client.ScopedToken {
		token, err := owner.CreateScopedToken(ctx, client.Scope{Key: key, Operations: []client.Operation{operation}, TTL: ttl})
		require.NoError(t, err)
		return token
	}
	requireValue := func(reader *client.Client, key, expected string) {
		t.Helper()
		for range 2 { // The second get is a hit.
			item, err := reader.Get(ctx, key, cached)
			require.NoError(t, err)
			require.Equal(t, expected, string(item.Value))
		}
	}
	longKey := strings.Repeat("\x01", client.MaxKeyBytes)
	for _, key := range []string{"shared", "secret", longKey} {
		_, err := owner.Put(ctx, key, []byte("old"), nil)
		require.NoError(t, err)
		requireValue(owner, key, "old")
	}

	t.Run("a cached key outside of the scope is refused", func(t *testing.T) {
		reader := connect(t, createToken(longKey, client.OperationRead, 0).Token, h.nativeURL)
		requireValue(reader, longKey, "old")
		_, err := reader.Get(ctx, "secret", cached)
		require.ErrorIs(t, err, client.ErrForbidden)
	})

	t.Run("a token that may only write invalidates the cache", func(t *testing.T) {
		writer := connect(t, createToken("shared", client.OperationWrite, 0).Token, h.nativeURL)
		_, err := writer.Put(ctx, "shared", []byte("new"), nil)
		require.NoError(t, err)
		requireValue(owner, "shared", "new")
		_, err = writer.Get(ctx, "shared", cached)
		require.ErrorIs(t, err, client.ErrForbidden)
	})

	t.Run("a hit ends with its token", func(t *testing.T) {
		token := createToken("secret", client.OperationRead, time.Second)
		reader := connect(t, token.Token, h.nativeURL)
		_, _ = reader.Get(ctx, "secret", cached) // On a slow machine, the token has expired already.
		time.Sleep(time.Until(time.Unix(token.ExpiresAt, 0)))
		_, err := reader.Get(ctx, "secret", cached)
		require.ErrorIs(t, err, client.ErrUnauthorized)
	})

	t.Run("only a scoped token may be in a URL", func(t *testing.T) {
		for token, expected := range map[string]int{createToken("link", client.OperationWrite, 0).Token: 200, h.Token: 401} {
			request, err := http.NewRequestWithContext(ctx, http.MethodPut, h.nativeURL+"/v1/key?access_token="+token+"&key=link", strings.NewReader("value"))
			require.NoError(t, err)
			response, err := http.DefaultClient.Do(request)
			require.NoError(t, err)
			content, _ := io.ReadAll(response.Body)
			require.NoError(t, response.Body.Close())
			require.Equal(t, expected, response.StatusCode, "%s", content)
		}
		requireValue(owner, "link", "value")
	})
}
