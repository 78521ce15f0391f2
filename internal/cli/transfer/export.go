package transfer

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/internal/cli/display"
	"github.com/corvane/certkv/internal/cli/listedkey"
	"github.com/corvane/certkv/internal/cli/pipeline"
	"github.com/corvane/certkv/internal/platform/buffer"
	"github.com/corvane/certkv/internal/platform/fileutil"
)

const (
	partialSuffix  = ".partial"
	bufferBytes    = 256 << 10
	writebackBytes = 8 << 20
)

// exportPosition is how far an export has come.
type exportPosition struct {
	sizeBytes, keyCount int64
	lastKey             string
}

// Export writes the keys to options.Path, which appears only when it is complete. It continues the partial file of an
// interrupted export. The result is no snapshot: it has each key that exists throughout, as of when it was read.
// A directory, or a path that ends with a slash, gets a file for each key.
func Export(ctx context.Context, tenant *client.Client, options Options) (*Summary, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	if information, err := os.Stat(options.Path); strings.HasSuffix(options.Path, "/") || err == nil && information.IsDir() {
		return exportDirectory(ctx, tenant, options)
	}
	if information, err := os.Lstat(options.Path); err == nil && !information.Mode().IsRegular() {
		return nil, fmt.Errorf("%s exists and is not a regular file; use - for standard output", options.Path)
	}
	file, err := fileutil.OpenExclusive(options.Path + partialSuffix)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	position, err := seekToResume(ctx, tenant, file, options)
	if err != nil {
		return nil, err
	}
	summary, err := writeExport(ctx, tenant, &writebackFile{file: file}, options, position)
	if err != nil && position.keyCount+summary.KeyCount == 0 {
		return nil, errors.Join(err, os.Remove(file.Name()))
	}
	if err != nil {
		return nil, fmt.Errorf("%w; the same command continues %s", err, file.Name())
	}
	if err := file.Sync(); err != nil {
		return nil, err
	}
	if err := os.Rename(file.Name(), options.Path); err != nil {
		return nil, err
	}
	return summary, fileutil.SyncDirectory(filepath.Dir(options.Path))
}

// ExportToStream writes the keys to output. It cannot be continued.
func ExportToStream(ctx context.Context, tenant *client.Client, output io.Writer, options Options) (*Summary, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	if display.IsTerminal(output) {
		options.Messages, options.isTerminal = io.Discard, true
	}
	return writeExport(ctx, tenant, output, options, exportPosition{})
}

// seekToResume truncates a partial export after its last intact record that is still current.
func seekToResume(ctx context.Context, tenant *client.Client, file *os.File, options Options) (position exportPosition, err error) {
	if !options.IsRestart {
		if position, err = findResumePosition(ctx, tenant, file, options); err != nil {
			return position, fmt.Errorf("%s: %w", file.Name(), err)
		}
	}
	if position.keyCount > 0 {
		fmt.Fprintf(options.Messages, "continuing an interrupted export after %d keys; --restart starts from the beginning\n", position.keyCount)
	}
	if err := file.Truncate(position.sizeBytes); err != nil {
		return position, err
	}
	_, err = file.Seek(position.sizeBytes, io.SeekStart)
	return position, err
}

// findResumePosition compares the records with a list, because the same token may belong to a restored cluster.
func findResumePosition(ctx context.Context, tenant *client.Client, partial *os.File, options Options) (position exportPosition, _ error) {
	takeEntry, stopList := iter.Pull2(tenant.List(ctx, client.ListOptions{Prefix: options.Prefix}))
	defer stopList()
	for input := bufio.NewReaderSize(partial, bufferBytes); ; {
		line, err := input.ReadBytes('\n')
		if errors.Is(err, io.EOF) {
			return position, nil
		} else if err != nil {
			return position, err
		}
		parsed, err := parsePair(bytes.TrimSpace(line), "", "")
		switch {
		case position.sizeBytes == 0:
			if err != nil || parsed.marker.Source != options.computeFingerprint(nil) {
				return position, errors.New("the file was not started with this token and prefix; pass --restart to replace it")
			}
		case err != nil || parsed.isMarker():
			return position, nil
		default:
			if entry, err, ok := takeEntry(); !ok || err != nil || entry.Key != parsed.key || !parsed.matchesEntry(&entry, parsed.value) {
				return position, err
			}
			position.keyCount, position.lastKey = position.keyCount+1, parsed.key
		}
		position.sizeBytes += int64(len(line))
	}
}

