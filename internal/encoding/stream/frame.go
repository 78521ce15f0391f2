// Package stream has the wire format of GET /v1/stream, the flow control that both of its ends share, and its client.
// docs/streams.md defines the protocol.
package stream

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"
)

// The route and the limits of the format.
const (
	Path = "/v1/stream"
	// Protocol is the value of the Upgrade header.
	Protocol = "certkv-stream/1"

	PrefixBytes    = 12
	MaxHeaderBytes = 16 << 10
	// MaxInlineBytes bounds the body of a TypeMessage frame, which needs no credit.
	MaxInlineBytes = 32 << 10
	// MaxChunkBytes bounds the body of every other frame.
	MaxChunkBytes = 64 << 10
	MaxFrameBytes = PrefixBytes + MaxChunkBytes
	// InitialResponseCredit is the number of bytes that a response may send in TypeData frames before a TypeCredit frame.
	// A request starts with none.
	InitialResponseCredit = 1 << 20
	// MaxCredit bounds a credit that has not been used.
	MaxCredit = 1 << 30
	// LimitLifetime is how long a TypeLimit frame applies unless another follows.
	LimitLifetime = 500 * time.Millisecond
)

// Type is the kind of a frame.
type Type uint8

// The frame types.
const (
	// TypeMessage starts a request or a response. Only it has a header.
	TypeMessage Type = 1 + iota
	// TypeData continues the body of a message.
	TypeData
	// TypeCredit permits further bytes of a body or, with the id 0, further requests.
	TypeCredit
	// TypeReset abandons a request.
	TypeReset
	// TypePing asks for a TypePong frame with the same id.
	TypePing
	TypePong
	// TypeDrain asks the client to start no more requests, and to close the stream after the open ones.
	TypeDrain
	// TypeError has the reason for which the sender closes the stream.
	TypeError
	// TypeLimit asks the client to keep about that many requests open, for LimitLifetime.
	TypeLimit

	// firstOptionalType and the later types are ignored by a receiver that does not know them.
	firstOptionalType Type = 128
)

const (
	flagLast    = 1
	creditBytes = 4
)

// Frame is the unit of a stream.
type Frame struct {
	Type Type
	// IsLast ends the body of a message.
	IsLast bool
	// ID is chosen by the client for each request, and is not 0.
	ID uint32
	// Header is a start line and header fields as in HTTP/1.1, each ended by CRLF.
	Header, Body []byte
}

// AppendFrame appends the encoding of frame.
func AppendFrame(destination []byte, frame Frame) []byte {
	var flags byte
	if frame.IsLast {
		flags = flagLast
	}
	destination = binary.BigEndian.AppendUint16(append(destination, byte(frame.Type), flags), uint16(len(frame.Header)))
	destination = binary.BigEndian.AppendUint32(destination, uint32(len(frame.Body)))
	destination = binary.BigEndian.AppendUint32(destination, frame.ID)
	return append(append(destination, frame.Header...), frame.Body...)
}

// AppendCredit appends a TypeCredit frame.
func AppendCredit(destination []byte, id uint32, count int) []byte {
	return appendCount(destination, TypeCredit, id, count)
}

func appendCount(destination []byte, frameType Type, id uint32, count int) []byte {
	var body [creditBytes]byte
	binary.BigEndian.PutUint32(body[:], uint32(count))
	return AppendFrame(destination, Frame{Type: frameType, ID: id, Body: body[:]})
}

// GetCredit returns the count of a TypeCredit or TypeLimit frame.
func (f Frame) GetCredit() int { return int(min(binary.BigEndian.Uint32(f.Body), MaxCredit)) }

// DecodeFrame returns the first frame of input as slices of it, and the length of its encoding, which is 0 if the frame
// is incomplete. It refuses a malformed frame by its prefix alone.
func DecodeFrame(input []byte) (frame Frame, length int, err error) {
	if len(input) < PrefixBytes {
		return Frame{}, 0, nil
	}
	frame = Frame{Type: Type(input[0]), IsLast: input[1]&flagLast != 0, ID: binary.BigEndian.Uint32(input[8:])}
	headerSize, bodySize := uint32(binary.BigEndian.Uint16(input[2:])), binary.BigEndian.Uint32(input[4:])
	if err := frame.checkPrefix(input[1], headerSize, bodySize); err != nil {
		return Frame{}, 0, fmt.Errorf("the frame of type %d with the id %d %w", frame.Type, frame.ID, err)
	}
	bodyOffset := PrefixBytes + int(headerSize)
	if length = bodyOffset + int(bodySize); length > len(input) {
		return Frame{}, 0, nil
	}
	frame.Header, frame.Body = input[PrefixBytes:bodyOffset], input[bodyOffset:length]
	return frame, length, nil
}

func (f *Frame) checkPrefix(flags byte, headerSize, bodySize uint32) error {
	var maxHeaderSize, minBodySize, maxBodySize uint32
	switch f.Type {
	case TypeMessage:
		maxHeaderSize, maxBodySize = MaxHeaderBytes, MaxInlineBytes
	case TypeData:
		minBodySize, maxBodySize = 1, MaxChunkBytes
	case TypeCredit, TypeLimit:
		minBodySize, maxBodySize = creditBytes, creditBytes
	case TypeReset, TypePing, TypePong, TypeDrain:
	default:
		if maxBodySize = MaxChunkBytes; f.Type != TypeError && f.Type < firstOptionalType {
			return fmt.Errorf("is unknown; expected a type from %d to %d", TypeMessage, TypeLimit)
		}
	}
	switch {
	case flags > flagLast && f.Type < firstOptionalType:
		return fmt.Errorf("has the flags %d; expected 0 or %d", flags, flagLast)
	case headerSize > maxHeaderSize:
		return fmt.Errorf("has a header of %d bytes; the limit is %d", headerSize, maxHeaderSize)
	case bodySize < minBodySize || bodySize > maxBodySize:
		return fmt.Errorf("has a body of %d bytes; expected %d to %d", bodySize, minBodySize, maxBodySize)
	case f.ID == 0 && (f.Type == TypeMessage || f.Type == TypeData || f.Type == TypeReset):
		return errors.New("names no request; expected an id of 1 or more")
	}
	return nil
}

// IsOperation reports whether a stream can carry a request with this path: that of any tenant route of the native API.
func IsOperation[T string | []byte](path T) bool {
	hasPrefix := func(prefix string) bool { return len(path) >= len(prefix) && string(path[:len(prefix)]) == prefix }
	return hasPrefix("/v1/") && !hasPrefix("/v1/admin/") && !hasPrefix("/v1/batch") && !hasPrefix(Path)
}
