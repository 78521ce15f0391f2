package metering

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/wire"
)

func TestEachRequestIsReportedUnderOneSequenceDespiteLostAnswers(t *testing.T) {
	const tenantCount, writerCount = 2*TargetRowCount + 1, 4
	reports := map[uint64]*wire.RequestCounts{}
	meter := NewMeter(7, func(_ context.Context, report *wire.RequestReport) error {
		if first := reports[report.Sequence]; first != nil {
			require.True(t, first.EqualVT(report.Counts))
			return nil
		}
		reports[report.Sequence] = report.Counts.CloneVT()
		return errors.New("the answer was lost")
	})
	var writers sync.WaitGroup
	for range writerCount {
		writers.Go(func() {
			for tenantID := range uint64(tenantCount) {
				meter.Add(Row{tenantID, Counts{1, 2, 3, 4, 5, 6, 7, 0}})
			}
		})
	}
	_ = meter.Flush(t.Context())
	writers.Wait()
	for attempt := 0; meter.Flush(t.Context()) != nil; attempt++ {
		require.Less(t, attempt, 10)
	}
	var totals Table
	for _, counts := range reports {
		rows, err := DecodeRows(counts)
		require.NoError(t, err)
		require.LessOrEqual(t, len(rows), TargetRowCount)
		totals.Add(rows...)
	}
	require.Len(t, totals.Rows, tenantCount)
	for _, row := range totals.Rows {
		require.Equal(t, Counts{4, 8, 12, 16, 20, 24, 28, 0}, row.Counts)
	}
}

func TestColumnsOfUnequalLengthAreRefused(t *testing.T) {
	_, err := DecodeRows(&wire.RequestCounts{TenantIds: []uint64{1}})
	require.ErrorContains(t, err, "has 0 rows, expected 1")
}

func TestColumnsOfFeatureLevel3AreAbsentUnlessUsed(t *testing.T) {
	expected := &wire.RequestCounts{
		TenantIds: []uint64{1}, ReadCounts: []uint64{2}, WriteCounts: []uint64{0}, ListCounts: []uint64{0}, ReceivedBytes: []uint64{0}, SentBytes: []uint64{0},
	}
	require.True(t, expected.EqualVT(EncodeRows(Row{1, Counts{ReadCount: 2}})))
}

func TestEveryTenantGetsItsByteHoursOncePerCycle(t *testing.T) {
	tenantIDs, sums := []uint64{1, 1 << 62, 1 << 63, 1<<64 - 1}, map[uint64]uint64{}
	const hourCount, storedBytes = 11, 7 // A single sample has less than one byte-hour.
	for offset := range int64(hourCount * time.Hour / StorageTurnLength) {
		turn := StorageTurn(12_345 + offset)
		for _, tenantID := range tenantIDs {
			if turn.HasTenant(tenantID) {
				sums[tenantID] += turn.ComputeByteHours(storedBytes)
			}
		}
	}
	for _, tenantID := range tenantIDs {
		require.EqualValues(t, hourCount*storedBytes, sums[tenantID])
	}
}

func BenchmarkAdd(b *testing.B) {
	for _, tenantCount := range []uint64{1, 40_000} {
		b.Run(fmt.Sprint(tenantCount), func(b *testing.B) {
			meter := NewMeter(1, nil)
			require.NoError(b, meter.KeepInFile(filepath.Join(b.TempDir(), "counts")))
			b.RunParallel(func(iterations *testing.PB) {
				for iterations.Next() {
					meter.Add(Row{rand.Uint64N(tenantCount), Counts{ReadCount: 1, SentBytes: 1000}})
				}
			})
		})
	}
}

func TestGatewaysReportTheSamePartitionsAndAllWithinOneCycle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const partitionSize = 100
		ctx, cancel := context.WithCancel(t.Context())
		var reportedIDs [2][][]uint64
		var meters []*Meter
		var reporters sync.WaitGroup
		for index := range reportedIDs {
			meter := NewMeter(1, func(_ context.Context, report *wire.RequestReport) error {
				reportedIDs[index] = append(reportedIDs[index], report.Counts.TenantIds)
				return nil
			})
			reporters.Go(func() { meter.ReportContinually(ctx) })
			meters = append(meters, meter)
			time.Sleep(reportInterval * 13 / 10)
		}
		for _, meter := range meters {
			for serial := range uint64(partitionSize * partitionCount) {
				const halfRange = math.MaxUint64 / partitionCount / 2
				meter.Add(Row{wire.MakeTenantID((serial%partitionCount*2+1)*halfRange, serial), Counts{ReadCount: 1}})
			}
		}
		time.Sleep(CycleLength)
		cancel()
		reporters.Wait()
		require.Equal(t, reportedIDs[0], reportedIDs[1])
		require.Len(t, reportedIDs[0], partitionCount)
		for _, tenantIDs := range reportedIDs[0] {
			require.Len(t, tenantIDs, partitionSize)
		}
	})
}
