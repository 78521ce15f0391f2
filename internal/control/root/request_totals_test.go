package root

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/metering"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
)

func newAddRequestCounts(incarnation, sequence uint64, rows ...metering.Row) *Command_AddRequestCounts {
	report := &ReportID{NodeId: 21, Incarnation: incarnation, Sequence: sequence}
	return &Command_AddRequestCounts{&AddRequestCounts{ReportIds: []*ReportID{report}, Counts: metering.EncodeRows(rows...)}}
}

func newReadRow(tenantID, readCount uint64) metering.Row {
	return metering.Row{TenantID: tenantID, Counts: metering.Counts{ReadCount: readCount, SentBytes: 1000 * readCount}}
}

func TestRequestTotalsAddEachReportOnceAndEndWithThePurge(t *testing.T) {
	f := newFixture(t)
	f.apply(&Command_CreateTenant{&wire.Tenant{Id: 1, Name: "small"}})
	f.apply(&Command_CreateTenant{&wire.Tenant{Id: 2, Name: "large"}})
	f.apply(newAddRequestCounts(7, 1, newReadRow(1, 3), newReadRow(2, 2), newReadRow(99, 9)))
	f.apply(newAddRequestCounts(7, 2, newReadRow(2, 2)))
	require.Equal(t, []metering.Row{newReadRow(2, 4), newReadRow(1, 3)}, f.getState().Requests.ListBusiest(busiestWindowMs-1, 10))
	require.Empty(t, f.getState().Requests.ListBusiest(busiestWindowMs, 10))

	require.NoError(t, f.machine.Restore(f.store))
	f.requireRefused(ReasonConflict, newAddRequestCounts(7, 1, newReadRow(2, 2)))
	f.requireRefused(ReasonConflict, newAddRequestCounts(7, 2, newReadRow(2, 2)))
	f.apply(newAddRequestCounts(8, 1, newReadRow(2, 1)))
	require.Equal(t, newReadRow(2, 5).Counts, f.getState().Requests.Get(2))
	require.Zero(t, f.getState().Requests.Get(99))

	f.purgeTenant(2)
	require.Zero(t, f.getState().Requests.Get(2))
	require.NoError(t, f.machine.Restore(f.store))
	require.Zero(t, f.getState().Requests.Get(2))
}

func (f *fixture) readRecords(firstKind, lastKind byte) map[string]string {
	iterator, err := f.store.DB.NewIter(&pebble.IterOptions{LowerBound: []byte{firstKind}, UpperBound: []byte{lastKind + 1}})
	require.NoError(f.t, err)
	records := map[string]string{}
	for iterator.First(); iterator.Valid(); iterator.Next() {
		records[string(iterator.Key())] = string(iterator.Value())
	}
	require.NoError(f.t, iterator.Close())
	return records
}

// One replica restarts at random entries, across the upgrade, purges, and the loss or rollback of records in a salvage.
func TestRestartedReplicaKeepsExactTotalsAndStoresEqualRecords(t *testing.T) {
	const tenantCount, upgradeSequence, salvageSequence = 70, 10, 150
	running, restarted := newFixture(t), newFixture(t)
	replicas, random := []*fixture{running, restarted}, rand.New(rand.NewPCG(1, 2))
	for _, f := range replicas {
		for tenantID := uint64(1); tenantID <= tenantCount; tenantID++ {
			f.apply(&Command_CreateTenant{&wire.Tenant{Id: tenantID, Name: fmt.Sprint(tenantID)}})
		}
	}
	var expectedCounts [tenantCount + 1]uint64
	var outdatedRecord string
	for sequence := uint64(1); sequence <= 250; sequence++ {
		var rows []metering.Row
		for tenantID := uint64(1); tenantID <= tenantCount; tenantID++ {
			if random.Uint64N(tenantID) == 0 {
				rows = append(rows, newReadRow(tenantID, random.Uint64N(5)))
				expectedCounts[tenantID] += rows[len(rows)-1].ReadCount
			}
		}
		for _, f := range replicas {
			if sequence == upgradeSequence {
				f.featureLevel = release.FeatureLevel3
			}
			f.apply(newAddRequestCounts(7, sequence, rows...))
			switch sequence {
			case 50:
				outdatedRecord = f.readRecords(kindRecentTotals, kindRecentTotals)[string(makeKey(kindRecentTotals, 3))]
				f.purgeTenant(2)
			case salvageSequence:
				require.NoError(t, f.store.DB.Set(makeKey(kindRecentTotals, 3), []byte(outdatedRecord), pebble.NoSync))
				require.NoError(t, f.store.DB.Delete(makeKey(kindRecentTotals, 9), pebble.NoSync))
				require.NoError(t, f.store.DB.Delete(makeKey(kindTotalsCheckpoint, 20), pebble.NoSync))
				require.NoError(t, f.machine.Restore(f.store))
			}
		}
		if sequence >= 50 {
			expectedCounts[2] = 0
		}
		if random.IntN(3) == 0 {
			require.NoError(t, restarted.machine.Restore(restarted.store))
		}
		require.Equal(t, running.readRecords(kindHeader, kindLimit), restarted.readRecords(kindHeader, kindLimit), "sequence=%d", sequence)
		require.Equal(t, sequence >= upgradeSequence, len(running.readRecords(kindRecentTotals, kindLimit)) > 0)
		for tenantID, expectedCount := range expectedCounts {
			actual := restarted.getState().Requests.Get(uint64(tenantID))
			require.Equal(t, running.getState().Requests.Get(uint64(tenantID)), actual)
			require.True(t, actual.ReadCount == expectedCount || sequence >= salvageSequence && actual.ReadCount < expectedCount,
				"sequence=%d tenant_id=%d read_count=%d, expected %d", sequence, tenantID, actual.ReadCount, expectedCount)
		}
	}
	require.Len(t, running.readRecords(kindRecentTotals, kindRecentTotals), totalsShardCount)
}

