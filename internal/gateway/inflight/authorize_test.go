package inflight_test

import (
	"bytes"
	"cmp"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/gateway"
	"github.com/corvane/certkv/internal/gateway/gatewaytest"
	"github.com/corvane/certkv/internal/gateway/inflight"
	"github.com/corvane/certkv/internal/platform/eventloop"
)

var longKey = bytes.Repeat([]byte("k"), 100)

// accessChecker repeats the checks of a get's token.
type accessChecker struct {
	core      *gateway.Gateway
	task      *eventloop.Task
	operation gateway.Operation
}

func newAccessChecker(t testing.TB) *accessChecker {
	core := gatewaytest.Start(t)
	return &accessChecker{core: core, task: core.Loop.AdoptGoroutine()}
}

func (c *accessChecker) checkRead(token []byte) error {
	c.operation.Close()
	c.operation.Begin(c.core, c.task, gatewaytest.PromptInput{}, time.Now())
	grant, err := c.operation.Authenticate(token)
	c.operation.Tenant = grant.Tenant
	return cmp.Or(err, c.operation.Authorize(inflight.ActionRead, longKey))
}

// issueTokens returns distinct scoped tokens.
func (c *accessChecker) issueTokens(t testing.TB, count int) (tokens [][]byte) {
	for index := range count {
		require.NoError(t, c.checkRead([]byte(gatewaytest.Tenants[0])))
		scope := &clustermap.Scope{Key: "k", IsPrefix: true, Actions: inflight.ActionRead, MaxValueBytes: index, ExpiresAt: math.MaxUint32}
		token, err := c.operation.IssueScopedToken(scope)
		require.NoError(t, err)
		tokens = append(tokens, []byte(token))
	}
	return tokens
}

func TestKnownTokenIsCheckedWithoutAnAllocation(t *testing.T) {
	c := newAccessChecker(t)
	for _, token := range append(c.issueTokens(t, 1), []byte(gatewaytest.Tenants[0])) {
		var err error
		require.Zero(t, testing.AllocsPerRun(20_000, func() { err = c.checkRead(token) }), "token %.5s", token)
		require.NoError(t, err)
	}
}

func TestScopedTokenEndsByGroupTimeIfTheGatewayIsBehind(t *testing.T) {
	c := newAccessChecker(t)
	checkNewToken := func(expiresAt int64) error {
		require.NoError(t, c.checkRead([]byte(gatewaytest.Tenants[0])))
		token, err := c.operation.IssueScopedToken(&clustermap.Scope{IsPrefix: true, Actions: inflight.ActionRead, ExpiresAt: expiresAt})
		require.NoError(t, err)
		return c.checkRead([]byte(token))
	}
	require.ErrorContains(t, checkNewToken(time.Now().Add(gatewaytest.ClockLead/2).Unix()), "the scoped token expired")
	expiresAt, err := c.operation.ComputeTokenExpiry(600)
	require.NoError(t, err)
	require.NoError(t, checkNewToken(expiresAt))
	end := c.operation.LimitToTokenLifetime(time.Now().Add(time.Hour))
	require.WithinDuration(t, time.Now().Add(600*time.Second), end, time.Minute)
}

func BenchmarkTokenCheck(b *testing.B) {
	c := newAccessChecker(b)
	scoped := c.issueTokens(b, 200_000)
	for name, tokens := range map[string][][]byte{"tenant": {[]byte(gatewaytest.Tenants[0])}, "scoped": scoped[:1], "scoped-uncached": scoped} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for index := 0; b.Loop(); index++ {
				if err := c.checkRead(tokens[index%len(tokens)]); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
