package transfer

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"iter"

	"github.com/corvane/certkv/client"
	"github.com/corvane/certkv/internal/jsonstring"
)

const (
	// maxRecordBytes has room for the largest value with every byte written as a \u escape.
	maxRecordBytes = 6*client.MaxValueBytes + 1<<20
	jsonWhitespace = " \t\r\n"
	// Files that were concatenated have a byte order mark at the start of each part.
	linePadding = jsonWhitespace + "\ufeff"
)

// span is the position of one unchecked JSON value in a file.
type span struct{ start, end int }

// splitRecords yields the elements of a JSON array, or the lines of JSON Lines that are not blank. It does not scan
// the records that parsed has by their offsets.
func splitRecords(content mappedFile, parsed map[int]*pair) iter.Seq2[span, error] {
	return func(yield func(span, error) bool) {
		err := guardMapping(func() error {
			start := skipCharacters(content, 0, linePadding)
			switch {
			case start == len(content):
				return errors.New("the file is empty")
			case content[start] == '[':
				return splitArray(content, start+1, parsed, yield)
			}
			splitLines(content, start, parsed, yield)
			return nil
		})
		if err != nil {
			yield(span{}, err)
		}
	}
}

func skipCharacters(content []byte, offset int, characters string) int {
	return len(content) - len(bytes.TrimLeft(content[offset:], characters))
}

func splitLines(content []byte, start int, parsed map[int]*pair, yield func(span, error) bool) {
	for start < len(content) {
		end := findRecordEnd(content, start, parsed, findLineEnd)
		if !yield(span{start, end}, nil) {
			return
		}
		start = skipCharacters(content, end, linePadding)
	}
}

// findRecordEnd calls findEnd unless parsed has the record.
func findRecordEnd(content []byte, start int, parsed map[int]*pair, findEnd func(content []byte, start int) int) int {
	if known, ok := parsed[start]; ok {
		return known.position.end
	}
	return findEnd(content, start)
}

// findLineEnd excludes the padding at the end of the line.
func findLineEnd(content []byte, start int) int {
	line := content[start:]
	if length := jsonstring.FindLineFeed(line); length >= 0 {
		line = line[:length]
	}
	return start + len(bytes.TrimRight(line, linePadding))
}

// splitArray starts behind the opening bracket.
func splitArray(content []byte, offset int, parsed map[int]*pair, yield func(span, error) bool) error {
	for isFirst := true; ; isFirst = false {
		offset = skipCharacters(content, offset, jsonWhitespace)
		switch {
		case offset == len(content):
			return newLineError(content, offset, errors.New("the file ends inside the array"))
		case content[offset] == ']':
			offset = skipCharacters(content, offset+1, jsonWhitespace)
			if offset < len(content) {
				return newLineError(content, offset, errors.New("text follows the end of the array"))
			}
			return nil
		case !isFirst && content[offset] != ',':
			return newLineError(content, offset, errors.New("expected comma after array element"))
		case !isFirst:
			offset = skipCharacters(content, offset+1, jsonWhitespace)
		}
		end := findRecordEnd(content, offset, parsed, findValueEnd)
		if end > offset && !yield(span{offset, end}, nil) {
			return nil
		}
		offset = end
	}
}

// findValueEnd matches brackets and quotes only, and leaves syntax errors to the parser of the record.
func findValueEnd(content []byte, start int) int {
	depth := 0
	for offset := start; offset < len(content); offset++ {
		switch content[offset] {
		case '"':
			length := jsonstring.FindEnd(content[offset+1:])
			if length < 0 {
				return len(content)
			}
			offset += 1 + length
		case '{', '[':
			depth++
		case '}', ']':
			if depth == 0 {
				return max(offset, start+1)
			}
			depth--
			if depth == 0 {
				return offset + 1
			}
		case ',':
			if depth == 0 {
				return max(offset, start+1)
			}
		}
	}
	return len(content)
}

// newRecordError names the line of the syntax error in a record, if it has one, and otherwise the record's first line.
func newRecordError(content []byte, record span, cause error) error {
	offset := record.start
	if syntaxErr, ok := errors.AsType[*json.SyntaxError](cause); ok {
		offset += max(int(syntaxErr.Offset)-1, 0)
	}
	return newLineError(content, offset, cause)
}

func newLineError(content []byte, offset int, cause error) error {
	return fmt.Errorf("line %d: %w", 1+bytes.Count(content[:offset], []byte("\n")), cause)
}
