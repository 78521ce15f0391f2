package httpio

import (
	"bytes"
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
)

func TestEachByteIsEscapedOrNotAtEachPosition(t *testing.T) {
	for _, filler := range []byte{' ', '#', ']', 0x7f, 0x80, 0xff} {
		for value := range 256 {
			for position := range 19 {
				text := bytes.Repeat([]byte{filler}, 19)
				text[position] = byte(value)
				require.Equal(t, value < ' ' || value == '"' || value == '\\', needsEscape(text), "%q", text)
			}
		}
	}
}

func TestAppendHashMatchesTheStandardEncoding(t *testing.T) {
	for seed := range 100 {
		hash := body.Sum([]byte{byte(seed)})
		require.Equal(t, hex.AppendEncode([]byte("x"), hash[:]), AppendHash([]byte("x"), &hash))
	}
}
