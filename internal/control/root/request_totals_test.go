package root

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/metering"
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

	for _, state := range []wire.TenantState{wire.TenantState_TENANT_STATE_DELETED, wire.TenantState_TENANT_STATE_PURGING, wire.TenantState_TENANT_STATE_PURGED} {
		f.apply(&Command_SetTenantState{&SetTenantState{TenantId: 2, State: state, GroupIds: []uint32{2}}})
		f.clockMs += testRetentionMs
	}
	require.Zero(t, f.getState().Requests.Get(2))
	require.NoError(t, f.machine.Restore(f.store))
	require.Zero(t, f.getState().Requests.Get(2))
}

// BenchmarkRequestReports measures one interval in which each of 60 gateways served each of 40,000 tenants.
func BenchmarkRequestReports(b *testing.B) {
	store, err := consensus.NewMemoryStore()
	require.NoError(b, err)
	defer store.Release()
	machine := NewMachine(func(*State) {})
	applyEntry := func(commands ...*Command) (entrySize int) {
		data, _ := (&Entry{Commands: commands}).MarshalVT()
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
}
