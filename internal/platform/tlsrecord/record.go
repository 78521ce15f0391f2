// Package tlsrecord seals and opens the records of a TLS 1.3 connection (RFC 8446, section 5) in the caller's buffers.
// crypto/tls performs the handshake, and its own record layer would copy each byte twice in each direction.
//
// It is for peers that never send a session ticket or a key update, and treats either as an error.
package tlsrecord

import (
	"bytes"
	"crypto/cipher"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
)

// The sizes of a record and its parts.
const (
	HeaderSize       = 5
	MaxPlaintextSize = 16 << 10
	maxPayloadSize   = MaxPlaintextSize + 256
	tagSize          = 16
	nonceSize        = 12
)

const (
	contentAlert           = 21
	contentApplicationData = 23
	alertCloseNotify       = 0
)

// Cipher protects one direction of a connection. It is not safe for concurrent use, and must not be copied, because
// each record needs its own sequence number. After an error, the caller closes the connection.
type Cipher struct {
	aead           cipher.AEAD
	iv, nonce      [nonceSize]byte
	sequenceNumber uint64
}

func (c *Cipher) getNextNonce() []byte {
	const offset = nonceSize - 8
	c.nonce = c.iv
	binary.BigEndian.PutUint64(c.nonce[offset:], binary.BigEndian.Uint64(c.iv[offset:])^c.sequenceNumber)
	c.sequenceNumber++
	return c.nonce[:]
}

// AppendRecords appends the records that contain data to output. A record's content type follows its plaintext. With
// isExclusive, that is written into data for a moment, which saves a copy.
func (c *Cipher) AppendRecords(output, data []byte, isExclusive bool) []byte {
	for len(data) > 0 {
		size := min(len(data), MaxPlaintextSize)
		payloadSize := size + 1 + tagSize
		output = append(slices.Grow(output, HeaderSize+payloadSize), contentApplicationData)
		output = binary.BigEndian.AppendUint16(output, tls.VersionTLS12)
		output = binary.BigEndian.AppendUint16(output, uint16(payloadSize))
		header, content := output[len(output)-HeaderSize:], data
		if !isExclusive || size == len(data) {
			content = append(append(output[len(output):], data[:size]...), 0)
		}
		replaced := content[size]
		content[size] = contentApplicationData
		output = c.aead.Seal(output, c.getNextNonce(), content[:size+1], header)
		if isExclusive && size < len(data) {
			data[size] = replaced
		}
		data = data[size:]
	}
	return output
}

// ParseRecordSize returns the size of the protected record that starts with header, including the header.
func ParseRecordSize(header []byte) (int, error) {
	payloadSize := getPayloadSize(header)
	if header[0] != contentApplicationData || payloadSize <= tagSize || payloadSize > maxPayloadSize {
		return 0, fmt.Errorf("TLS record has type %d and %d bytes, expected type %d and %d to %d bytes",
			header[0], payloadSize, contentApplicationData, tagSize+1, maxPayloadSize)
	}
	return HeaderSize + payloadSize, nil
}

func getPayloadSize(header []byte) int { return int(binary.BigEndian.Uint16(header[HeaderSize-2:])) }

// OpenRecord authenticates a record of the size that ParseRecordSize gave, and returns its data. If destination is
// large enough, that is the start of destination, whose rest may be overwritten too. Otherwise it is a part of record.
func (c *Cipher) OpenRecord(destination, record []byte) (data []byte, isInDestination bool, err error) {
	header, payload := record[:HeaderSize], record[HeaderSize:]
	if isInDestination = len(destination) >= len(payload)-tagSize; !isInDestination {
		destination = payload
	}
	padded, err := c.aead.Open(destination[:0], c.getNextNonce(), payload, header)
	if err != nil {
		return nil, false, fmt.Errorf("open TLS record of %d bytes: %w", len(record), err)
	}
	content := bytes.TrimRight(padded, "\x00")
	if len(content) == 0 {
		return nil, false, errors.New("TLS record has no content type")
	}
	data, contentType := content[:len(content)-1], content[len(content)-1]
	switch {
	case contentType == contentApplicationData:
		return data, isInDestination, nil
	case contentType != contentAlert || len(data) != 2:
		return nil, false, fmt.Errorf("unexpected TLS record with content type %d and %d bytes", contentType, len(data))
	case data[1] == alertCloseNotify:
		return nil, false, io.EOF
	}
	return nil, false, fmt.Errorf("remote error: %w", tls.AlertError(data[1]))
}
