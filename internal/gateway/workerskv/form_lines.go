package workerskv

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"mime/multipart"
)

const maxPartHeaderLines = 128

var errTooManyLines = fmt.Errorf("a part's header has more than %d lines", maxPartHeaderLines)

// lineLimiter is the source of a multipart.Reader, which would hold 10,000 parsed fields while it waits for more.
type lineLimiter struct {
	source     io.Reader
	isInHeader bool
	lineCount  int
	err        error
}

// Read fails only at the call after the excess, because the last read of a header may include the part's content.
func (l *lineLimiter) Read(destination []byte) (int, error) {
	if l.lineCount > maxPartHeaderLines {
		l.err = errTooManyLines
		return 0, l.err
	}
	count, err := l.source.Read(destination)
	if l.isInHeader {
		l.lineCount += bytes.Count(destination[:count], []byte("\n"))
	}
	return count, err
}

func (l *lineLimiter) readNextPart(form *multipart.Reader) (*multipart.Part, error) {
	l.isInHeader = true
	part, err := form.NextRawPart()
	l.isInHeader, l.lineCount = false, 0
	return part, cmp.Or(l.err, err)
}
