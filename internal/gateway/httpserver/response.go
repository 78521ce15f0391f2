package httpserver

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/corvane/certkv/internal/gateway/readpath"
	"github.com/corvane/certkv/internal/platform/buffer"
)

// response is what a handler sets. Its zero value is the status 200 without a body.
type response struct {
	// SecurityPolicy, unless empty, replaces the default Content-Security-Policy.
	SecurityPolicy string

	status      int
	contentType string
	fieldText   []byte
	// At most one of content, download and parts is set.
	content  []byte
	download *readpath.Download
	parts    [][]byte
	// omittedSize is the size of the body that the response to a HEAD request describes.
	omittedSize int
}

// SetStatus replaces the status 200.
func (r *response) SetStatus(status int) { r.status = status }

// GetStatus returns the status of the response.
func (r *response) GetStatus() int { return cmp.Or(r.status, http.StatusOK) }

// SetContentType sets the type of the response's body.
func (r *response) SetContentType(contentType string) { r.contentType = contentType }

// AddField is SetField for a name that is new to the response, and a value that cannot have a line break.
func (r *response) AddField(name string, value []byte) {
	r.fieldText = appendField(r.fieldText, name, value)
}

// SetField replaces the response's field with name.
func (r *response) SetField(name, value string) {
	offset := 0
	for line := range bytes.Lines(r.fieldText) {
		if bytes.HasPrefix(line, []byte(name+":")) {
			r.fieldText = slices.Delete(r.fieldText, offset, offset+len(line))
			break
		}
		offset += len(line)
	}
	r.fieldText = appendUntrustedField(r.fieldText, name, value)
}

// SetBody does not copy body, which must stay valid until the response has been sent.
func (r *response) SetBody(body []byte) { r.content = body }

// SetValue makes value the body of the response.
func (r *response) SetValue(value readpath.Value) {
	r.content, r.download = value.Data, value.Download
}

// SetBodyParts makes parts the body of the response, which needs a Holder.
func (r *response) SetBodyParts(parts [][]byte) {
	if buffer.CountBytes(parts) > maxOnLoopBytes {
		r.content, r.parts = nil, parts
	} else {
		r.content = bytes.Join(parts, nil)
	}
}

// SetOmittedSize sets the Content-Length of the response to a HEAD request.
func (r *response) SetOmittedSize(size int) { r.omittedSize = size }

func (r *response) isBodySeparate() bool { return r.download != nil || r.parts != nil }

// getBodySize precedes the sending of the body.
func (r *response) getBodySize() int {
	if r.download != nil {
		return r.download.Len()
	}
	return len(r.content) + buffer.CountBytes(r.parts)
}

func (r *response) mayHaveBody() bool {
	return r.status != http.StatusNoContent && r.status != http.StatusNotModified
}

func appendField[T string | []byte](destination []byte, name string, value T) []byte {
	return append(append(append(append(destination, name...), ": "...), value...), "\r\n"...)
}

// appendUntrustedField replaces line breaks, with which value could add fields.
func appendUntrustedField(destination []byte, name, value string) []byte {
	destination = appendField(destination, name, value)
	if appended := destination[len(destination)-len(lineEnd)-len(value):][:len(value)]; hasControl(appended) {
		for index, character := range appended {
			if character == '\r' || character == '\n' {
				appended[index] = ' '
			}
		}
	}
	return destination
}

func (m *messages) assignRequestID() {
	var id [8]byte
	binary.LittleEndian.PutUint64(id[:], rand.Uint64())
	hex.Encode(m.generatedID[:], id[:])
}

// encodeResponseHeader includes the fields of every response, which keep stored content from running in a browser.
// No cache may store a response, because tenants share URLs and ETags. A cache cannot see a frame.
// X-Certkv distinguishes the response from one that a proxy has generated.
func (e *Exchange) encodeResponseHeader() []byte {
	e.headerBuffer = e.appendResponseHeader(e.headerBuffer[:0])
	return e.headerBuffer
}

func (e *Exchange) appendResponseHeader(header []byte) []byte {
	m := e.messages
	header = append(header, "HTTP/1.1 "...)
	if status := m.GetStatus(); status == http.StatusOK {
		header = append(header, "200 OK"...)
	} else {
		header = append(append(strconv.AppendInt(header, int64(status), 10), ' '), http.StatusText(status)...)
	}
	header = append(append(header, lineEnd...), m.getDateField(e.server.loop.GetPolledAt())...)
	if m.contentType != "" {
		header = appendUntrustedField(header, "Content-Type", m.contentType)
	}
	if m.mayHaveBody() && m.frames == nil {
		size := cmp.Or(m.getBodySize(), m.omittedSize)
		header = append(strconv.AppendInt(append(header, "Content-Length: "...), int64(size), 10), lineEnd...)
	}
	header = e.appendTraceFields(append(header, m.fieldText...))
	header = append(header, "X-Certkv: 1\r\nX-Content-Type-Options: nosniff\r\n"...)
	header = appendField(header, "Content-Security-Policy", cmp.Or(m.SecurityPolicy, "sandbox"))
	if e.batch == nil && e.streamed == nil {
		header = append(header, "Cache-Control: no-store\r\n"...)
	}
	return append(header, lineEnd...)
}

// getDateField reads the wall clock once in each second of the loop's polls.
func (m *messages) getDateField(polledAt int64) []byte {
	if second := polledAt / int64(time.Second); second != m.dateSecond || m.dateField == nil {
		m.dateSecond = second
		m.dateField = append(time.Now().UTC().AppendFormat(append(m.dateField[:0], "Date: "...), http.TimeFormat), lineEnd...)
	}
	return m.dateField
}
