package rpc

import (
	"encoding/binary"
	"fmt"
	"io"
)

const headerSize = 13

// The limits of the two parts of a frame.
const (
	MaxMessageSize    = 64 << 20
	MaxAttachmentSize = 64 << 20
)

// header starts every frame. The message and then the attachment follow it.
type header struct {
	messageSize    int
	attachmentSize int
	callID         uint32 // 0 if no response is expected
	kind           uint8  // the method id of a request, or the Code of a response
}

func (h header) appendTo(destination []byte) []byte {
	destination = binary.BigEndian.AppendUint32(destination, uint32(h.messageSize))
	destination = binary.BigEndian.AppendUint32(destination, uint32(h.attachmentSize))
	destination = binary.BigEndian.AppendUint32(destination, h.callID)
	return append(destination, h.kind)
}

func (h header) checkSizes() error {
	if h.messageSize > MaxMessageSize || h.attachmentSize > MaxAttachmentSize {
		return Errorf(CodeInvalid, "frame has a message of %d bytes and an attachment of %d bytes; the limits are %d and %d",
			h.messageSize, h.attachmentSize, MaxMessageSize, MaxAttachmentSize)
	}
	return nil
}

type frameReader struct {
	source  io.Reader
	scratch [headerSize]byte
}

// readFrame returns the next header and message. The caller then consumes the attachment.
func (r *frameReader) readFrame() (header, []byte, error) {
	if _, err := io.ReadFull(r.source, r.scratch[:]); err != nil {
		return header{}, nil, err
	}
	frame := header{
		messageSize:    int(binary.BigEndian.Uint32(r.scratch[0:])),
		attachmentSize: int(binary.BigEndian.Uint32(r.scratch[4:])),
		callID:         binary.BigEndian.Uint32(r.scratch[8:]),
		kind:           r.scratch[12],
	}
	if err := frame.checkSizes(); err != nil {
		return header{}, nil, err
	}
	message := make([]byte, frame.messageSize)
	_, err := io.ReadFull(r.source, message)
	return frame, message, err
}

// errorMessage is the message of a failed response.
type errorMessage Error

func (e *errorMessage) SizeVT() int { return 4 + len(e.Message) }

func (e *errorMessage) MarshalToSizedBufferVT(destination []byte) (int, error) {
	binary.BigEndian.PutUint32(destination, e.LeaderNodeID)
	return 4 + copy(destination[4:], e.Message), nil
}

func decodeError(code Code, message []byte) error {
	if len(message) < 4 || code > CodeConflict {
		return fmt.Errorf("malformed failure with code %d and %d bytes", code, len(message))
	}
	return &Error{code, string(message[4:]), binary.BigEndian.Uint32(message)}
}
