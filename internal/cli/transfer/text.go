package transfer

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"slices"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

var errInvalidUTF16 = errors.New("the UTF-16 text has an unpaired surrogate or an odd length")

// decodeText converts UTF-16 with a byte order mark to UTF-8, and removes the mark.
func decodeText(input *bufio.Reader) io.Reader {
	decoder := unicode.BOMOverride(transform.Nop)
	switch mark, _ := input.Peek(2); string(mark) { // The next read repeats an error.
	case "\xff\xfe":
		decoder = strictDecoder{decoder, "\xfd\xff"}
	case "\xfe\xff":
		decoder = strictDecoder{decoder, "\xff\xfd"}
	}
	return transform.NewReader(input, decoder)
}

// strictDecoder fails where the library substitutes U+FFFD, which could make two keys equal.
type strictDecoder struct {
	transform.Transformer
	encodedReplacement string
}

func (d strictDecoder) Transform(destination, source []byte, isAtEOF bool) (writtenCount, readCount int, err error) {
	writtenCount, readCount, err = d.Transformer.Transform(destination, source, isAtEOF)
	substitutionCount := bytes.Count(destination[:writtenCount], []byte("\ufffd"))
	for unit := range slices.Chunk(source[:readCount], 2) {
		if string(unit) == d.encodedReplacement {
			substitutionCount--
		}
	}
	if substitutionCount > 0 {
		return 0, 0, errInvalidUTF16
	}
	return writtenCount, readCount, err
}
