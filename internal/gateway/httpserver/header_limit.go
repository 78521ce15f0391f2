package httpserver

import (
	"bytes"
	"fmt"

	"github.com/valyala/fasthttp"
)

const (
	// A parsed field takes about 20 times the memory of the shortest line.
	maxHeaderFields = 128
	// maxRetainedHeaderBytes bounds the input after which a recycled request header is replaced.
	maxRetainedHeaderBytes = 8 << 10
	trailerPrefix          = "trailer:"
)

// ErrTooManyFields is passed to Handler.ServeError.
var ErrTooManyFields = fmt.Errorf("the request has more than %d header fields, which is the limit", maxHeaderFields)

// fieldCounter enforces maxHeaderFields before the parser sees the input, because parsing allocates for each field.
// Each name in a Trailer field counts too.
type fieldCounter struct {
	// isActive is cleared by the empty line that ends the fields. Those before the start line are skipped.
	isActive, isPastStartLine bool
	fieldCount                int
	isTrailerField            bool
	// linePrefix has the first prefixLength bytes of the current line.
	linePrefix   [len(trailerPrefix)]byte
	prefixLength int
}

// countFields takes the next bytes of the input.
func (c *fieldCounter) countFields(data []byte) error {
	for c.isActive && len(data) > 0 {
		part, rest, isLineComplete := bytes.Cut(data, []byte("\n"))
		data = rest
		c.prefixLength += copy(c.linePrefix[c.prefixLength:], part)
		prefix := c.linePrefix[:c.prefixLength]
		isEmpty := len(prefix) == 0 || string(prefix) == "\r"
		if !isEmpty && prefix[0] != ' ' && prefix[0] != '\t' { // Otherwise the line continues the previous field.
			c.isTrailerField = c.isPastStartLine && bytes.EqualFold(prefix, []byte(trailerPrefix))
		}
		if c.isTrailerField {
			c.fieldCount += bytes.Count(part, []byte(","))
		}
		if isLineComplete {
			c.endLine(isEmpty)
		}
		if c.fieldCount > maxHeaderFields {
			return ErrTooManyFields
		}
	}
	return nil
}

func (c *fieldCounter) endLine(isEmpty bool) {
	switch c.prefixLength = 0; {
	case !c.isPastStartLine:
		c.isPastStartLine = !isEmpty
	case isEmpty:
		c.isActive = false
	default:
		c.fieldCount++
	}
}

// releaseRequestHeader follows the handler, and frees a parser that may have grown. fasthttp keeps the largest buffer
// that each field has ever needed, which a connection would hold while it waits for its peer.
func (m *messages) releaseRequestHeader(isMalformed bool) {
	if m.resetHeader(); isMalformed || m.parsedByteCount > maxRetainedHeaderBytes {
		m.parser, m.parsedByteCount = fasthttp.RequestHeader{}, 0
	}
}
