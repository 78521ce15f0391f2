package httpserver

import (
	"bytes"
	"cmp"
	"fmt"
	"io"

	"github.com/valyala/fasthttp"

	"github.com/corvane/certkv/internal/encoding/batch"
)

var lineEnd = []byte("\r\n")

// readFrame is readHeader for an operation of a batch.
func (e *Exchange) readFrame(frame batch.Frame) (err error) {
	e.takeMessages()
	header := &e.Request.Header
	e.body = bodyReader{length: len(frame.Body), frameBody: frame.Body, err: io.EOF}
	startLine, fields, _ := bytes.Cut(frame.Header, lineEnd)
	method, target, _ := bytes.Cut(startLine, []byte(" "))
	e.frameID, e.isHead = frame.ID, string(method) == fasthttp.MethodHead
	if e.Target, err = parseTarget(nil, target); err != nil {
		return err
	}
	if !bytes.HasPrefix(target, []byte("/")) || !batch.IsOperation(method, e.Target.Path) || bytes.IndexByte(target, ' ') >= 0 {
		return fmt.Errorf("the start line is %.200q; expected GET, HEAD, PUT or DELETE and the target of a key", startLine)
	}
	e.parsedByteCount += len(frame.Header)
	header.SetMethodBytes(method)
	header.SetRequestURIBytes(target)
	counter := fieldCounter{isActive: true, isPastStartLine: true}
	for line := range bytes.SplitSeq(fields, lineEnd) {
		if len(line) == 0 {
			continue
		}
		name, value, isField := bytes.Cut(line, []byte(":"))
		if !isField || len(name) == 0 || bytes.ContainsAny(name, " \t") || hasControl(line) {
			return fmt.Errorf("the header field %.30q is malformed", name)
		}
		if err := cmp.Or(counter.countFields(line), counter.countFields(lineEnd)); err != nil {
			return err
		}
		header.AddBytesKV(name, bytes.Trim(value, " \t"))
	}
	if len(frame.Body) > 0 || len(fields) > 0 {
		header.SetContentLength(len(frame.Body))
	}
	return nil
}

// getResponseFrame is writeResponse for an operation of a batch. The result is valid until finish.
func (e *Exchange) getResponseFrame() batch.Frame {
	frame := batch.Frame{ID: e.frameID, Header: e.encodeResponseHeader(true)}
	if !e.IsHead() {
		frame.Body = e.Response.Body()
	}
	return frame
}
