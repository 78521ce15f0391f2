package jsonstring

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
	"strconv"
	"unicode/utf16"
	"unicode/utf8"
)

const (
	unitBytes = len(`\u0000`)
	pairBytes = 2 * unitBytes
	// Decoding touches the output up to one batch beyond the result. Content can be 6 times as long as the result, and
	// the first touch of a page can cost more than its decoding.
	batchPieceCount = 32
)

// unescapes has what each byte stands for after a backslash, or 0.
var unescapes = func() (table [256]byte) {
	for index, letter := range []byte(escapeLetters) {
		table[letter] = escapedBytes[index]
	}
	table['/'] = '/'
	return table
}()

// AppendUnescaped appends what content stands for, which is never longer. isValid is false if content is not that of a
// JSON string, or has an unpaired surrogate. It does not check that content is UTF-8.
func AppendUnescaped(destination, content []byte) (result []byte, isValid bool) {
	destination = growBuffer(destination, len(content))
	output, unescape := destination[len(destination):cap(destination)], unescapeInto
	if len(content) >= 2*pieceBytes {
		unescape = unescapeInParallel
	}
	length := unescape(output, content)
	return destination[:len(destination)+max(length, 0)], length >= 0
}

// unescapeInParallel is unescapeInto for several pieces.
func unescapeInParallel(output, content []byte) (length int) {
	for len(content) > 0 {
		// No piece grows, so each is decoded at its own offset in the batch, and the gaps are closed afterwards.
		offsets, batch := splitBatch(content), output[length:]
		lengths := make([]int, len(offsets)-1)
		runInParallel(len(lengths), func(index int) bool {
			lengths[index] = unescapeInto(batch[offsets[index]:offsets[index+1]], content[offsets[index]:offsets[index+1]])
			return lengths[index] >= 0
		})
		if slices.Contains(lengths, -1) {
			return -1
		}
		for index, pieceLength := range lengths {
			length += copy(output[length:], batch[offsets[index]:][:pieceLength])
		}
		content = content[offsets[len(lengths)]:]
	}
	return length
}

// splitBatch returns the boundaries of the first batchPieceCount pieces of content, from 0 on. None is inside an escape
// or a surrogate pair.
func splitBatch(content []byte) []int {
	offsets := []int{0}
	for offset := pieceBytes; offset+unitBytes < len(content); offset++ {
		startsEscape := content[offset] == '\\' && content[offset-1] != '\\'
		isLowSurrogate := decodeUnit(content[offset:])>>10 == 0xdc00>>10
		if (startsEscape && !isLowSurrogate) || bytes.IndexByte(content[offset-unitBytes:offset], '\\') < 0 {
			if offsets, offset = append(offsets, offset), offset+pieceBytes; len(offsets) > batchPieceCount {
				return offsets
			}
		}
	}
	return append(offsets, len(content))
}

// unescapeInto returns the decoded length, or -1. output is at least as long as content.
func unescapeInto(output, content []byte) (length int) {
	if !NeedsEscapes(content) {
		return copy(output, content)
	}
	for len(content) > 0 {
		var writtenBytes, readBytes int
		switch first := content[0]; {
		case len(content) > 1 && string(content[:2]) == `\u`:
			writtenBytes, readBytes = unescapeUnits(output[length:], content)
		case len(content) >= len(window{}):
			writtenBytes, readBytes = unescapeBlock((*window)(output[length:]), (*window)(content))
		case first == '\\' && len(content) > 1 && unescapes[content[1]] != 0:
			output[length], writtenBytes, readBytes = unescapes[content[1]], 1, 2
		case escapes[first]>>escapeSizeShift == 1:
			output[length], writtenBytes, readBytes = first, 1, 1
		}
		if readBytes == 0 {
			return -1
		}
		length, content = length+writtenBytes, content[readBytes:]
	}
	return length
}

// unescapeBlock copies the block, and after each escape what follows it. It stops before a \u escape or an error.
func unescapeBlock(output, input *window) (writtenBytes, readBytes int) {
	removedBytes, escapeEnd := 0, 0
	copyBlock(output[:], input[:])
	for marks := markSpecialBytes(input); marks != 0; removedBytes++ {
		index := bits.TrailingZeros32(marks) & (blockBytes - 1)
		decoded, start := unescapes[input[index+1]], (index-removedBytes)&(blockBytes-1)
		if decoded == 0 || input[index] != '\\' {
			return start, index
		}
		output[start], escapeEnd = decoded, index+2
		copyBlock(output[start+1:], input[escapeEnd:])
		marks &= marks - 1
		marks &^= 2 << index
	}
	readBytes = max(blockBytes, escapeEnd)
	return readBytes - removedBytes, readBytes
}

// unescapeUnits decodes a run of \u escapes. It stops before an unpaired surrogate, and after a run of pairs.
func unescapeUnits(output, content []byte) (writtenBytes, readBytes int) {
	for {
		switch character := decodeUnit(content[readBytes:]); {
		case character < 0:
			return writtenBytes, readBytes
		case utf16.IsSurrogate(character):
			pairCount := unescapeSurrogatePairs(output[writtenBytes:], content[readBytes:])
			return writtenBytes + pairCount*utf8.UTFMax, readBytes + pairCount*pairBytes
		case character >= 0x800: // most CJK text, for which a call takes longer than the encoding
			*(*[3]byte)(output[writtenBytes:]) = [3]byte{0xe0 | byte(character>>12), 0x80 | byte(character>>6)&0x3f, 0x80 | byte(character)&0x3f}
			writtenBytes, readBytes = writtenBytes+3, readBytes+unitBytes
		default:
			writtenBytes, readBytes = writtenBytes+utf8.EncodeRune(output[writtenBytes:], character), readBytes+unitBytes
		}
	}
}

// unescapeSurrogatePairs decodes a run of pairs, such as emoji, each to 4 bytes.
func unescapeSurrogatePairs(output, content []byte) (pairCount int) {
	for ; len(content) >= pairBytes; pairCount, content = pairCount+1, content[pairBytes:] {
		// Each half of a valid pair leaves 10 bits.
		high, low := uint32(decodeUnit(content[:unitBytes])^0xd800), uint32(decodeUnit(content[unitBytes:pairBytes])^0xdc00)
		if (high|low)>>10 != 0 {
			break
		}
		character := 0x10000 + high<<10 + low
		binary.BigEndian.PutUint32(output[pairCount*utf8.UTFMax:], 0xf0808080|character>>18<<24|character>>12&0x3f<<16|character>>6&0x3f<<8|character&0x3f)
	}
	return pairCount
}

// hexDigits has the value of each hexadecimal digit, and -1 for other bytes.
var hexDigits = func() (table [256]rune) {
	for character := range table {
		table[character] = -1
		if digit, err := strconv.ParseUint(string(rune(character)), 16, 4); err == nil {
			table[character] = rune(digit)
		}
	}
	return table
}()

// decodeUnit returns a negative number unless text starts with \uXXXX.
func decodeUnit(text []byte) rune {
	if len(text) < unitBytes || string(text[:2]) != `\u` {
		return -1
	}
	return hexDigits[text[2]]<<12 | hexDigits[text[3]]<<8 | hexDigits[text[4]]<<4 | hexDigits[text[5]]
}
