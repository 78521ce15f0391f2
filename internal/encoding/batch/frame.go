// Package batch has the wire format of POST /v1/batch. See docs/api.md.
package batch

import (
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
)

// The route and its limits.
const (
	Path        = "/v1/batch"
	ContentType = "application/vnd.certkv.batch"

	MaxOperations   = 128
	MaxRequestBytes = 256 << 10
	MaxHeaderBytes  = 16 << 10
	// MaxValueBytes keeps a large value from delaying the frames behind it.
	MaxValueBytes = 32 << 10
)

const prefixBytes = 8

// Frame is the request or the response of one operation.
type Frame struct {
	ID uint16
	// Header is a start line and header fields, each ended by CRLF.
	Header, Body []byte
}

// GetSize returns the length of the frame's encoding.
func (f Frame) GetSize() int { return prefixBytes + len(f.Header) + len(f.Body) }

// AppendFrame appends the encoding of frame.
func AppendFrame(destination []byte, frame Frame) []byte {
	destination = binary.BigEndian.AppendUint16(destination, frame.ID)
	destination = binary.BigEndian.AppendUint16(destination, uint16(len(frame.Header)))
	destination = binary.BigEndian.AppendUint32(destination, uint32(len(frame.Body)))
	return append(append(destination, frame.Header...), frame.Body...)
}

func parsePrefix(prefix []byte) (id uint16, headerSize, contentSize int, err error) {
	headerSize, bodySize := int(binary.BigEndian.Uint16(prefix[2:])), binary.BigEndian.Uint32(prefix[4:])
	if headerSize > MaxHeaderBytes || bodySize > MaxValueBytes {
		return 0, 0, 0, fmt.Errorf("a frame has a header of %d bytes and a body of %d; the limits are %d and %d",
			headerSize, bodySize, MaxHeaderBytes, MaxValueBytes)
	}
	return binary.BigEndian.Uint16(prefix), headerSize, headerSize + int(bodySize), nil
}

// SplitFrames returns the frames of a whole batch, as slices of content.
func SplitFrames(content []byte) (frames []Frame, err error) {
	for len(content) >= prefixBytes {
		id, headerSize, contentSize, err := parsePrefix(content)
		end := prefixBytes + contentSize
		switch {
		case err != nil:
			return nil, err
		case end > len(content):
			return nil, fmt.Errorf("frame %d has %d of its %d bytes", id, len(content), end)
		case len(frames) == MaxOperations:
			return nil, fmt.Errorf("the batch has more than %d frames", MaxOperations)
		}
		frames = append(frames, Frame{id, content[prefixBytes:][:headerSize], content[prefixBytes+headerSize : end]})
		content = content[end:]
	}
	if len(content) > 0 || len(frames) == 0 {
		return nil, fmt.Errorf("the last frame is %d bytes; expected at least %d", len(content), prefixBytes)
	}
	return frames, nil
}

// ReadFrame returns the next frame of a stream, in an allocation of its own.
func ReadFrame(source io.Reader) (Frame, error) {
	var prefix [prefixBytes]byte
	if _, err := io.ReadFull(source, prefix[:]); err != nil {
		return Frame{}, err
	}
	id, headerSize, contentSize, err := parsePrefix(prefix[:])
	if err != nil {
		return Frame{}, err
	}
	content := make([]byte, contentSize)
	if _, err := io.ReadFull(source, content); err != nil {
		return Frame{}, err
	}
	return Frame{id, content[:headerSize], content[headerSize:]}, nil
}

// IsOperation reports whether a batch can carry a request with this method and path.
func IsOperation[T string | []byte](method, path T) bool {
	const keyPathPrefix = "/v1/keys/"
	switch string(method) {
	case http.MethodGet, http.MethodHead, http.MethodPut, http.MethodDelete:
		return string(path) == "/v1/key" || string(path[:min(len(path), len(keyPathPrefix))]) == keyPathPrefix
	}
	return false
}
