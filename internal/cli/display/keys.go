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
	if format == ListJSON {
		return writeJSONArray(output, "keys", entries, limit)
	}
	const rowFormat = "%10v  %12v  %-20s  %s\n"
	header := map[ListFormat]string{
		ListTable:           fmt.Sprintf(rowFormat, "SIZE", "VERSION", "EXPIRES", "KEY"),
		ListTableWithValues: fmt.Sprintf(rowFormat, "SIZE", "VERSION", "EXPIRES", "KEY  VALUE"),
	}[format]
	return writeRows(output, header, entries, limit, func(output io.Writer, entry client.Entry) error {
		text := Quote(entry.Key)
		if format == ListKeysOnly {
			_, err := fmt.Fprintln(output, text)
			return err
		}
		if entry.Value != nil {
			text += "  " + strconv.Quote(string(entry.Value))
		}
		_, err := fmt.Fprintf(output, rowFormat, entry.Size, entry.Version, formatTime(entry.GetExpiryTime()), text)
		return err
	})
}

// writeRows writes nothing if rows starts with an error.
func writeRows[Row any](output io.Writer, header string, rows iter.Seq2[Row, error], limit uint64, writeRow func(io.Writer, Row) error) error {
	buffered := bufio.NewWriterSize(output, 64<<10)
	var rowCount uint64
	for row, err := range rows {
		if err != nil {
			return errors.Join(err, buffered.Flush())
		}
		fmt.Fprint(buffered, header)
		if err := writeRow(buffered, row); err != nil {
			return err
		}
		if header, rowCount = "", rowCount+1; rowCount == limit {
			break
		}
	}
	fmt.Fprint(buffered, header)
	return buffered.Flush()
}

// writeJSONArray writes an object whose only member is name.
func writeJSONArray[Element any](output io.Writer, name string, elements iter.Seq2[Element, error], limit uint64) error {
	separator := ""
	err := writeRows(output, `{"`+name+`": [`, elements, limit, func(output io.Writer, element Element) error {
		encoded, err := EncodeJSON(element, "")
		if err == nil {
			_, err = fmt.Fprintf(output, "%s\n  %s", separator, bytes.TrimSpace(encoded))
		}
		separator = ","
		return err
	})
	if err == nil {
		_, err = fmt.Fprint(output, "\n]}\n")
	}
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
	if usage.HistoryBytes > 0 {
		table.AddRow("history", humanize.IBytes(usage.HistoryBytes))
	}
	table.AddRow("quota", formatQuota(usage.QuotaBytes))
	table.AddRow("rate limit", formatRateLimit(usage.RequestsPerSecond))
	if requests := usage.Requests; requests != nil {
		table.AddRow("reads", requests.ReadCount)
		table.AddRow("writes", requests.WriteCount)
		table.AddRow("lists", requests.ListCount)
		table.AddRow("received", humanize.IBytes(requests.ReceivedBytes))
		table.AddRow("sent", humanize.IBytes(requests.SentBytes))
		table.AddRow("keys read", requests.ReadKeyCount)
		table.AddRow("keys written", requests.WrittenKeyCount)
		table.AddRow("stored", formatByteHours(usage.ByteHours))
	}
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
