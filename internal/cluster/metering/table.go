// Package metering counts each tenant's requests in a gateway, and reports them to the root group. A gateway repeats a
// report until it is acknowledged, and the root group stores each gateway's last sequence number with the totals, so a
// repeated report counts once.
package metering

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// Counts is what a tenant is billed for.
type Counts struct {
	ReadCount, WriteCount, ListCount, ReceivedBytes, SentBytes uint64
	// The rest is 0 below feature level 3. The further keys are those of each bulk request beyond its first.
	FurtherReadKeyCount, FurtherWrittenKeyCount uint64
	// ByteHours comes from the root leader, not from gateways.
	ByteHours uint64
}

// DescribeRequests returns the form that the APIs show.
func (c Counts) DescribeRequests() client.RequestCounts {
	return client.RequestCounts{
		ReadCount: c.ReadCount, WriteCount: c.WriteCount, ListCount: c.ListCount, ReceivedBytes: c.ReceivedBytes, SentBytes: c.SentBytes,
		ReadKeyCount: c.ReadCount + c.FurtherReadKeyCount, WrittenKeyCount: c.WriteCount + c.FurtherWrittenKeyCount,
	}
}

// Add adds other to c.
func (c *Counts) Add(other Counts) {
	c.ReadCount += other.ReadCount
	c.WriteCount += other.WriteCount
	c.ListCount += other.ListCount
	c.ReceivedBytes += other.ReceivedBytes
	c.SentBytes += other.SentBytes
	c.FurtherReadKeyCount += other.FurtherReadKeyCount
	c.FurtherWrittenKeyCount += other.FurtherWrittenKeyCount
	c.ByteHours += other.ByteHours
}

func (c *Counts) sumRequests() uint64 { return c.ReadCount + c.WriteCount + c.ListCount }

// Row is one tenant's counts.
type Row struct {
	TenantID uint64
	Counts
}

// Table sums rows by tenant, without a pointer per tenant for the garbage collector to trace. Its zero value is empty.
type Table struct {
	// Rows is in the order of first addition.
	Rows    []Row
	indexes map[uint64]int32
}

// Add adds each row to that of its tenant.
func (t *Table) Add(rows ...Row) {
	if t.indexes == nil {
		t.indexes = make(map[uint64]int32, len(rows))
	}
	for _, row := range rows {
		if index, exists := t.indexes[row.TenantID]; exists {
			t.Rows[index].Add(row.Counts)
		} else {
			t.indexes[row.TenantID] = int32(len(t.Rows))
			t.Rows = append(t.Rows, row)
		}
	}
}

// SelectBusiest returns up to limit of the rows with the most requests, the busiest first. It reorders rows.
func SelectBusiest(rows []Row, limit int) []Row {
	slices.SortFunc(rows, func(a, b Row) int { return cmp.Compare(b.sumRequests(), a.sumRequests()) })
	return slices.Clone(rows[:min(limit, len(rows))])
}

// EncodeRows returns rows as columns.
func EncodeRows(rows ...Row) *wire.RequestCounts {
	const columnCount = 9
	unused := make([]uint64, columnCount*len(rows))
	buildColumn := func(getField func(*Row) uint64) (column []uint64) {
		column, unused = unused[:len(rows):len(rows)], unused[len(rows):]
		for index := range rows {
			column[index] = getField(&rows[index])
		}
		return column
	}
	// Below feature level 3, the encoding thus equals that of the previous release.
	buildOptionalColumn := func(getField func(*Row) uint64) []uint64 {
		if column := buildColumn(getField); len(column) > 0 && slices.Max(column) > 0 {
			return column
		}
		return nil
	}
	return &wire.RequestCounts{
		TenantIds:     buildColumn(func(row *Row) uint64 { return row.TenantID }),
		ReadCounts:    buildColumn(func(row *Row) uint64 { return row.ReadCount }),
		WriteCounts:   buildColumn(func(row *Row) uint64 { return row.WriteCount }),
		ListCounts:    buildColumn(func(row *Row) uint64 { return row.ListCount }),
		ReceivedBytes: buildColumn(func(row *Row) uint64 { return row.ReceivedBytes }),
		SentBytes:     buildColumn(func(row *Row) uint64 { return row.SentBytes }),

		FurtherReadKeyCounts:    buildOptionalColumn(func(row *Row) uint64 { return row.FurtherReadKeyCount }),
		FurtherWrittenKeyCounts: buildOptionalColumn(func(row *Row) uint64 { return row.FurtherWrittenKeyCount }),
		ByteHours:               buildOptionalColumn(func(row *Row) uint64 { return row.ByteHours }),
	}
}

// DecodeRows is the inverse of EncodeRows.
func DecodeRows(c *wire.RequestCounts) ([]Row, error) {
	rows := make([]Row, len(c.GetTenantIds()))
	var err error
	decodeColumn := func(column []uint64, isOptional bool, getField func(*Row) *uint64) {
		if len(column) != len(rows) && (!isOptional || len(column) > 0) {
			err = fmt.Errorf("a column of request counts has %d rows, expected %d", len(column), len(rows))
			return
		}
		for index, value := range column {
			*getField(&rows[index]) = value
		}
	}
	decodeColumn(c.GetTenantIds(), false, func(row *Row) *uint64 { return &row.TenantID })
	decodeColumn(c.GetReadCounts(), false, func(row *Row) *uint64 { return &row.ReadCount })
	decodeColumn(c.GetWriteCounts(), false, func(row *Row) *uint64 { return &row.WriteCount })
	decodeColumn(c.GetListCounts(), false, func(row *Row) *uint64 { return &row.ListCount })
	decodeColumn(c.GetReceivedBytes(), false, func(row *Row) *uint64 { return &row.ReceivedBytes })
	decodeColumn(c.GetSentBytes(), false, func(row *Row) *uint64 { return &row.SentBytes })
	decodeColumn(c.GetFurtherReadKeyCounts(), true, func(row *Row) *uint64 { return &row.FurtherReadKeyCount })
	decodeColumn(c.GetFurtherWrittenKeyCounts(), true, func(row *Row) *uint64 { return &row.FurtherWrittenKeyCount })
	decodeColumn(c.GetByteHours(), true, func(row *Row) *uint64 { return &row.ByteHours })
	if err != nil {
		return nil, err
	}
	return rows, nil
}
