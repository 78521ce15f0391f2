package clustermap

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
)

func drawDelta(t *rapid.T, current *Map) *wire.MapDelta {
	epoch := current.Epoch + 1
	delta := &wire.MapDelta{BaseEpoch: current.Epoch, Epoch: epoch, PrefixLength: uint32(current.PrefixLength)}
	isDoubling := current.PlacementGroups == nil || current.PrefixLength < 3 && rapid.Bool().Draw(t, "isDoubling")
	if isDoubling {
		delta.PrefixLength++
	}
	for value := range uint32(1) << delta.PrefixLength {
		if isDoubling || rapid.Bool().Draw(t, "isChanged") {
			prefix := body.Prefix{Value: value, Length: uint8(delta.PrefixLength)}
			delta.PlacementGroups = append(delta.PlacementGroups, &wire.PlacementGroup{Prefix: prefix.Encode(), ModifiedEpoch: epoch})
		}
	}
	delta.Nodes = []*wire.Node{{Id: rapid.Uint32Range(1, 4).Draw(t, "nodeID"), ModifiedEpoch: epoch}}
	if rapid.Bool().Draw(t, "hasRoutes") {
		delta.Routes, delta.RoutesEpoch = []*wire.Route{{GroupId: uint32(epoch)}}, epoch
	}
	return delta
}

func TestDeltaFromAnyEpochReproducesTheMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		history := []*Map{{}}
		for range rapid.IntRange(1, 8).Draw(t, "epochCount") {
			current := history[len(history)-1]
			next, err := current.Apply(drawDelta(t, current))
			require.NoError(t, err)
			history = append(history, next)
		}
		newest := history[len(history)-1]
		for _, older := range history {
			updated, err := older.Apply(newest.BuildDelta(older.Epoch))
			require.NoError(t, err)
			require.True(t, newest.BuildDelta(0).EqualVT(updated.BuildDelta(0)), "from epoch %d", older.Epoch)
		}
	})
}

func TestDeltaWithAGapIsRefused(t *testing.T) {
	_, err := (&Map{Epoch: 3}).Apply(&wire.MapDelta{BaseEpoch: 4, Epoch: 5})
	require.ErrorContains(t, err, "base_epoch 4")
}

func TestTenantGroupsOwnSomeOfItsKeys(t *testing.T) {
	require.Empty(t, (&Map{}).ListTenantGroups(1))
	current := &Map{Routes: []*wire.Route{
		{GroupId: 5}, {Start: wire.AppendIndexKey(nil, 2, []byte("m")), GroupId: 3}, {Start: wire.AppendIndexKey(nil, 2, []byte("x")), GroupId: 5},
		{Start: wire.AppendIndexKey(nil, 3, nil), GroupId: 4},
	}}
	for tenantID, expected := range map[uint64][]uint32{1: {5}, 2: {3, 5}, 3: {4}, 4: {4}} {
		require.Equal(t, expected, current.ListTenantGroups(tenantID), "tenant %d", tenantID)
	}
}

func TestTenantDeltaRevokesTokensAndReusesNames(t *testing.T) {
	newTenant := func(id, version uint64, token string, state wire.TenantState) *wire.Tenant {
		hash := HashToken([]byte(token))
		return &wire.Tenant{Id: id, Name: "shop", ModifiedVersion: version, State: state, Tokens: []*wire.Token{{Hash: hash[:]}}}
	}
	source, follower := NewTenants(), NewTenants()
	apply := func(tenant *wire.Tenant) {
		require.NoError(t, source.Apply(&wire.TenantDelta{BaseVersion: tenant.ModifiedVersion - 1, Version: tenant.ModifiedVersion, Tenants: []*wire.Tenant{tenant}}))
	}
	apply(newTenant(1, 1, "first", wire.TenantState_TENANT_STATE_ACTIVE))
	require.NoError(t, follower.Apply(source.BuildDelta(0)))
	apply(newTenant(1, 2, "second", wire.TenantState_TENANT_STATE_ACTIVE))
	apply(newTenant(1, 3, "second", wire.TenantState_TENANT_STATE_DELETED))
	apply(newTenant(2, 4, "third", wire.TenantState_TENANT_STATE_ACTIVE))
	require.NoError(t, follower.Apply(source.BuildDelta(1)))

	for token, expected := range map[string]bool{"first": false, "second": false, "third": true} {
		_, isValid := follower.FindGrant(HashToken([]byte(token)))
		require.Equal(t, expected, isValid, token)
	}
	require.EqualValues(t, 2, follower.FindByName("shop").Id)
}

func TestGrantsSurviveCompactionOfSupersededRecords(t *testing.T) {
	newTokens := func(text string) []*wire.Token {
		hash := HashToken([]byte(text))
		return []*wire.Token{{Id: text + "-id", Hash: hash[:], IsReadOnly: text == "reader"}}
	}
	tenants := NewTenants()
	for version := uint64(1); version <= 100; version++ {
		changed := &wire.Tenant{Id: 2, Name: "blog", ModifiedVersion: version, QuotaBytes: version, Tokens: newTokens("reader")}
		if version == 1 {
			changed = &wire.Tenant{Id: 1, Name: "shop", ModifiedVersion: version, Tokens: newTokens("writer")}
		}
		require.NoError(t, tenants.Apply(&wire.TenantDelta{BaseVersion: version - 1, Version: version, Tenants: []*wire.Tenant{changed}, AdminTokens: newTokens("admin")}))
		_, isValid := tenants.FindGrant(HashToken([]byte("admin")))
		require.True(t, isValid, "version %d", version)
	}

	for token, expected := range map[string]Grant{
		"admin":  {TokenID: "admin-id"},
		"writer": {Tenant: Account{ID: 1, Name: "shop"}, TokenID: "writer-id"},
		"reader": {Tenant: Account{ID: 2, Name: "blog", QuotaBytes: 100}, TokenID: "reader-id", IsReadOnly: true},
	} {
		grant, _ := tenants.FindGrant(HashToken([]byte(token)))
		require.Equal(t, expected, grant)
	}
	require.Len(t, tenants.BuildDelta(0).Tenants, 2)
	require.LessOrEqual(t, len(tenants.table.history), 5)
	recordBytes := (&wire.TenantDelta{Tenants: tenants.BuildDelta(0).Tenants}).SizeVT()
	require.Equal(t, DirectorySize{TenantCount: 2, ByteCount: recordBytes + 2}, tenants.GetSize(), "each length takes 1 byte and counts as 2")
}

func TestTenantDeltaHasCopiesOfAdminTokens(t *testing.T) {
	tenants, hash := NewTenants(), HashToken([]byte("admin"))
	require.NoError(t, tenants.Apply(&wire.TenantDelta{Version: 1, AdminTokens: []*wire.Token{{Id: "initial", Hash: hash[:]}}}))
	tenants.BuildDelta(0).AdminTokens[0].Id = "changed"
	require.Equal(t, "initial", tenants.BuildDelta(0).AdminTokens[0].Id)
}

func TestTenantGroupsIncludeARouteThatStartsWithAShortBoundary(t *testing.T) {
	current := &Map{Routes: []*wire.Route{{GroupId: 2}, {Start: wire.AppendIndexKey(nil, 0x100, nil)[:wire.TenantIDSize-1], GroupId: 3}}}
	for tenantID, expected := range map[uint64][]uint32{0xfe: {2}, 0xff: {2, 3}, 0x100: {3}} {
		require.Equal(t, expected, current.ListTenantGroups(tenantID), "tenant %d", tenantID)
	}
}
