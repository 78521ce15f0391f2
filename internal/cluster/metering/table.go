// Package metering counts each tenant's requests in a gateway, and reports them to the root group. A gateway repeats a
// report until it is acknowledged, and the root group stores each gateway's last sequence number with the totals, so a
// repeated report counts once.
package metering

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/corvane/certkv/internal/cluster/wire"
)

// Counts has the fields of admin.RequestCounts.
type Counts struct{ ReadCount, WriteCount, ListCount, ReceivedBytes, SentBytes uint64 }

// Add adds other to c.
func (c *Counts) Add(other Counts) {
	c.ReadCount += other.ReadCount
	c.WriteCount += other.WriteCount
	c.ListCount += other.ListCount
	c.ReceivedBytes += other.ReceivedBytes
	c.SentBytes += other.SentBytes
}

func (c *Counts) subtract(other Counts) {
	c.Add(Counts{-other.ReadCount, -other.WriteCount, -other.ListCount, -other.ReceivedBytes, -other.SentBytes})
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
	const columnCount = 6
	unused := make([]uint64, columnCount*len(rows))
	buildColumn := func(getField func(*Row) uint64) (column []uint64) {
		column, unused = unused[:len(rows):len(rows)], unused[len(rows):]
		for index := range rows {
			column[index] = getField(&rows[index])
		}
		return column
	}
	return &wire.RequestCounts{
		TenantIds:     buildColumn(func(row *Row) uint64 { return row.TenantID }),
		ReadCounts:    buildColumn(func(row *Row) uint64 { return row.ReadCount }),
		WriteCounts:   buildColumn(func(row *Row) uint64 { return row.WriteCount }),
		ListCounts:    buildColumn(func(row *Row) uint64 { return row.ListCount }),
		ReceivedBytes: buildColumn(func(row *Row) uint64 { return row.ReceivedBytes }),
		SentBytes:     buildColumn(func(row *Row) uint64 { return row.SentBytes }),
	}
}

// DecodeRows is the inverse of EncodeRows.
func DecodeRows(c *wire.RequestCounts) ([]Row, error) {
	rows := make([]Row, len(c.GetTenantIds()))
	for _, column := range [][]uint64{c.GetReadCounts(), c.GetWriteCounts(), c.GetListCounts(), c.GetReceivedBytes(), c.GetSentBytes()} {
		if len(column) != len(rows) {
			return nil, fmt.Errorf("a column of request counts has %d rows, expected %d", len(column), len(rows))
		}
	}
	for index := range rows {
		counts := Counts{c.ReadCounts[index], c.WriteCounts[index], c.ListCounts[index], c.ReceivedBytes[index], c.SentBytes[index]}
		rows[index] = Row{c.TenantIds[index], counts}
	}
	return rows, nil
}
