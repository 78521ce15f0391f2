package api_test

import (
	"bytes"
	cryptorand "crypto/rand"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
)

// content is a kind of value, whose cost in JSON differs from that of the others.
type content struct {
	name string
	// alphabet is drawn from at random, so that no processor can predict an escape. Without one, values are random bytes.
	alphabet []rune
	// isASCIIJSON writes other characters as \u escapes, as Python does by default.
	isASCIIJSON bool
}

var (
	// One character in 64 is a line feed.
	cjkAlphabet   = append(listRunes('\u6c20', 63), '\n')
	emojiAlphabet = append(listRunes('\U0001f600', 63), '\n')

	binaryContent  = content{name: "base64"}
	escapesContent = content{name: "escapes", alphabet: []rune("\"\nabcdefghijklmnopqrstu ")}
	contents       = []content{
		binaryContent, {name: "ascii", alphabet: listRunes('a', 26)}, escapesContent, {name: "dense", alphabet: []rune("\"\\\n\tabc ")},
		{name: "cjk", alphabet: cjkAlphabet}, {name: "emoji", alphabet: emojiAlphabet},
		{name: "u-cjk", alphabet: cjkAlphabet, isASCIIJSON: true}, {name: "u-emoji", alphabet: emojiAlphabet, isASCIIJSON: true},
	}
)

func listRunes(first rune, count int) (characters []rune) {
	for offset := range rune(count) {
		characters = append(characters, first+offset)
	}
	return characters
}

// generateValue returns a new value, so that none is deduplicated.
func (c content) generateValue(sizeBytes int) []byte {
	value := make([]byte, 0, sizeBytes)
	if c.alphabet == nil {
		cryptorand.Read(value[:sizeBytes])
		return value[:sizeBytes]
	}
	for len(value)+utf8.UTFMax <= sizeBytes {
		value = utf8.AppendRune(value, c.alphabet[rand.N(len(c.alphabet))])
	}
	return append(value, bytes.Repeat([]byte(" "), sizeBytes-len(value))...)
}

// encodeRecord returns an element of a bulk put. otherMembers is empty or starts with a comma.
func (c content) encodeRecord(key string, value []byte, otherMembers string) []byte {
	record := fmt.Appendf(nil, `{"key":%q%s,"value":`, key, otherMembers)
	if c.alphabet == nil {
		return append(base64.StdEncoding.AppendEncode(append(record, '"'), value), `","base64":true}`...)
	}
	quoted, _ := jsontext.AppendQuote(nil, value) // value is UTF-8
	if !c.isASCIIJSON {
		return append(append(record, quoted...), '}')
	}
	for _, character := range string(quoted) {
		if character < utf8.RuneSelf {
			record = append(record, byte(character))
			continue
		}
		for _, unit := range utf16.AppendRune(make([]uint16, 0, 2), character) {
			record = strconv.AppendUint(append(record, `\u`...), uint64(unit), 16) // every unit of the alphabets has 4 digits
		}
	}
	return append(record, '}')
}

// mapConcurrently returns compute(index) for the indexes 0 to count-1.
func mapConcurrently[Result any](count int, compute func(index int) Result) []Result {
	results := make([]Result, count)
	var workers sync.WaitGroup
	for index := range results {
		workers.Go(func() { results[index] = compute(index) })
	}
	workers.Wait()
	return results
}
