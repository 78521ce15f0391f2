package httpserver

import (
	"bytes"
	"fmt"
	"io"
	"net/http"

	"github.com/valyala/fasthttp"

	"github.com/corvane/certkv/internal/encoding/batch"
)

const lineEnd = "\r\n"

// readFrame is readHeader for an operation of a batch.
func (e *Exchange) readFrame(frame batch.Frame) error {
	e.frameID, e.body = frame.ID, bodyReader{length: len(frame.Body), frameBody: frame.Body, err: io.EOF}
	if _, err := e.parseFrameHeader(frame.Header); err != nil {
		return err
	}
	if !batch.IsOperation(e.Method, e.Target.Path) {
		return fmt.Errorf("the start line is %.20q %.200q; expected GET, HEAD, PUT or DELETE and the target of a key", e.Method, e.URI)
	}
	return nil
}

// parseFrameHeader takes the header of a batched or streamed request. It returns the Content-Length, or ChunkedLength.
func (e *Exchange) parseFrameHeader(text []byte) (length int, err error) {
	e.takeMessages()
	header := &e.RequestHeader
	line, text := cutLine(text)
	header.Method, header.URI = cutAtByte(line, ' ')
	e.isHead = string(header.Method) == http.MethodHead
	if err := header.Target.parse(nil, header.URI); err != nil {
		return 0, err
	}
	if len(header.Method) == 0 || !bytes.HasPrefix(header.URI, []byte("/")) || bytes.IndexByte(header.URI, ' ') >= 0 {
		return 0, fmt.Errorf("the start line is %.200q; expected a method, a space and a path", line)
	}
	for length = ChunkedLength; len(text) > 0; {
		if line, text = cutLine(text); len(line) == 0 {
			continue
		}
		name, value := cutAtByte(line, ':')
		parsed := field{name, trimBlanks(value)}
		switch {
		case value == nil || len(name) == 0 || hasBlank(name) || hasControl(line):
			return 0, fmt.Errorf("the header field %.30q is malformed", name)
		case len(header.fields) == maxHeaderFields:
			return 0, ErrTooManyFields
		case parsed.isNamed(fasthttp.HeaderTransferEncoding):
			return 0, fmt.Errorf("Transfer-Encoding is %.30q, but a frame has the body as it is", parsed.value)
		case parsed.isNamed(fasthttp.HeaderContentLength):
			declared, err := fasthttp.ParseUint(parsed.value)
			if err != nil || length != ChunkedLength {
				return 0, fmt.Errorf("Content-Length is %.30q; expected one number", parsed.value)
			}
			length = declared
		}
		header.fields = append(header.fields, parsed)
	}
	return length, nil
}

// cutLine leaves a bare line feed in line, where it counts as a control character.
func cutLine(text []byte) (line, rest []byte) {
	if index := bytes.IndexByte(text, '\n'); index > 0 && text[index-1] == '\r' {
		return text[:index-1], text[index+1:]
	}
	return text, nil
}

// cutAtByte is a faster bytes.Cut. after is nil if text lacks separator.
func cutAtByte(text []byte, separator byte) (before, after []byte) {
	if index := bytes.IndexByte(text, separator); index >= 0 {
		return text[:index:index], text[index+1:]
	}
	return text, nil
}

func isBlank(character byte) bool { return character == ' ' || character == '\t' }

func hasBlank(text []byte) bool {
	return bytes.IndexByte(text, ' ') >= 0 || bytes.IndexByte(text, '\t') >= 0
}

func trimBlanks(text []byte) []byte {
	for len(text) > 0 && isBlank(text[0]) {
		text = text[1:]
	}
	for len(text) > 0 && isBlank(text[len(text)-1]) {
		text = text[:len(text)-1]
	}
	return text
}

// getResponseFrame is writeResponse for an operation of a batch. The result is valid until finish.
func (e *Exchange) getResponseFrame() batch.Frame {
	return batch.Frame{ID: e.frameID, Header: e.encodeResponseHeader(), Body: e.getInlineBody()}
}