// writebackFile starts to write its data to disk early, so that the final fsync has little left to do.
type writebackFile struct {
	file          *os.File
	unsyncedBytes int
}

func (f *writebackFile) Write(data []byte) (int, error) {
	count, err := f.file.Write(data)
	f.unsyncedBytes += count
	if f.unsyncedBytes >= writebackBytes {
		f.unsyncedBytes = 0
		_ = unix.SyncFileRange(int(f.file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE) // the fsync reports errors
	}
	return count, err
}

// writeExport returns a summary with an error too.
func writeExport(ctx context.Context, tenant *client.Client, output io.Writer, options Options, position exportPosition) (summary *Summary, err error) {
	summary = &Summary{ResumedCount: position.keyCount}
	buffered := bufio.NewWriterSize(output, bufferBytes)
	if position.sizeBytes == 0 {
		err = writeMarker(buffered, marker{ExportVersion: formatVersion, Source: options.computeFingerprint(nil)})
	}
	if err == nil {
		err = writeRecords(ctx, tenant, buffered, options, position.lastKey, summary)
	}
	if err == nil {
		err = writeMarker(buffered, marker{IsComplete: true})
	}
	if flushErr := buffered.Flush(); err == nil {
		err = flushErr
	}
	return summary, err
}

func writeMarker(output io.Writer, line marker) error {
	encoded, err := display.EncodeJSON(line, "")
	if err == nil {
		_, err = output.Write(encoded)
	}
	return err
}

// exportLine has no text if the key was deleted or expired after it was listed.
type exportLine struct {
	text       []byte
	valueBytes int64
}

func writeRecords(ctx context.Context, tenant *client.Client, output io.Writer, options Options, startAfter string, summary *Summary) error {
	bar := options.newProgressBar("exporting", estimateKeyCount(ctx, tenant, options)-summary.ResumedCount)
	defer bar.Close()
	entries := pipeline.ReadAhead(ctx, client.MaxListLimit, func(ctx context.Context) iter.Seq2[client.Entry, error] {
		return tenant.List(ctx, client.ListOptions{Prefix: options.Prefix, StartAfter: startAfter})
	})
	var window pipeline.Window
	prepare := func(entry client.Entry) pipeline.Job[exportLine] {
		return pipeline.Job[exportLine]{SizeBytes: entry.Size, Run: func() (line exportLine, err error) {
			err = window.SendRequest(ctx, entry.Size, func() (err error) {
				line, err = fetchLine(ctx, tenant, entry)
				return err
			})
			return line, err
		}}
	}
	for line, err := range pipeline.MapInOrder(ctx, entries, options.Concurrency, prepare) {
		if err != nil {
			return err
		}
		if line.text == nil {
			continue
		}
		if options.isTerminal {
			line.text = display.EscapeJSON(line.text)
		}
		if _, err := output.Write(line.text); err != nil {
			return err
		}
		buffer.Put(line.text)
		summary.KeyCount++
		summary.ValueBytes += line.valueBytes
		_ = bar.Add(1)
	}
	return nil
}

// estimateKeyCount returns 0 if the count is unknown or no progress bar would show it.
func estimateKeyCount(ctx context.Context, tenant *client.Client, options Options) int64 {
	if options.Prefix != "" || !display.IsTerminal(options.Messages) {
		return 0
	}
	usage, err := tenant.GetUsage(ctx)
	if err != nil {
		return 0
	}
	return int64(usage.KeyCount)
}

func fetchLine(ctx context.Context, tenant *client.Client, listed client.Entry) (exportLine, error) {
	item, err := listedkey.GetItem(ctx, tenant, listed)
	if errors.Is(err, client.ErrNotFound) {
		return exportLine{}, nil
	}
	if err != nil {
		return exportLine{}, fmt.Errorf("get %.100q: %w", listed.Key, err)
	}
	item.Version = 0
	text, err := EncodeRecord(item)
	buffer.Put(item.Value)
	return exportLine{text, item.Size}, err
}
