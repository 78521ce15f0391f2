package layout

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/affinity"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/metering"
	"github.com/corvane/certkv/internal/cluster/wire"
)

const cellCount, gatewayCount, tenantCount = 5, 60, 40_000

type fixture struct {
	current *clustermap.Map
	planner Planner
	now     time.Time
	layout  *wire.AffinityLayout
	ids     []uint64
	rates   []float64
}

// newFixture has one group per cell, and 320,000 requests/s with the given Zipf exponent.
func newFixture(exponent float64) *fixture {
	f := &fixture{current: &clustermap.Map{Nodes: map[uint32]*wire.Node{}, Groups: map[uint32]*wire.Group{}}, now: time.Unix(1, 0)}
	for id := uint32(2); id < 2+cellCount; id++ {
		f.current.Nodes[id], f.current.Groups[id] = &wire.Node{Id: id, CellId: id}, &wire.Group{Id: id, PreferredLeader: id}
		start := wire.AppendIndexKey(nil, math.MaxUint64/cellCount*uint64(id-2), nil)
		f.current.Routes = append(f.current.Routes, &wire.Route{Start: start, GroupId: id})
	}
	for id := uint32(100); id < 100+gatewayCount; id++ {
		f.current.Nodes[id] = &wire.Node{Id: id, Role: wire.Role_ROLE_GATEWAY}
	}
	random, sum := rand.New(rand.NewPCG(1, 1)), 0.0
	for index, serial := range random.Perm(tenantCount) {
		f.ids, f.rates = append(f.ids, wire.MakeTenantID(random.Uint64(), uint64(serial+1))), append(f.rates, math.Pow(float64(index+1), -exponent))
		sum += f.rates[index]
	}
	for index := range f.rates {
		f.rates[index] *= 320_000 / sum
	}
	f.reportTraffic()
	return f
}

func (f *fixture) buildRow(index int) metering.Row {
	return metering.Row{TenantID: f.ids[index], Counts: metering.Counts{ReadCount: uint64(f.rates[index] * metering.CycleLength.Seconds())}}
}

func (f *fixture) reportTraffic() {
	var rows []metering.Row
	for index := range f.ids {
		rows = append(rows, f.buildRow(index))
	}
	f.now = f.now.Add(metering.CycleLength)
	f.layout = f.planner.updateLayout(f.now, rows, f.current, clustermap.NewTenants())
}

func (f *fixture) findRange(index int) affinity.Range {
	return FindRange(f.layout, f.current, clustermap.Account{ID: f.ids[index]})
}

func TestGatewaysGetEvenLoadsMostlyOfOneCell(t *testing.T) {
	for _, exponent := range []float64{0, 0.7, 1, 1.3} {
		f := newFixture(exponent)
		var loads [gatewayCount]float64
		var cellLoads [gatewayCount][2 + cellCount]float64
		unboundRate := 0.0
		for index, rate := range f.rates {
			found := f.findRange(index)
			if found == affinity.AllGateways {
				unboundRate += rate
			}
			cellID, _ := f.current.FindTenantCell(f.ids[index])
			for position := found.Start; position < found.Start+found.Width; position++ {
				gateway := affinity.Position(position).GetEndpointIndex(0, gatewayCount)
				loads[gateway] += rate / float64(found.Width)
				cellLoads[gateway][cellID] += rate / float64(found.Width)
			}
		}
		localRate := 0.0
		for _, rates := range cellLoads {
			localRate += slices.Max(rates[:])
		}
		maxLoad := slices.Max(loads[:]) / (320_000 / gatewayCount)
		t.Logf("exponent=%v: max_load=%.2f local_share=%.2f unbound_share=%.2f", exponent, maxLoad, localRate/320_000, unboundRate/320_000)
		require.Less(t, maxLoad, 1.3)
		require.Greater(t, localRate, 0.9*(320_000-unboundRate))
	}
}

func TestRangeGrowsWithTheRateAndShrinksSlowly(t *testing.T) {
	const tenant = tenantCount - 1
	f := newFixture(0.7)
	previous := f.findRange(tenant)
	require.LessOrEqual(t, previous.Width, uint32(2))
	for _, rate := range []float64{200, 1000, 10_000, 100_000} {
		f.rates[tenant] = rate
		f.reportTraffic()
		require.Greater(t, f.findRange(tenant).Width, previous.Width)
		previous = f.findRange(tenant)
	}
	require.Equal(t, affinity.AllGateways, previous)
	f.rates[tenant] = 0
	f.reportTraffic()
	require.Equal(t, affinity.AllGateways, f.findRange(tenant))
	f.now = f.now.Add(10 * smoothingTime)
	f.reportTraffic()
	require.NotContains(t, f.layout.TenantWidths, f.ids[tenant])
}

func TestRangeFollowsTheTenantsCells(t *testing.T) {
	const tenant = tenantCount - 1
	f := newFixture(0.7)
	require.Equal(t, affinity.AllGateways, FindRange(f.layout, f.current, clustermap.Account{ID: f.ids[tenant], RequestsPerSecond: 10}))

	f.current.Routes = []*wire.Route{{GroupId: 2}, {Start: wire.AppendIndexKey(nil, f.ids[tenant], []byte("m")), GroupId: 6}}
	require.Equal(t, affinity.AllGateways, f.findRange(tenant))
	f.current.Routes[0].GroupId = 6
	require.GreaterOrEqual(t, f.findRange(tenant).Start, f.layout.Cells[6].Start)
	f.current.Nodes[6].CellId = 7 // The layout lacks it.
	require.Equal(t, affinity.AllGateways, f.findRange(tenant))
}

func TestPartitionsOfACycleGiveTheLayoutOfTheirSum(t *testing.T) {
	const interval = 2 * metering.CommitInterval
	const partitionCount = int(metering.CycleLength / interval)
	f := newFixture(1)
	var planner Planner
	var actual *wire.AffinityLayout
	for partition := range partitionCount {
		require.Empty(t, actual.GetCells())
		var rows []metering.Row
		for index := partition; index < tenantCount; index += partitionCount {
			rows = append(rows, f.buildRow(index))
		}
		actual = planner.AddRows(f.now.Add(time.Duration(partition)*interval), rows, f.current, clustermap.NewTenants())
	}
	require.True(t, f.layout.EqualVT(actual))
}
