package jsonstring

import "encoding/binary"

const (
	blockBytes     = 32
	wordBytes      = 8
	ones, highBits = 0x0101010101010101, 0x8080808080808080
)

// window starts with a block of input. The rest lets copyBlock start anywhere in that block, or one byte behind it.
type window = [2*blockBytes + 1]byte

// markSpecialBytes sets bit i if byte i of the block is a control character, a quote or a backslash.
func markSpecialBytes(input *window) uint32 {
	return markSpecialInWord(loadWord(input[:])) | markSpecialInWord(loadWord(input[8:]))<<8 |
		markSpecialInWord(loadWord(input[16:]))<<16 | markSpecialInWord(loadWord(input[24:]))<<24
}

func markSpecialInWord(word uint64) uint32 {
	// Flipping bit 1 keeps control characters below 0x20 and turns the quote into 0x20. Each sum sets the high bit of
	// a byte that is not special in its way, and the product moves the 8 high bits into one byte.
	const gather = 0x0002040810204081
	lowBits := word &^ highBits
	isPlain := ((lowBits^ones*2)+ones*(0x80-0x21))&((lowBits^ones*'\\')+ones*0x7f) | word
	return uint32(highBits &^ isPlain * gather >> 56)
}

// copyBlock copies in halves, because the compiler calls memmove for more than 16 bytes.
func copyBlock(destination, source []byte) {
	*(*[16]byte)(destination) = [16]byte(source)
	*(*[16]byte)(destination[16:]) = [16]byte(source[16:])
}

func loadWord(text []byte) uint64 { return binary.LittleEndian.Uint64(text) }
