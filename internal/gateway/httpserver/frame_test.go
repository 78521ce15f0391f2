package httpserver

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFrameFieldsAreFoundInAnyCaseAndTrimmed(t *testing.T) {
	exchange := &Exchange{}
	length, err := exchange.parseFrameHeader([]byte("PUT /v1/keys/a?b\r\nif-match:\t1 \r\n\r\nIF-MATCH: 2\r\nEmpty:\r\ncontent-length: 7"))
	require.NoError(t, err)
	require.Equal(t, 7, length)
	require.Equal(t, [][]byte{[]byte("1"), []byte("2")}, exchange.ListFields("If-Match"))
	require.Len(t, exchange.ListFields("Empty"), 1)
	require.Equal(t, []string{"PUT", "/v1/keys/a", "b"}, []string{string(exchange.Method), string(exchange.Target.Path), string(exchange.Target.Query)})
}

func TestMalformedFrameFieldIsRefused(t *testing.T) {
	for _, fields := range []string{
		"A", ": a", "A : a", " A: a", "A: a\nB: b\r\n", "\nA: a\r\n", "A: a\rB: b", "A: 0123456789\x00", "A: \x7f0123456789",
		"Transfer-Encoding: chunked", "Content-Length: 1\r\nContent-Length: 1", strings.Repeat("A: a\r\n", maxHeaderFields+1),
	} {
		_, err := new(Exchange).parseFrameHeader([]byte("GET /v1/keys/a\r\n" + fields))
		require.Error(t, err, "%q", fields)
	}
}

func TestControlCharacterIsFoundAtEachOffset(t *testing.T) {
	for _, filler := range []byte{' ', '~', '\t', 0x80, 0xff} {
		for character := range 256 {
			for offset := range 19 {
				text := slices.Repeat([]byte{filler}, 19)
				text[offset] = byte(character)
				require.Equal(t, character < ' ' && character != '\t' || character == 0x7f, hasControl(text), "%q", text)
			}
		}
	}
}

func TestFieldOfAResponseIsReplacedAndCannotAddAnother(t *testing.T) {
	var r response
	r.SetField("A", "1")
	r.SetField("AB", "2\r\nC: 3")
	r.SetField("A", "4")
	require.Equal(t, "AB: 2  C: 3\r\nA: 4\r\n", string(r.fieldText))
}
