package display

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"iter"
	"strconv"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/corvane/certkv/client"
)

// ListFormat selects how WriteList writes entries.
type ListFormat int

// The list formats.
const (
	ListTable ListFormat = iota
	ListKeysOnly
	ListJSON
	ListTableWithValues
)

// WriteList writes up to limit entries as they arrive, so that its memory use is constant. A limit of 0 means all.
func WriteList(output io.Writer, entries iter.Seq2[client.Entry, error], format ListFormat, limit uint64) error {
	const rowFormat = "%10v  %12v  %-20s  %s\n"
	buffered := bufio.NewWriterSize(output, 64<<10)
	header := map[ListFormat]string{
		ListTable: fmt.Sprintf(rowFormat, "SIZE", "VERSION", "EXPIRES", "KEY"), ListJSON: `{"keys": [`,
		ListTableWithValues: fmt.Sprintf(rowFormat, "SIZE", "VERSION", "EXPIRES", "KEY  VALUE"),
	}[format]
	var entryCount uint64
	for entry, err := range entries {
		if err != nil {
			return errors.Join(err, buffered.Flush())
		}
		switch format {
		case ListTable, ListTableWithValues:
			text := Quote(entry.Key)
			if entry.Value != nil {
				text += "  " + strconv.Quote(string(entry.Value))
			}
			_, err = fmt.Fprintf(buffered, "%s"+rowFormat, header, entry.Size, entry.Version, formatTime(entry.GetExpiryTime()), text)
		case ListKeysOnly:
			_, err = fmt.Fprintln(buffered, Quote(entry.Key))
		case ListJSON:
			err = writeJSONElement(buffered, header, entryCount == 0, entry)
		}
		header, entryCount = "", entryCount+1
		if err != nil {
			return err
		}
		if entryCount == limit {
			break
		}
	}
	fmt.Fprint(buffered, header)
	if format == ListJSON {
		fmt.Fprint(buffered, "\n]}\n")
	}
	return buffered.Flush()
}

func writeJSONElement(output io.Writer, header string, isFirst bool, entry client.Entry) error {
	encoded, err := EncodeJSON(entry, "")
	if err != nil {
		return err
	}
	if !isFirst {
		header = ","
	}
	_, err = fmt.Fprintf(output, "%s\n  %s", header, bytes.TrimSpace(encoded))
	return err
}

// AddEntry shows one version of a key, without the attributes that it lacks.
func AddEntry(table *Table, entry *client.Entry) {
	table.AddRow("key", entry.Key)
	table.AddRow("version", entry.Version)
	table.AddRow("size", entry.Size)
	table.AddRow("hash", entry.Hash)
	if entry.ContentType != "" {
		table.AddRow("content type", entry.ContentType)
	}
	if entry.ExpiresAt != 0 {
		table.AddRow("expires", formatTime(entry.GetExpiryTime()))
	}
	if len(entry.Metadata) > 0 {
		table.AddRow("metadata", string(entry.Metadata))
	}
}

// AddUsage shows a tenant's own usage.
func AddUsage(table *Table, usage *client.Usage) {
	table.AddRow("keys", usage.KeyCount)
	table.AddRow("size", humanize.IBytes(usage.ValueBytes))
	table.AddRow("quota", formatQuota(usage.QuotaBytes))
	table.AddRow("rate limit", formatRateLimit(usage.RequestsPerSecond))
}

// AddScopedToken shows a new scoped token.
func AddScopedToken(table *Table, token *client.ScopedToken) {
	table.AddRow("token", token.Token)
	table.AddRow("expires", formatTime(time.Unix(token.ExpiresAt, 0)))
}

func formatTime(instant time.Time) string {
	if instant.IsZero() {
		return "-"
	}
	return instant.UTC().Format(time.RFC3339)
}

func formatQuota(quotaBytes uint64) string {
	if quotaBytes == 0 {
		return "unlimited"
	}
	return humanize.IBytes(quotaBytes)
}

func formatRateLimit(requestsPerSecond uint32) string {
	if requestsPerSecond == 0 {
		return "unlimited"
	}
	return fmt.Sprintf("%d/s", requestsPerSecond)
}
