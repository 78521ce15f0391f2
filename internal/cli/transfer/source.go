package transfer

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"iter"
	"os"
	"runtime"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"github.com/corvane/certkv/internal/cli/pipeline"
	"github.com/corvane/certkv/internal/encoding/kvjson"
	"github.com/corvane/certkv/internal/platform/fileutil"
)

// source is an input that can be read more than once, each time in the same order.
type source interface {
	// readPairs writes what identifies the content to digest, and notices to messages.
	readPairs(ctx context.Context, digest, messages io.Writer) iter.Seq2[*pair, error]
	io.Closer
}

func openSource(ctx context.Context, options ImportOptions) (source, error) {
	if options.Path == "-" {
		return spoolInput(ctx, options.Input, "standard input", options)
	}
	file, err := os.Open(options.Path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	information, err := file.Stat()
	switch {
	case err != nil:
		return nil, err
	case information.IsDir():
		return newDirectorySource(options)
	case information.Mode().IsRegular() && !isUTF16(file):
		return newFileSource(file, options.Path, options)
	}
	return spoolInput(ctx, file, options.Path, options)
}

func isUTF16(file io.ReaderAt) bool {
	var mark [2]byte
	_, _ = file.ReadAt(mark[:], 0) // a shorter file has no byte order mark
	return mark == [2]byte{0xff, 0xfe} || mark == [2]byte{0xfe, 0xff}
}

// spoolInput copies a stream, as UTF-8, to a temporary file that has no name.
func spoolInput(ctx context.Context, input io.Reader, name string, options ImportOptions) (source, error) {
	const bufferBytes = 256 << 10
	file, err := os.CreateTemp("", "certkv-import-")
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if err := os.Remove(file.Name()); err != nil {
		return nil, err
	}
	output := bufio.NewWriterSize(file, bufferBytes)
	text := decodeText(bufio.NewReaderSize(fileutil.NewCancelableReader(ctx, input), bufferBytes))
	// The wrapper hides ReadFrom, with which the writer would bypass its buffer.
	_, err = io.Copy(struct{ io.Writer }{output}, text)
	if err = cmp.Or(err, output.Flush()); err != nil {
		return nil, fmt.Errorf("copy %s to a temporary file: %w", name, err)
	}
	return newFileSource(file, name, options)
}

type fileSource struct {
	file                    *os.File
	sizeBytes               int64
	name, format, keyPrefix string
}

// newFileSource returns a source that outlives file.
func newFileSource(file *os.File, name string, options ImportOptions) (source, error) {
	if len(options.Include)+len(options.Exclude) > 0 {
		return nil, fmt.Errorf("--include and --exclude select the files of a directory, but %s is not one", name)
	}
	if options.Format != "" && !slices.Contains(ListFormats(), options.Format) {
		return nil, fmt.Errorf("format is %q; expected one of %s", options.Format, strings.Join(ListFormats(), ", "))
	}
	information, err := file.Stat()
	if err != nil {
		return nil, err
	}
	descriptor, err := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("duplicate the descriptor of %s: %w", name, err)
	}
	return &fileSource{os.NewFile(uintptr(descriptor), name), information.Size(), name, options.Format, options.Prefix}, nil
}

func (s *fileSource) Close() error { return s.file.Close() }

func (s *fileSource) readPairs(ctx context.Context, digest, messages io.Writer) iter.Seq2[*pair, error] {
	return func(yield func(*pair, error) bool) {
		isInsideExport := false
		var ignored kvjson.MemberPolicy
		var checker exportChecker
		if foreignDecoders[s.format] != nil {
			fmt.Fprint(digest, s.format)
		}
		for parsed, err := range pipeline.MapInOrder(ctx, s.splitRecords, runtime.GOMAXPROCS(0), s.prepareParse) {
			if err == nil {
				err = checker.checkPair(parsed)
			}
			if err != nil {
				yield(nil, fmt.Errorf("%s: %w", s.name, err))
				return
			}
			for _, name := range parsed.ignoredNames {
				if ignored.AddIgnoredName(name) {
					fmt.Fprintln(messages, kvjson.FormatIgnoredName(name))
				}
			}
			_, _ = digest.Write(binary.LittleEndian.AppendUint64(nil, parsed.checksum)) // a hash never fails
			switch {
			case parsed.isMarker() && !parsed.marker.IsComplete && isInsideExport:
				yield(nil, fmt.Errorf("%s contains a truncated export: another export starts before its last line", s.name))
				return
			case parsed.isMarker():
				isInsideExport = !parsed.marker.IsComplete
			case !yield(parsed, nil):
				return
			}
		}
		if isInsideExport {
			yield(nil, fmt.Errorf("%s is a truncated export: its last line is missing; to import it anyway, remove its first line", s.name))
		} else if err := checker.checkEnd(); err != nil {
			yield(nil, fmt.Errorf("%s: %w", s.name, err))
		}
	}
}

func (s *fileSource) prepareParse(record rawRecord) pipeline.Job[*pair] {
	return pipeline.Job[*pair]{SizeBytes: int64(len(record.text)), Run: func() (*pair, error) {
		parsed, err := parsePair(record.text, s.format, s.keyPrefix)
		if err != nil {
			return nil, s.newLineError(record.offset, err)
		}
		parsed.checksum = xxhash.Sum64(record.text)
		return parsed, nil
	}}
}
