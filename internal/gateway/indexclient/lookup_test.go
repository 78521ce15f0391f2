package indexclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestLifetimeEndsAtTheFirstExpiry(t *testing.T) {
	lookup := &Lookup{timeMs: 1000, elapsedMs: 100}
	require.EqualValues(t, 50, lookup.GetLifetimeMs(&wire.Head{ExpiresAtMs: 1050, ElapsedExpiryMs: 160}))
	require.EqualValues(t, 40, lookup.GetLifetimeMs(&wire.Head{ExpiresAtMs: 1050, ElapsedExpiryMs: 140}))
	require.EqualValues(t, 30, lookup.GetLifetimeMs(&wire.Head{ExpiresAtMs: 1050, ElapsedExpiryMs: 140, EarliestExpiryMs: 1030}))
	require.Zero(t, lookup.GetLifetimeMs(&wire.Head{ExpiresAtMs: 1050, ElapsedExpiryMs: 90}))
	require.Zero(t, (&Lookup{timeMs: 1000}).GetLifetimeMs(&wire.Head{ExpiresAtMs: 1050, ElapsedExpiryMs: 160}))
	require.Zero(t, (&Lookup{}).GetLifetimeMs(&wire.Head{ExpiresAtMs: 1050}))
}
