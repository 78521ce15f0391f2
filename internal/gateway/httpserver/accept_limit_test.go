package httpserver

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWaitingHandshakesLimitAcceptsUnlessTheServerStops(t *testing.T) {
	s := &Server{}
	require.Zero(t, s.getAcceptRate(maxWaitingHandshakes))
	require.Equal(t, handshakeAcceptRate, s.getAcceptRate(maxWaitingHandshakes+1))
	s.isDraining.Store(true)
	require.Zero(t, s.getAcceptRate(maxWaitingHandshakes+1))
}

func TestDeferredRequestsAreClassifiedByTheirTokens(t *testing.T) {
	classify := func(target, field string) uint64 {
		return classifyRequest([]byte("GET " + target + " HTTP/1.1\r\nHost: test\r\n" + field + "\r\n\r\n"))
	}
	first := classify("/v1/keys/a", "Authorization: Bearer first")
	require.Equal(t, first, classify("/v1/keys/b", "authorization: Bearer first"))
	require.NotEqual(t, first, classify("/v1/keys/a", "Authorization: Bearer second"))
	require.NotContains(t, []uint64{first, classifyRequest(nil)}, classify("/readyz", "Accept: */*"))
}
