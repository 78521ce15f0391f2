package jsonstring

import (
	"bytes"
	"sync"
)

// FindEnd returns the index of the quote that ends the string whose content starts text, or -1.
func FindEnd(text []byte) int { return findInParallel(text, findQuote) }

// FindLineFeed returns the index of the first line feed in text, or -1.
func FindLineFeed(text []byte) int {
	return findInParallel(text, func(text []byte, offset int) int {
		if index := bytes.IndexByte(text[offset:], '\n'); index >= 0 {
			return offset + index
		}
		return -1
	})
}

// findInParallel returns find(text, 0). find returns the index of the first match from offset on, or -1.
func findInParallel(text []byte, find func(text []byte, offset int) int) int {
	end := find(text[:min(pieceBytes, len(text))], 0)
	if end >= 0 || len(text) <= pieceBytes {
		return end
	}
	var mutex sync.Mutex
	runInParallel((len(text)-1)/pieceBytes, func(index int) bool {
		start := (index + 1) * pieceBytes
		found := find(text[:min(start+pieceBytes, len(text))], start)
		mutex.Lock()
		defer mutex.Unlock()
		if found >= 0 && (end < 0 || found < end) {
			end = found
		}
		return end < 0
	})
	return end
}

// findQuote returns the index of the first quote from offset on that is not escaped, or -1. That depends only on the
// backslashes directly before the quote, so offset may be anywhere.
func findQuote(text []byte, offset int) int {
	for {
		quoteIndex := bytes.IndexByte(text[offset:], '"')
		if quoteIndex < 0 {
			return -1
		}
		offset += quoteIndex
		if backslashCount := offset - len(bytes.TrimRight(text[:offset], `\`)); backslashCount%2 == 0 {
			return offset
		}
		offset = skipEscapedQuotes(text, offset+1)
	}
}

// skipEscapedQuotes advances offset, which is at least 2, by up to a chunk, over words in which each quote follows
// exactly one backslash. After one escaped quote more are likely, and a search for each costs more than this loop.
func skipEscapedQuotes(text []byte, offset int) int {
	rest := text[offset-2 : min(offset+chunkBytes, len(text))]
	for ; len(rest) >= 2+wordBytes; rest, offset = rest[wordBytes:], offset+wordBytes {
		// A byte of isUnescaped has its high bit set if the two bytes before it are not another byte and a backslash.
		isUnescaped := markOthers(rest[1:], '\\') | ^markOthers(rest, '\\')
		if isUnescaped&^markOthers(rest[2:], '"')&highBits != 0 {
			break
		}
	}
	return offset
}

// markOthers sets the high bit of each of the first 8 bytes of text that differs from character.
func markOthers(text []byte, character uint64) uint64 {
	difference := loadWord(text) ^ ones*character
	return (difference&^highBits + ^uint64(highBits)) | difference
}
