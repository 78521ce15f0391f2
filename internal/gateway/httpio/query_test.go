package httpio

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/gateway/httpserver"
)

func TestTargetWithFragmentIsRefused(t *testing.T) {
	for _, target := range []string{"/v1/keys?prefix=user#1", "/v1/key?key=a#b", "/v1/keys/a?from_key=b#c", "/v1/keys/a#b"} {
		exchange := &httpserver.Exchange{}
		exchange.Request.Header.SetRequestURI(target)
		require.NoError(t, exchange.Target.Parse([]byte("gateway"), []byte(target)))
		query, err := ParseQuery(exchange)
		require.ErrorContains(t, err, "contains #", "target %s has the query %v", target, query)
	}
}
