package httpserver

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"
)

// AddField adds a field to the response, without the search and the validation of Response.Header.
// So name must be new to the response, and value must not come from a client.
func (e *Exchange) AddField(name string, value []byte) { e.fields = appendField(e.fields, name, value) }

func appendField[T string | []byte](destination []byte, name string, value T) []byte {
	return append(append(append(append(destination, name...), ": "...), value...), "\r\n"...)
}

func (e *Exchange) assignRequestID() {
	var id [8]byte
	binary.LittleEndian.PutUint64(id[:], rand.Uint64())
	hex.Encode(e.RequestID[:], id[:])
}

// encodeResponseHeader includes the fields of every response, which keep stored content from running in a browser.
// No cache may store a response, because tenants share URLs and ETags. A cache cannot see a frame.
// X-Certkv distinguishes the response from one that a proxy has generated.
func (m *messages) encodeResponseHeader(isFrame bool) []byte {
	m.Response.Header.SetNoDefaultContentType(true)
	header := m.Response.Header.AppendBytes(m.headerBuffer[:0])
	header = append(header[:len(header)-len(lineEnd)], m.fields...)
	header = appendField(header, "X-Request-Id", m.RequestID[:])
	header = append(header, "X-Certkv: 1\r\nX-Content-Type-Options: nosniff\r\n"...)
	header = appendField(header, "Content-Security-Policy", cmp.Or(m.SecurityPolicy, "sandbox"))
	if !isFrame {
		header = append(header, "Cache-Control: no-store\r\n"...)
	}
	header = append(header, lineEnd...)
	m.headerBuffer = header
	return header
}
