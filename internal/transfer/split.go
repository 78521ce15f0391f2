package transfer

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/corvane/certkv/client"
)

const (
	// maxRecordBytes has room for the largest value with every byte written as a \u escape.
	maxRecordBytes = 6*client.MaxValueBytes + 1<<20
	bufferBytes    = 256 << 10
	jsonWhitespace = " \t\r\n"
)

var errRecordTooLarge = fmt.Errorf("the record exceeds %d bytes", maxRecordBytes)

// rawRecord is the text of one JSON value and the line on which it starts.
type rawRecord struct {
	text       []byte
	lineNumber int
}

func newLineError(lineNumber int, cause error) error {
	return fmt.Errorf("line %d: %w", lineNumber, cause)
}

// splitRecords yields the elements of a JSON array, or the lines of JSON Lines that are not blank.
func splitRecords(source io.Reader) iter.Seq2[rawRecord, error] {
	return func(yield func(rawRecord, error) bool) {
		text := bufio.NewReaderSize(transform.NewReader(bufio.NewReaderSize(source, bufferBytes), unicode.BOMOverride(transform.Nop)), bufferBytes)
		for lineNumber := 1; ; {
			character, err := text.ReadByte()
			switch {
			case errors.Is(err, io.EOF):
				yield(rawRecord{}, errors.New("the file is empty"))
				return
			case err != nil:
				yield(rawRecord{}, err)
				return
			case character == '\n':
				lineNumber++
			case bytes.IndexByte([]byte(jsonWhitespace), character) < 0:
				_ = text.UnreadByte()
				if character == '[' {
					newArrayReader(text, lineNumber).split(yield)
				} else {
					splitLines(text, lineNumber, yield)
				}
				return
			}
		}
	}
}

// readLine returns the next line with its newline, or the rest of the input with io.EOF. bufio.Scanner would search
// a long line from its start after every short read, which takes quadratic time.
func readLine(source *bufio.Reader) ([]byte, error) {
	var fragments [][]byte
	for sizeBytes := 0; sizeBytes <= maxRecordBytes; {
		fragment, err := source.ReadSlice('\n')
		if !errors.Is(err, bufio.ErrBufferFull) {
			return bytes.Join(append(fragments, fragment), nil), err
		}
		fragments, sizeBytes = append(fragments, bytes.Clone(fragment)), sizeBytes+len(fragment)
	}
	return nil, errRecordTooLarge
}

func splitLines(source *bufio.Reader, lineNumber int, yield func(rawRecord, error) bool) {
	for ; ; lineNumber++ {
		line, err := readLine(source)
		if err != nil && !errors.Is(err, io.EOF) {
			yield(rawRecord{}, newLineError(lineNumber, err))
			return
		}
		// Files that were concatenated have a byte order mark at the start of each part.
		line = bytes.Trim(line, jsonWhitespace+"\ufeff")
		if len(line) > 0 && !yield(rawRecord{line, lineNumber}, nil) || err != nil {
			return
		}
	}
}

// arrayReader streams the elements of a JSON array. The decoder reports offsets, so it keeps the text that has been
// read but not yet consumed, to turn them into line numbers.
type arrayReader struct {
	source        io.Reader
	decoder       *json.Decoder
	pending       []byte
	pendingOffset int64
	lineNumber    int // of pending[0]
}

func newArrayReader(source io.Reader, lineNumber int) *arrayReader {
	reader := &arrayReader{source: source, lineNumber: lineNumber}
	reader.decoder = json.NewDecoder(reader)
	return reader
}

func (r *arrayReader) Read(buffer []byte) (int, error) {
	if len(r.pending) > maxRecordBytes {
		return 0, errRecordTooLarge
	}
	byteCount, err := r.source.Read(buffer)
	r.pending = append(r.pending, buffer[:byteCount]...)
	return byteCount, err
}

// advanceTo returns the line number of offset, which must not decrease between calls.
func (r *arrayReader) advanceTo(offset int64) int {
	consumedBytes := offset - r.pendingOffset
	r.lineNumber += bytes.Count(r.pending[:consumedBytes], []byte("\n"))
	r.pending, r.pendingOffset = r.pending[consumedBytes:], offset
	return r.lineNumber
}

func (r *arrayReader) split(yield func(rawRecord, error) bool) {
	_, err := r.decoder.Token()
	for err == nil && r.decoder.More() {
		var element json.RawMessage
		if err = r.decoder.Decode(&element); err == nil {
			lineNumber := r.advanceTo(r.decoder.InputOffset() - int64(len(element)))
			r.advanceTo(r.decoder.InputOffset())
			if !yield(rawRecord{element, lineNumber}, nil) {
				return
			}
		}
	}
	if err == nil {
		_, err = r.decoder.Token()
	}
	if err == nil {
		r.decoder.More() // skips whitespace
		end := r.decoder.InputOffset()
		if _, err := r.decoder.Token(); !errors.Is(err, io.EOF) {
			yield(rawRecord{}, newLineError(r.advanceTo(end), errors.New("text follows the end of the array")))
		}
		return
	}
	yield(rawRecord{}, r.locateError(err))
}

func (r *arrayReader) locateError(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return newLineError(r.advanceTo(r.pendingOffset+int64(len(r.pending))), errors.New("the file ends inside the array"))
	}
	r.advanceTo(r.decoder.InputOffset())
	// The offset in a streaming decoder's error omits the tokens, so parse the failed element again by itself.
	if syntaxErr, ok := errors.AsType[*json.SyntaxError](json.Unmarshal(r.pending, new(json.RawMessage))); ok && syntaxErr.Error() == err.Error() {
		r.advanceTo(r.pendingOffset + max(syntaxErr.Offset-1, 0))
	}
	return newLineError(r.lineNumber, err)
}
