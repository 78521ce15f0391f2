package httpserver

import (
	"bytes"
	"fmt"
	"io"
	"slices"

	"github.com/corvane/certkv/internal/batch"
)

var lineEnd = []byte("\r\n")

// readFrame is readHeader for an operation of a batch.
func (e *Exchange) readFrame(frame batch.Frame) error {
	header := &e.Request.Header
	e.body = bodyReader{length: len(frame.Body), frameBody: frame.Body, err: io.EOF}
	startLine, fields, _ := bytes.Cut(frame.Header, lineEnd)
	method, target, _ := bytes.Cut(startLine, []byte(" "))
	path, _, _ := bytes.Cut(target, []byte("?"))
	if !batch.IsOperation(string(method), string(path)) || slices.ContainsFunc(target, isControl) || bytes.ContainsAny(target, " \t") {
		return fmt.Errorf("the start line is %.200q; expected GET, HEAD, PUT or DELETE and the target of a key", startLine)
	}
	header.SetMethodBytes(method)
	header.SetRequestURIBytes(target)
	for line := range bytes.SplitSeq(fields, lineEnd) {
		if len(line) == 0 {
			continue
		}
		name, value, isField := bytes.Cut(line, []byte(":"))
		if !isField || len(name) == 0 || bytes.ContainsAny(name, " \t") || slices.ContainsFunc(line, isControl) {
			return fmt.Errorf("the header field %.30q is malformed", name)
		}
		header.AddBytesKV(name, bytes.Trim(value, " \t"))
	}
	for index, name := range batch.SharedHeaders {
		header.SetBytesV(name, e.batch.sharedValues[index])
	}
	header.SetContentLength(len(frame.Body))
	return e.Target.Parse([]byte("batch"), header.RequestURI())
}

func isControl(character byte) bool { return character < ' ' && character != '\t' || character == 0x7f }

// appendResponseFrame is writeResponse for an operation of a batch.
func (e *Exchange) appendResponseFrame(destination []byte, id uint16) []byte {
	frame := batch.Frame{ID: id}
	if !e.IsHead() {
		frame.Body = e.Response.Body()
	}
	e.Response.Header.SetNoDefaultContentType(true)
	frame.Header = e.Response.Header.Header()
	return batch.AppendFrame(destination, frame)
}
