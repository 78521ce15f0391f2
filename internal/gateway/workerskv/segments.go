package workerskv

import (
	"encoding/binary"
	"net"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
)

// A smaller value is cheaper to copy than to send with a system call of its own.
const minSharedValueBytes = 32 << 10

// segmentedBody is a response body that refers to large values instead of copying them.
type segmentedBody struct {
	net.Buffers
	// tail follows Buffers, and takes appended bytes.
	tail []byte
}

// SupportsBodyWriteTo makes fasthttp write each segment whole.
func (*segmentedBody) SupportsBodyWriteTo() bool { return true }

// appendVerbatim may keep content, which must not be modified.
func (b *segmentedBody) appendVerbatim(content []byte) {
	if len(content) < minSharedValueBytes {
		b.tail = append(b.tail, content...)
		return
	}
	b.Buffers, b.tail = append(b.Buffers, b.tail, content), nil
}

// appendString appends text as a JSON string. It fails unless text is UTF-8.
func (b *segmentedBody) appendString(text []byte) (err error) {
	if !isVerbatimString(text) {
		if len(text) >= minSharedValueBytes {
			// A segment of its own, with room for some escapes, is not copied again when the body grows.
			b.Buffers, b.tail = append(b.Buffers, b.tail), make([]byte, 0, len(text)+len(text)/4)
		}
		b.tail, err = jsontext.AppendQuote(b.tail, text)
		return err
	}
	b.tail = append(b.tail, '"')
	b.appendVerbatim(text)
	b.tail = append(b.tail, '"')
	return nil
}

// finish returns the size of the body, to which nothing more may be appended.
func (b *segmentedBody) finish() (size int) {
	b.Buffers, b.tail = append(b.Buffers, b.tail), nil
	for _, segment := range b.Buffers {
		size += len(segment)
	}
	return size
}

// isVerbatimString reports whether text is UTF-8 without a control character, a quote or a backslash. It tests
// 8 bytes at a time: subtracting n from every byte sets a high bit that was clear only if some byte is less than n.
func isVerbatimString(text []byte) bool {
	const ones, highBits = 0x0101010101010101, 0x8080808080808080
	rest, allBits := text, uint64(0)
	for ; len(rest) >= 8; rest = rest[8:] {
		word := binary.LittleEndian.Uint64(rest)
		// Flipping bit 1 keeps control characters below 0x20 and turns the quote into 0x20.
		if (((word^ones*2)-ones*0x21)|((word^ones*'\\')-ones))&^word&highBits != 0 {
			return false
		}
		allBits |= word
	}
	for _, character := range rest {
		if character < ' ' || character == '"' || character == '\\' {
			return false
		}
		allBits |= uint64(character)
	}
	return allBits&highBits == 0 || utf8.Valid(text)
}
