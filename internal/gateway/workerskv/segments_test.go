package workerskv

import (
	"bytes"
	"encoding/json"
	"io"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
)

func TestIsVerbatimStringChecksEveryByteAtEveryIndex(t *testing.T) {
	for _, filler := range []string{"  ", "!!", "##", "\x7f\x7f", "\u0080", "\u00a2", "\u0700"} {
		for index := range 20 {
			for character := range 256 {
				text := bytes.Repeat([]byte(filler), 10)
				text[index] = byte(character)
				expected := utf8.Valid(text) && character >= ' ' && character != '"' && character != '\\'
				require.Equal(t, expected, isVerbatimString(text), "text is %q", text)
			}
		}
	}
}

func TestSegmentedBodyEncodesStrings(t *testing.T) {
	large := strings.Repeat("é", minSharedValueBytes)
	expected := []string{"", large, "a\n", large + `"`, large, "z"}
	var response segmentedBody
	separator := byte('[')
	for _, text := range expected {
		response.tail, separator = append(response.tail, separator), ','
		require.NoError(t, response.appendString([]byte(text)))
	}
	response.tail = append(response.tail, ']')
	size := response.finish()
	encoded, err := io.ReadAll(&response)
	require.NoError(t, err)
	require.Len(t, encoded, size)
	var decoded []string
	require.NoError(t, json.Unmarshal(encoded, &decoded))
	require.Equal(t, expected, decoded)
	require.Error(t, new(segmentedBody).appendString([]byte(large+"\xff")))
}
