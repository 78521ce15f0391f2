// Package jsonstring converts between large values and the content of JSON strings, without the quotes.
//
// General JSON libraries mispredict a branch at every escape, and text such as a stored JSON document has one every few
// bytes. The loops here find all escapes of a block at once. See journal/json-strings.md.
package jsonstring

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/bits"
)

const (
	sampleBytes = 32 << 10
	// maxBlockOutputBytes has room for a copy of a block at any index of 8 bits. A block grows to 192 bytes at most.
	maxBlockOutputBytes = 256 + blockBytes
	escapedBytes        = "\"\\\b\f\n\r\t"
	escapeLetters       = `"\bfnrt`
	escapeSizeShift     = 56
)

// escapes has the encoding of each byte in little-endian order, and its length in the highest byte.
var escapes = func() (table [256]uint64) {
	for character := range table {
		encoded := []byte{byte(character)}
		if index := bytes.IndexByte([]byte(escapedBytes), byte(character)); index >= 0 {
			encoded = []byte{'\\', escapeLetters[index]}
		} else if character < ' ' {
			encoded = fmt.Appendf(nil, `\u%04x`, character)
		}
		var word [wordBytes]byte
		word[wordBytes-1] = byte(copy(word[:], encoded))
		table[character] = binary.LittleEndian.Uint64(word[:])
	}
	return table
}()

// AppendEscaped appends text with the escapes that JSON requires. It does not check that text is UTF-8.
func AppendEscaped(destination, text []byte) []byte {
	if !NeedsEscapes(text) {
		return append(destination, text...)
	}
	startLength, offset := len(destination), 0
	for len(text)-offset >= len(window{}) {
		if cap(destination)-len(destination) < maxBlockOutputBytes {
			// The rest probably grows as the text before it did, so the allocation after a sample is usually the last.
			// The limit keeps an unusual start from wasting memory.
			expectedBytes := int64(min(len(text), sampleBytes))
			if offset > 0 {
				expectedBytes = int64(len(text)-offset) * int64(min(len(destination)-startLength, 2*offset)) / int64(offset)
			}
			destination = growBuffer(destination, int(expectedBytes+expectedBytes/32)+maxBlockOutputBytes)
		}
		length, readBytes := escapeBlocks(destination[len(destination):cap(destination)], text[offset:])
		destination, offset = destination[:len(destination)+length], offset+readBytes
	}
	for _, character := range text[offset:] {
		escape := escapes[character]
		destination = binary.LittleEndian.AppendUint64(destination, escape)[:len(destination)+int(escape>>escapeSizeShift)]
	}
	return destination
}

// growBuffer is slices.Grow with make, which can be preempted while it clears memory. See buffer.Clone.
func growBuffer(data []byte, spareBytes int) []byte {
	if cap(data)-len(data) >= spareBytes {
		return data
	}
	return append(make([]byte, 0, len(data)+max(spareBytes, len(data)/8)), data...)
}

// escapeBlocks converts blocks while text has a window and output has room.
func escapeBlocks(output, text []byte) (length, readBytes int) {
	for ; len(text)-readBytes >= len(window{}) && len(output)-length >= maxBlockOutputBytes; readBytes += blockBytes {
		length += escapeBlock((*[maxBlockOutputBytes]byte)(output[length:]), (*window)(text[readBytes:]))
	}
	return length, readBytes
}

// escapeBlock copies the block, and after each escape what follows it. Indexes of 8 bits need no bounds checks.
func escapeBlock(output *[maxBlockOutputBytes]byte, input *window) (length int) {
	const maxSparseCount = 7 // from which a store per byte costs less than a copy per escape
	marks := markSpecialBytes(input)
	if bits.OnesCount32(marks) > maxSparseCount {
		return escapeDenseBlock(output, input)
	}
	var addedBytes uint8
	copyBlock(output[:], input[:])
	for ; marks != 0; marks &= marks - 1 {
		index := bits.TrailingZeros32(marks) & (blockBytes - 1)
		escape, start := escapes[input[index]], uint8(index)+addedBytes
		binary.LittleEndian.PutUint64(output[start:], escape)
		copyBlock(output[start+uint8(escape>>escapeSizeShift):], input[index+1:])
		addedBytes += uint8(escape>>escapeSizeShift) - 1
	}
	return blockBytes + int(addedBytes)
}

func escapeDenseBlock(output *[maxBlockOutputBytes]byte, input *window) int {
	var length uint8
	appendEscape := func(character byte) {
		binary.LittleEndian.PutUint64(output[length:], escapes[character])
		length += uint8(escapes[character] >> escapeSizeShift)
	}
	for index := 0; index < blockBytes; index += 4 {
		appendEscape(input[index])
		appendEscape(input[index+1])
		appendEscape(input[index+2])
		appendEscape(input[index+3])
	}
	return int(length)
}
