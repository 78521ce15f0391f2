package httpserver

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/valyala/fasthttp"

	"github.com/corvane/certkv/internal/encoding/batch"
)

var lineEnd = []byte("\r\n")

// readFrame is readHeader for an operation of a batch.
func (e *Exchange) readFrame(frame batch.Frame) error {
	e.frameID, e.body = frame.ID, bodyReader{length: len(frame.Body), frameBody: frame.Body, err: io.EOF}
	if _, err := e.parseFrameHeader(frame.Header); err != nil {
		return err
	}
	header := &e.Request.Header
	if !batch.IsOperation(header.Method(), e.Target.Path) {
		return fmt.Errorf("the start line is %.20q %.200q; expected GET, HEAD, PUT or DELETE and the target of a key",
			header.Method(), header.RequestURI())
	}
	if !header.IsGet() {
		header.SetContentLength(len(frame.Body))
	}
	return nil
}

// parseFrameHeader takes the header of a batched or streamed request. It returns the Content-Length, or ChunkedLength.
func (e *Exchange) parseFrameHeader(text []byte) (length int, err error) {
	e.takeMessages()
	header := &e.Request.Header
	startLine, fields, _ := bytes.Cut(text, lineEnd)
	method, target, _ := bytes.Cut(startLine, []byte(" "))
	e.isHead = string(method) == fasthttp.MethodHead
	if e.Target, err = parseTarget(nil, target); err != nil {
		return 0, err
	}
	if len(method) == 0 || !bytes.HasPrefix(target, []byte("/")) || bytes.IndexByte(target, ' ') >= 0 {
		return 0, fmt.Errorf("the start line is %.200q; expected a method, a space and a path", startLine)
	}
	e.parsedByteCount += len(text)
	header.SetMethodBytes(method)
	header.SetRequestURIBytes(target)
	counter, length := fieldCounter{isActive: true, isPastStartLine: true}, ChunkedLength
	for line := range bytes.SplitSeq(fields, lineEnd) {
		if len(line) == 0 {
			continue
		}
		name, value, isField := bytes.Cut(line, []byte(":"))
		if !isField || len(name) == 0 || slices.ContainsFunc(name, isBlank) || hasControl(line) {
			return 0, fmt.Errorf("the header field %.30q is malformed", name)
		}
		if len(fields) > maxHeaderFields { // Each field that counts has at least one byte.
			if err := cmp.Or(counter.countFields(line), counter.countFields(lineEnd)); err != nil {
				return 0, err
			}
		}
		value = bytes.Trim(value, " \t")
		if isNamed(name, fasthttp.HeaderTransferEncoding) {
			return 0, fmt.Errorf("Transfer-Encoding is %.30q, but a frame has the body as it is", value)
		} else if !isNamed(name, fasthttp.HeaderContentLength) {
			header.AddBytesKV(name, value)
			continue
		}
		declared, err := fasthttp.ParseUint(value)
		if err != nil || length != ChunkedLength {
			return 0, fmt.Errorf("Content-Length is %.30q; expected one number", value)
		}
		length = declared
	}
	return length, nil
}

func isNamed(name []byte, expected string) bool {
	return len(name) == len(expected) && bytes.EqualFold(name, []byte(expected))
}

func isBlank(character byte) bool { return character == ' ' || character == '\t' }

// getResponseFrame is writeResponse for an operation of a batch. The result is valid until finish.
func (e *Exchange) getResponseFrame() batch.Frame {
	frame := batch.Frame{ID: e.frameID, Header: e.encodeResponseHeader(true)}
	if !e.IsHead() {
		frame.Body = e.Response.Body()
	}
	return frame
}
