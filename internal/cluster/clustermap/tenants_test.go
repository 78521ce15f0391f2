package clustermap

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane/certkv/internal/cluster/wire"
)

const (
	stateActive = wire.TenantState_TENANT_STATE_ACTIVE
	statePurged = wire.TenantState_TENANT_STATE_PURGED
)

func hashTenantToken(tenantID uint64) TokenHash { return HashToken(fmt.Append(nil, tenantID)) }

func publishState(t require.TestingT, source *Tenants, tenantID uint64, state wire.TenantState) {
	hash := hashTenantToken(tenantID)
	tenant := &wire.Tenant{Id: tenantID, Name: fmt.Sprint(tenantID), State: state, Tokens: []*wire.Token{{Hash: hash[:]}}, ModifiedVersion: source.version + 1}
	require.NoError(t, source.Apply(&wire.TenantDelta{BaseVersion: source.version, Version: source.version + 1, Tenants: []*wire.Tenant{tenant}}))
}

func TestChurnKeepsTheDirectoryBounded(t *testing.T) {
	const liveCount, lifetimeCount = 100, 20_000
	source, current, paused := NewTenants(), NewTenants(), NewTenants()
	for tenantID := uint64(1); tenantID <= liveCount; tenantID++ {
		publishState(t, source, tenantID, stateActive)
	}
	require.NoError(t, current.Apply(source.BuildDelta(0)))
	require.NoError(t, paused.Apply(source.BuildDelta(0)))
	for tenantID := uint64(liveCount + 1); tenantID <= lifetimeCount; tenantID++ {
		for _, change := range []*wire.Tenant{{Id: tenantID}, {Id: tenantID - liveCount, State: statePurged}} {
			publishState(t, source, change.Id, change.State)
			delta := source.BuildDelta(current.version)
			require.Len(t, delta.Tenants, 1, "a follower that is up to date never gets the whole directory")
			require.NoError(t, current.Apply(delta))
		}
	}
	require.NoError(t, paused.Apply(source.BuildDelta(paused.version)))
	for _, tenants := range []*Tenants{source, current, paused} {
		require.Equal(t, source.GetSize(), tenants.GetSize())
		require.Len(t, tenants.table.byID, liveCount)
		require.Len(t, tenants.table.byName, liveCount)
		require.Len(t, tenants.table.grants, liveCount)
		require.Less(t, len(tenants.table.history), 3*liveCount)
		require.Less(t, tenants.table.text.Len(), 3*tenants.GetSize().ByteCount)
	}
}

func TestRestartedSourceReplacesAnOlderDirectoryAfterCompaction(t *testing.T) {
	source, paused, restarted := NewTenants(), NewTenants(), NewTenants()
	publishState(t, source, 1, stateActive)
	require.NoError(t, paused.Apply(source.BuildDelta(0)))
	publishState(t, source, 1, statePurged)
	require.NoError(t, restarted.Apply(source.BuildDelta(0)))
	for range 10 {
		publishState(t, restarted, 2, stateActive)
	}
	require.NoError(t, paused.Apply(restarted.BuildDelta(paused.version)))
	_, isGranted := paused.FindGrant(hashTenantToken(1))
	require.False(t, isGranted)
}

// Any node can be another's source, and a delta can arrive late, twice or never.
func TestFollowersHaveTheDirectoryOfTheirVersion(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const maxTenantID = 12
		nodes := []*Tenants{NewTenants(), NewTenants(), NewTenants(), NewTenants()}
		createdVersions, purgedVersions := map[uint64]uint64{}, map[uint64]uint64{}
		var deliveries []func() error
		t.Repeat(map[string]func(*rapid.T){
			"publish": func(t *rapid.T) {
				switch tenantID := rapid.Uint64Range(1, maxTenantID).Draw(t, "tenant_id"); {
				case createdVersions[tenantID] == 0:
					publishState(t, nodes[0], tenantID, stateActive)
					createdVersions[tenantID] = nodes[0].version
				case purgedVersions[tenantID] == 0:
					publishState(t, nodes[0], tenantID, statePurged)
					purgedVersions[tenantID] = nodes[0].version
				}
			},
			"poll": func(t *rapid.T) {
				source, follower := nodes[rapid.IntRange(0, 3).Draw(t, "source")], nodes[rapid.IntRange(1, 3).Draw(t, "follower")]
				delta := source.BuildDelta(follower.version)
				deliveries = append(deliveries, func() error { return follower.Apply(delta) })
				if rapid.Bool().Draw(t, "is_immediate") {
					require.NoError(t, follower.Apply(delta))
				}
			},
			"deliver": func(t *rapid.T) {
				if len(deliveries) > 0 {
					require.NoError(t, deliveries[rapid.IntRange(0, len(deliveries)-1).Draw(t, "delivery")]())
				}
			},
			"": func(t *rapid.T) {
				for _, node := range nodes {
					for tenantID, createdVersion := range createdVersions {
						expected := createdVersion <= node.version && (purgedVersions[tenantID] == 0 || purgedVersions[tenantID] > node.version)
						_, isGranted := node.FindGrant(hashTenantToken(tenantID))
						require.Equal(t, expected, isGranted, "token of tenant %d at version %d", tenantID, node.version)
						require.Equal(t, expected, node.FindByID(tenantID) != nil, "record of tenant %d at version %d", tenantID, node.version)
					}
				}
			},
		})
	})
}
