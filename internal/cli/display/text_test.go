package display

import (
	"encoding/json"
	"strconv"
	"strings"
	"testing"
	"unicode"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func requireInert(t require.TestingT, text, permitted string) {
	require.True(t, utf8.ValidString(text))
	for _, character := range text {
		isActive := unicode.IsControl(character) || unicode.Is(unicode.Bidi_Control, character)
		require.False(t, isActive && !strings.ContainsRune(permitted, character), "%q has %U", text, character)
	}
}

func TestOutputIsInertAndUnambiguous(t *testing.T) {
	fragments := rapid.OneOf(rapid.String(), rapid.SampledFrom([]string{"\x1b[2J", "\u009b", "\x9b", "\u202e", "\r", "\n", "\t", "\x7f", `"`, `\`, " ", "\U000e0001"}))
	rapid.Check(t, func(t *rapid.T) {
		text := strings.Join(rapid.SliceOf(fragments).Draw(t, "fragments"), "")
		requireInert(t, Escape(text), "\n\t")

		quoted := Quote(text)
		requireInert(t, quoted, "")
		if strings.HasPrefix(quoted, `"`) {
			quoted, _ = strconv.Unquote(quoted)
		}
		require.Equal(t, text, quoted)

		text = strings.ToValidUTF8(text, "")
		encoded, err := EncodeJSON(text, "")
		require.NoError(t, err)
		requireInert(t, string(encoded), "\n")
		var decoded string
		require.NoError(t, json.Unmarshal(encoded, &decoded))
		require.Equal(t, text, decoded)
	})
}

func TestCellCannotForgeRowsOrColumns(t *testing.T) {
	var output strings.Builder
	table := NewTable(&output)
	table.AddRow("a\tb\nc", "é", "")
	require.NoError(t, table.Flush())
	require.Equal(t, `"a\tb\nc"  é  -`+"\n", output.String())
}
