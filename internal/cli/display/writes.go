package display

import (
	"strconv"
	"time"

	"github.com/corvane/certkv/client"
)

// AddWriteResult describes a copy or a renewal.
func AddWriteResult(table *Table, result *client.WriteResult) {
	table.AddRow("version", strconv.FormatUint(result.Version, 10))
	if result.ExpiresAt != 0 {
		table.AddRow("expires", time.Unix(result.ExpiresAt, 0).UTC().Format(time.RFC3339))
	}
}

// AddCounter shows the result of an increment.
func AddCounter(table *Table, counter *client.Counter) {
	table.AddRow("value", strconv.FormatInt(counter.Value, 10))
	table.AddRow("version", strconv.FormatUint(counter.Version, 10))
}

// Deletion is the result of a delete by prefix.
type Deletion struct {
	DeletedCount int64 `json:"deleted_count"`
}

// AddDeletion describes a delete by prefix.
func AddDeletion(table *Table, result *Deletion) { table.AddRow("deleted keys", result.DeletedCount) }
