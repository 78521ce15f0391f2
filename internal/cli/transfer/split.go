package transfer

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"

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

// splitRecords yields the elements of a JSON array, or the lines of JSON Lines that are not blank.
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
		err = s.splitArray(input, offset, yield)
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

func (s *fileSource) splitArray(input io.Reader, start int64, yield func(rawRecord, error) bool) error {
	limited := &io.LimitedReader{R: input, N: maxRecordBytes}
	decoder := kvjson.NewDecoder(limited)
	_, err := decoder.ReadToken()
	for err == nil && decoder.PeekKind() != ']' {
		limited.N = maxRecordBytes
		var text jsontext.Value
		text, err = decoder.ReadValue()
		if err == nil && !yield(rawRecord{text.Clone(), start + decoder.InputOffset() - int64(len(text))}, nil) {
			return nil
		}
	}
	if err == nil {
		_, err = decoder.ReadToken()
	}
	switch {
	case err != nil && limited.N == 0:
		return s.newLineError(start+decoder.InputOffset(), errRecordTooLong)
	case errors.Is(err, io.ErrUnexpectedEOF):
		return s.newLineError(s.sizeBytes, errors.New("the file ends inside the array"))
	case err != nil:
		return s.newLineError(start, err)
	}
	if _, err := decoder.ReadToken(); !errors.Is(err, io.EOF) {
		return s.newLineError(start+decoder.InputOffset(), errors.New("text follows the end of the array"))
	}
	return nil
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