func TestOnlyAChangedShardGetsACheckpoint(t *testing.T) {
	f := newFixture(t)
	f.featureLevel = release.FeatureLevel3
	f.apply(&Command_CreateTenant{&wire.Tenant{Id: 5, Name: "busy"}})
	for sequence := uint64(1); sequence <= 2*totalsShardCount; sequence++ {
		f.apply(newAddRequestCounts(7, sequence, newReadRow(5, 1)))
	}
	require.Empty(t, f.readRecords(kindRequestTotals, kindRequestTotals))
	expected := mustMarshal(metering.EncodeRows(newReadRow(5, totalsShardCount+5)))
	require.Equal(t, map[string]string{string(makeKey(kindTotalsCheckpoint, 5)): string(expected)}, f.readRecords(kindTotalsCheckpoint, kindLimit))
}

// BenchmarkRequestReports measures one interval in which each of 60 gateways served each of 40,000 tenants.
func BenchmarkRequestReports(b *testing.B) {
	store, err := consensus.NewMemoryStore()
	require.NoError(b, err)
	defer store.Release()
	machine := NewMachine(func(*State) {})
	applyEntry := func(commands ...*Command) (entrySize int) {
		data, _ := (&Entry{FeatureLevel: release.MaxFeatureLevel, Commands: commands}).MarshalVT()
		batch := store.DB.NewBatch()
		results, err := machine.Apply(batch, consensus.Entry{Data: data})
		require.NoError(b, err)
		require.NoError(b, results.([]error)[0])
		require.NoError(b, batch.Commit(pebble.NoSync))
		return len(data)
	}
	var rows []metering.Row
	var creations []*Command
	for serial := range uint64(40_000) {
		tenant := &wire.Tenant{Id: wire.MakeTenantID(serial*0x9e3779b97f4a7c15, serial+1), Name: fmt.Sprint(serial)}
		rows, creations = append(rows, newReadRow(tenant.Id, 1+serial%7)), append(creations, &Command{Kind: &Command_CreateTenant{tenant}})
	}
	applyEntry(creations...)
	slices.SortFunc(rows, func(left, right metering.Row) int { return cmp.Compare(left.TenantID, right.TenantID) })
	encoded, _ := metering.EncodeRows(rows...).MarshalVT()
	b.Run("merge", func(b *testing.B) {
		for b.Loop() {
			var sums metering.Table
			for range 60 {
				report := &wire.RequestCounts{}
				require.NoError(b, report.UnmarshalVT(encoded))
				decoded, _ := metering.DecodeRows(report)
				sums.Add(decoded...)
			}
		}
	})
	var sequence uint64
	b.Run("apply", func(b *testing.B) {
		for b.Loop() {
			sequence++
			b.ReportMetric(float64(applyEntry(&Command{Kind: newAddRequestCounts(1, sequence, rows...)})), "entry-bytes")
		}
	})
	b.Run("restore", func(b *testing.B) {
		for b.Loop() {
			require.NoError(b, machine.Restore(store))
		}
	})
}
