package display

import (
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"time"

	"github.com/corvane/certkv/client"
)

// WriteVersions is WriteList for the versions of a key. A time in the table is a valid --as-of.
func WriteVersions(output io.Writer, versions iter.Seq2[client.KeyVersion, error], isJSON bool, limit uint64) error {
	if isJSON {
		return writeJSONArray(output, "versions", versions, limit)
	}
	const rowFormat = "%12v  %-24s  %10v%s\n"
	return writeRows(output, fmt.Sprintf(rowFormat, "VERSION", "WRITTEN", "SIZE", ""), versions, limit, func(output io.Writer, version client.KeyVersion) error {
		writtenAt, size := "before the history", any(version.Size)
		if version.WrittenAtMs != 0 {
			writtenAt = formatTimeMs(version.WrittenAtMs)
		}
		remark := ""
		if version.LatestWrittenAtMs != 0 {
			remark = "  uncertain time: up to " + formatTimeMs(version.LatestWrittenAtMs)
		}
		if version.IsDeleted {
			size = "deleted"
		}
		_, err := fmt.Fprintf(output, rowFormat, version.Version, writtenAt, size, remark)
		return err
	})
}

// Revert is the result of a revert.
type Revert struct {
	client.RevertResult
	AsOf     json.Number `json:"as_of"`
	IsDryRun bool        `json:"is_dry_run"`
}

// AddRevert shows the counts of a revert.
func AddRevert(table *Table, revert *Revert) {
	table.AddRow("as of", revert.AsOf.String())
	if revert.IsDryRun {
		table.AddRow("keys to restore", revert.RestoredCount)
		table.AddRow("keys to delete", revert.DeletedCount)
		return
	}
	table.AddRow("restored keys", revert.RestoredCount)
	table.AddRow("deleted keys", revert.DeletedCount)
}

func formatTimeMs(unixMs int64) string {
	return time.UnixMilli(unixMs).UTC().Format("2006-01-02T15:04:05.000Z")
}
