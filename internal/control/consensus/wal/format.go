package wal

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash/crc32"
)

// A file is a header followed by frames at multiples of frameAlignment. All integers are little endian.
//
//	header: magic[4] version:u32 owner[16] sequence:u64 salt:u64 previous_end:u64 reserved:u32 crc:u32
//	frame:  tag:u64 length:u32 crc:u32 payload padding
//
// tag is salt XOR offset. The salt is random, so neither the stale frames of a recycled file nor
// bytes chosen by a client can pass for a frame.
const (
	magic            = "CKVW"
	formatVersion    = 2
	fileHeaderBytes  = 56
	frameHeaderBytes = 16
	frameAlignment   = 8
)

var (
	crcTable  = crc32.MakeTable(crc32.Castagnoli)
	byteOrder = binary.LittleEndian
)

type fileHeader struct {
	owner       [16]byte
	sequence    uint64
	salt        uint64
	previousEnd uint64 // offset at which the frames of the preceding file end
}

func hashOwner(owner string) [16]byte {
	digest := sha256.Sum256([]byte(owner))
	return [16]byte(digest[:16])
}

func (h fileHeader) encode() []byte {
	data := byteOrder.AppendUint32([]byte(magic), formatVersion)
	data = append(data, h.owner[:]...)
	data = byteOrder.AppendUint64(data, h.sequence)
	data = byteOrder.AppendUint64(data, h.salt)
	data = byteOrder.AppendUint64(data, h.previousEnd)
	data = byteOrder.AppendUint32(data, 0)
	return byteOrder.AppendUint32(data, crc32.Checksum(data, crcTable))
}

func decodeFileHeader(data []byte) (fileHeader, error) {
	if len(data) < fileHeaderBytes || string(data[:4]) != magic ||
		crc32.Checksum(data[:fileHeaderBytes-4], crcTable) != byteOrder.Uint32(data[fileHeaderBytes-4:]) {
		return fileHeader{}, fmt.Errorf("invalid file header: %w", ErrDamaged)
	}
	if version := byteOrder.Uint32(data[4:]); version > formatVersion {
		return fileHeader{}, fmt.Errorf("format_version=%d is not supported, expected at most %d", version, formatVersion)
	}
	return fileHeader{
		owner: [16]byte(data[8:24]), sequence: byteOrder.Uint64(data[24:]),
		salt: byteOrder.Uint64(data[32:]), previousEnd: byteOrder.Uint64(data[40:]),
	}, nil
}

func getFrameSize(payloadBytes int) int {
	return (frameHeaderBytes + payloadBytes + frameAlignment - 1) &^ (frameAlignment - 1)
}

func checksumFrame(header, payload []byte) uint32 {
	return crc32.Update(crc32.Checksum(header[:12], crcTable), crcTable, payload)
}

// encodeFrame overwrites buffer with the frame that stores payload at offset.
func encodeFrame(buffer []byte, salt uint64, offset int, payload []byte) []byte {
	frame := byteOrder.AppendUint64(buffer[:0], salt^uint64(offset))
	frame = byteOrder.AppendUint32(frame, uint32(len(payload)))
	frame = byteOrder.AppendUint32(frame, checksumFrame(frame, payload))
	frame = append(frame, payload...)
	return append(frame, make([]byte, getFrameSize(len(payload))-len(frame))...)
}

// decodeFrame returns the payload of the frame at offset, if there is an intact one.
func decodeFrame(data []byte, salt uint64, offset int) (payload []byte, ok bool) {
	if len(data)-offset < frameHeaderBytes || byteOrder.Uint64(data[offset:]) != salt^uint64(offset) {
		return nil, false
	}
	header, rest := data[offset:offset+frameHeaderBytes], data[offset+frameHeaderBytes:]
	length := uint64(byteOrder.Uint32(header[8:]))
	if length > uint64(len(rest)) || checksumFrame(header, rest[:length]) != byteOrder.Uint32(header[12:]) {
		return nil, false
	}
	return rest[:length], true
}

// replayFrames passes the intact prefix of a file to replay and returns the offset where it ends.
// A frame is written only after its predecessor was synced, so an intact frame after a broken one
// proves damage, whereas a broken last frame may be a torn write.
func replayFrames(data []byte, salt uint64, replay func([]byte) error) (end int, err error) {
	end = fileHeaderBytes
	for {
		payload, ok := decodeFrame(data, salt, end)
		if !ok {
			break
		}
		if err := replay(payload); err != nil {
			return 0, fmt.Errorf("frame at offset=%d: %w", end, err)
		}
		end += getFrameSize(len(payload))
	}
	for offset := end + frameAlignment; offset < len(data); offset += frameAlignment {
		if _, ok := decodeFrame(data, salt, offset); ok {
			return 0, fmt.Errorf("broken frame at offset=%d precedes an intact one at offset=%d: %w", end, offset, ErrDamaged)
		}
	}
	return end, nil
}
