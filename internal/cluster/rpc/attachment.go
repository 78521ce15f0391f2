package rpc

import "io"

// Attachments is the content of the attachment of a frame that is sent.
type Attachments struct {
	Parts [][]byte
	// IsExclusive is set if nobody else reads Parts before Release. They are then encrypted without a copy.
	IsExclusive bool
	// Release, if set, is called once Parts are no longer needed, also after a failure.
	Release func()
}

func (a Attachments) countBytes() (byteCount int) {
	for _, part := range a.Parts {
		byteCount += len(part)
	}
	return byteCount
}

// SizedReader is a reader that knows the number of its unread bytes, such as an AttachmentReader.
type SizedReader interface {
	io.Reader
	Len() int
}

// AttachmentReader reads the attachment of a frame from its connection, so that the receiver chooses the
// buffers and can hash the bytes as they arrive. It is valid only during the call that receives it.
// A failed read ends the connection.
type AttachmentReader struct {
	source         io.Reader
	peerName       string
	remainingBytes int
	err            error
}

// Len returns the number of unread bytes.
func (r *AttachmentReader) Len() int { return r.remainingBytes }

// Read implements io.Reader.
func (r *AttachmentReader) Read(destination []byte) (int, error) {
	if r.err != nil {
		return 0, r.err
	}
	if r.remainingBytes == 0 {
		return 0, io.EOF
	}
	count, err := r.source.Read(destination[:min(len(destination), r.remainingBytes)])
	r.remainingBytes -= count
	if err != nil {
		r.err = Errorf(CodeUnknown, "attachment from %s ended %d bytes early: %v", r.peerName, r.remainingBytes, err)
	}
	return count, r.err
}

// discardRest advances to the next frame. It fails if any read of the attachment has failed.
func (r *AttachmentReader) discardRest() error {
	if r.remainingBytes > 0 {
		_, _ = io.Copy(io.Discard, r) // Read keeps the error.
	}
	return r.err
}
