package transfer

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"
	"sync"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/internal/encoding/kvjson"
)

const (
	// maxRecordBytes has room for the largest value with every byte written as a \u escape.
	maxRecordBytes = 6*client.MaxValueBytes + 1<<20
	// Files that were concatenated have a byte order mark at the start of each part.
	linePadding = " \t\r\n\ufeff"
)

var (
	errStopped       = errors.New("the caller has ended the iteration")
	errFileChanged   = errors.New("the file was truncated while it was read")
	errRecordTooLong = fmt.Errorf("the record exceeds %d bytes, or a quote or brace is missing", maxRecordBytes)
)

// rawRecord is one unchecked JSON value, and its offset in the file.
type rawRecord struct {
	text   []byte
	offset int64
}

// ReadAt fails if the file has become shorter, which could otherwise pass for its end.
func (s *fileSource) ReadAt(destination []byte, offset int64) (int, error) {
	count, err := s.file.ReadAt(destination, offset)
	if errors.Is(err, io.EOF) {
		err = errFileChanged
	}
	return count, err
}

// splitRecords yields the elements of a JSON array or an etcd response, or the lines of JSON Lines that are not blank.
func (s *fileSource) splitRecords(yield func(rawRecord, error) bool) {
	input, offset := bufio.NewReaderSize(io.NewSectionReader(s, 0, s.sizeBytes), bufferBytes), int64(0)
	first, size, err := input.ReadRune()
	for ; err == nil && strings.ContainsRune(linePadding, first); first, size, err = input.ReadRune() {
		offset += int64(size)
	}
	_ = input.UnreadRune() // fails only after err
	switch {
	case errors.Is(err, io.EOF):
		err = errors.New("the file is empty")
	case err != nil:
	case first == '[':
		err = s.splitDocument(input, offset, yield, (*documentReader).readArray)
	case isEtcdResponse(input) && s.format == formatEtcd:
		err = s.splitDocument(input, offset, yield, (*documentReader).readEtcdResponse)
	case isEtcdResponse(input) && s.format != formatWrangler:
		err = &kvjson.ForeignFormatError{Name: "header", Format: formatEtcd}
	default:
		err = s.splitLines(input, offset, yield)
	}
	if err != nil {
		yield(rawRecord{}, err)
	}
}

func (s *fileSource) splitLines(input io.Reader, offset int64, yield func(rawRecord, error) bool) error {
	scanner := bufio.NewScanner(input)
	scanner.Buffer(nil, maxRecordBytes)
	scanner.Split(func(data []byte, isAtEnd bool) (int, []byte, error) {
		length, line, err := bufio.ScanLines(data, isAtEnd)
		offset += int64(length)
		return length, line, err
	})
	for start := offset; scanner.Scan() && scanner.Err() == nil; start = offset {
		if line := bytes.Trim(scanner.Bytes(), linePadding); len(line) > 0 && !yield(rawRecord{bytes.Clone(line), start}, nil) {
			return nil
		}
	}
	if errors.Is(scanner.Err(), bufio.ErrTooLong) {
		return s.newLineError(offset, errRecordTooLong)
	}
	return scanner.Err()
}

var etcdResponseStart = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`^\{\s*("count"\s*:\s*"?\d+"?\s*,\s*)?("header"\s*:\s*\{\s*"cluster_id"|"kvs"\s*:)`)
})

func isEtcdResponse(input *bufio.Reader) bool {
	start, _ := input.Peek(256) // The next read repeats an error.
	return etcdResponseStart().Match(start)
}

// documentReader yields the records within one JSON value, of which it holds one record in memory.
type documentReader struct {
	decoder *jsontext.Decoder
	limited *io.LimitedReader
	start   int64
	yield   func(rawRecord, error) bool
}

func (s *fileSource) splitDocument(input io.Reader, start int64, yield func(rawRecord, error) bool, read func(*documentReader) error) error {
	limited := &io.LimitedReader{R: input, N: maxRecordBytes}
	decoder := kvjson.NewDecoder(limited)
	container := map[jsontext.Kind]string{'[': "array", '{': "object"}[decoder.PeekKind()]
	switch err := read(&documentReader{decoder, limited, start, yield}); {
	case errors.Is(err, errStopped):
		return nil
	case err != nil && limited.N == 0:
		return s.newLineError(start+decoder.InputOffset(), errRecordTooLong)
	case errors.Is(err, io.ErrUnexpectedEOF):
		return s.newLineError(s.sizeBytes, fmt.Errorf("the file ends inside the %s", container))
	case err != nil:
		return s.newLineError(start, err)
	}
	if _, err := decoder.ReadToken(); !errors.Is(err, io.EOF) {
		return s.newLineError(start+decoder.InputOffset(), fmt.Errorf("text follows the end of the %s", container))
	}
	return nil
}

func (r *documentReader) readArray() error {
	_, err := r.decoder.ReadToken()
	for err == nil && r.decoder.PeekKind() != ']' {
		r.limited.N = maxRecordBytes
		var text jsontext.Value
		text, err = r.decoder.ReadValue()
		if err == nil && !r.yield(rawRecord{text.Clone(), r.start + r.decoder.InputOffset() - int64(len(text))}, nil) {
			return errStopped
		}
	}
	if err == nil {
		_, err = r.decoder.ReadToken()
	}
	return err
}

// readEtcdResponse reads the output of `etcdctl get -w json`, which omits "kvs" if no key has matched.
func (r *documentReader) readEtcdResponse() error {
	if _, err := r.decoder.ReadToken(); err != nil {
		return err
	}
	for hasRecords := false; ; {
		token, err := r.decoder.ReadToken()
		if err != nil {
			return err
		}
		switch isEnd, name := token.Kind() == '}', token.String(); {
		case isEnd && hasRecords:
			return nil
		case isEnd:
			return errors.New(`the export has no array "kvs"; check the key range of etcdctl get`)
		case name == "kvs" && r.decoder.PeekKind() == '[':
			hasRecords, err = true, r.readArray()
		case name == "more" && r.decoder.PeekKind() == 't':
			return errors.New(`"more" is true, so the export is incomplete; export without --limit`)
		default:
			err = r.decoder.SkipValue()
		}
		if err != nil {
			return err
		}
	}
}

// newLineError names the line of offset or, for a syntax error in the text that starts there, the line of that error.
func (s *fileSource) newLineError(offset int64, cause error) error {
	if syntaxErr, ok := errors.AsType[*jsontext.SyntacticError](cause); ok {
		offset, cause = offset+syntaxErr.ByteOffset, syntaxErr.Err
	}
	var counter lineFeedCounter
	if _, err := io.Copy(&counter, io.NewSectionReader(s, 0, min(offset, s.sizeBytes))); err != nil {
		return err
	}
	return fmt.Errorf("line %d: %w", 1+counter, cause)
}

type lineFeedCounter int

func (c *lineFeedCounter) Write(text []byte) (int, error) {
	*c += lineFeedCounter(bytes.Count(text, []byte("\n")))
	return len(text), nil
}
