package jsonstring

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/stretchr/testify/require"
)

func TestNeedsEscapesChecksEveryByteAtEveryIndex(t *testing.T) {
	for _, filler := range []string{"  ", "!!", "##", "\x7f\x7f", "\u0080", "\u00a2", "\u0700"} {
		for index := range len(window{}) {
			for character := range 256 {
				text := bytes.Repeat([]byte(filler), 40)
				text[index] = byte(character)
				isSpecial := character < ' ' || character == '"' || character == '\\'
				require.Equal(t, isSpecial, NeedsEscapes(text), "text is %q", text)
				require.Equal(t, isSpecial && index < blockBytes, markSpecialBytes((*window)(text)) == 1<<(index%blockBytes), "text is %q", text)
			}
		}
	}
}

// FuzzAgainstLibrary treats input as a value and as the content of a string, also across the end of a block.
func FuzzAgainstLibrary(f *testing.F) {
	for _, seed := range []string{
		"", "a", "é🙂", "\x00\x1f\x7f", "\b\f", "a\r\n\t", "\xff", `"`, `\`, `\\`, `\\"`, `\\\"`, `\"\\"a`, `\"#!`, `\/\b\f\n\r\t`, `\x`, `\u`, `\u00e`, `\u00zz`,
		`\u0000\u00e9\uFFFD`, `\ud83d\ude42`, `\ud83d`, `\ude42\ud83d`, `\ud83dude42`, `\ud83d\n`, `\\u0041`,
	} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		checkInput(t, input)
		for shift := range blockBytes + 1 {
			checkInput(t, slices.Concat([]byte(`\"`+strings.Repeat("x", shift)), input, bytes.Repeat([]byte("x"), len(window{}))))
		}
	})
}

func TestEscapesAtEveryOffsetFromTheEndOfAPiece(t *testing.T) {
	for _, escape := range []string{`\"`, `\\\\\"`, `\u00e9\n`, `\ud83d\ude42\ud83d\ude42`, `\\u0041`, `\ud83d\ud83d`, `\x`, `"`} {
		for shift := range len(escape) + 2 {
			checkInput(t, []byte(strings.Repeat("x", pieceBytes-shift)+escape+strings.Repeat("y", pieceBytes+shift)))
		}
	}
}

func TestEscapesAtEveryOffsetFromTheEndOfABatch(t *testing.T) {
	for _, escape := range []string{`\\\"`, `\ud83d\ude42\ud83d\ude42`, `\\u0041`, `\ud83d\ud83d`} {
		for shift := 0; shift <= len(escape); shift += 3 {
			// Each boundary is one byte more than a piece behind the previous one.
			content := strings.Repeat("x", batchPieceCount*(pieceBytes+1)-1-shift) + escape + `y\n`
			checkUnescaping(t, []byte(content))
		}
	}
}

func TestDecodingTouchesOneBatchBeyondTheResult(t *testing.T) {
	const batchBytes, unitCount = batchPieceCount * (pieceBytes + unitBytes), 2 << 20
	output := make([]byte, unitCount*unitBytes)
	value, isValid := AppendUnescaped(output[:0], bytes.Repeat([]byte(`\u0041`), unitCount))
	require.True(t, isValid)
	require.True(t, bytes.Equal(bytes.Repeat([]byte("A"), unitCount), value))
	require.LessOrEqual(t, len(bytes.TrimRight(output, "\x00")), unitCount+batchBytes)
}

func TestFindLineFeedReturnsTheFirstOfSeveralPieces(t *testing.T) {
	for _, length := range []int{0, pieceBytes - 1, pieceBytes, 5*pieceBytes + 1} {
		line := strings.Repeat("x", length)
		require.Equal(t, -1, FindLineFeed([]byte(line)))
		require.Equal(t, length, FindLineFeed([]byte(line+"\n")))
		require.Equal(t, length, FindLineFeed([]byte(line+strings.Repeat("\n", 4*pieceBytes))))
	}
}

func TestEverySurrogatePairIsDecoded(t *testing.T) {
	var content, expected []byte
	for character := rune(0x10000); character <= utf8.MaxRune; character++ {
		high, low := utf16.EncodeRune(character)
		content, expected = fmt.Appendf(content, `\u%04x\u%04X`, high, low), utf8.AppendRune(expected, character)
	}
	actual, isValid := AppendUnescaped(nil, content)
	require.True(t, isValid)
	require.True(t, bytes.Equal(expected, actual))
}

func TestUnitsAroundTheSurrogateRanges(t *testing.T) {
	units := []string{`\ud7ff`, `\ud800`, `\udbff`, `\udc00`, `\udfff`, `\ue000`, `\u0000`, `\ud80x`, `\udc0x`, `\Udc00`, `xudc00`, `\udc0`, ""}
	for _, prefix := range []string{"", `\u00e9`, `\ud83d\ude42`} {
		for _, first := range units {
			for _, second := range units {
				checkInput(t, []byte(prefix+first+second))
			}
		}
	}
}

// The vector instructions take another path for each range of lengths.
func TestNeedsEscapesChecksLongText(t *testing.T) {
	for length := 1; length < 600; length += 7 {
		for index := range length {
			text := bytes.Repeat([]byte("x"), length)
			text[index] = byte(index % ' ')
			require.True(t, NeedsEscapes(text), "length is %d and index is %d", length, index)
		}
	}
}

func TestEscapesOnlyAtTheStartWasteLittleMemory(t *testing.T) {
	escaped := AppendEscaped(nil, append(make([]byte, sampleBytes), bytes.Repeat([]byte("x"), 1<<20)...))
	require.Less(t, cap(escaped), 2*len(escaped))
}

func TestPlainTextAcrossTheEndOfAChunk(t *testing.T) {
	for _, character := range []string{"🙂", "\xf0\x9f\x99", "🙂\x80", "\n"} {
		for shift := range len(character) + 1 {
			checkInput(t, []byte(strings.Repeat("x", chunkBytes-shift)+character+"x"))
		}
	}
}

func TestRandomContentOfEveryDensity(t *testing.T) {
	tokens := []string{`\"`, `\\`, `\n`, `\/`, `\u0001`, `\u6c20`, `\ud83d\ude42`, "é", "u", "n"}
	for _, plainBytes := range []int{1, 4, 16, 200} {
		for _, sizeBytes := range []int{100, 1000, 3 * pieceBytes} {
			var content []byte
			for len(content) < sizeBytes {
				content = append(content, strings.Repeat("x", rand.N(plainBytes))+tokens[rand.N(len(tokens))]...)
			}
			checkInput(t, content)
			value, _ := AppendUnescaped(nil, content)
			checkInput(t, value)
		}
	}
}

func TestOutlineRemovesOnlyLargeStrings(t *testing.T) {
	large := strings.Repeat(`\"`, MinLargeBytes)
	outline := NewOutline([]byte(`["small\"", "` + large + `", "small", "` + large + `x"]`))
	var elements []string
	require.NoError(t, json.Unmarshal(outline.Text, &elements))
	for index, expected := range []string{"", large, "", large + "x"} {
		require.Equal(t, expected, string(outline.TakeContent([]byte(elements[index]))))
	}
	require.Zero(t, outline.CountContents())
}

func TestPanicOfAWorkerReachesTheCaller(t *testing.T) {
	require.PanicsWithValue(t, "fault", func() { runInParallel(100, func(int) bool { panic("fault") }) })
}

func TestFindEndCountsBackslashesAtEveryOffset(t *testing.T) {
	for length := range 3 * wordBytes {
		for pairCount := range wordBytes {
			content := `\"` + strings.Repeat("x", length) + strings.Repeat(`\\`, pairCount)
			require.Equal(t, len(content), FindEnd([]byte(content+`", no other quote follows`)), "content is %s", content)
			require.Equal(t, -1, FindEnd([]byte(content+`\", no other quote follows`)), "content is %s", content)
		}
	}
}

func checkInput(t *testing.T, input []byte) {
	hasControl := bytes.ContainsFunc(input, func(character rune) bool { return character < ' ' && !strings.ContainsRune("\t\n\r", character) })
	require.Equal(t, utf8.Valid(input) && !hasControl, IsText(input))
	require.Equal(t, utf8.Valid(input) && !NeedsEscapes(input), IsPlainText(input))
	if !utf8.Valid(input) {
		return
	}
	quoted, err := jsontext.AppendQuote(nil, input)
	require.NoError(t, err)
	require.Equal(t, string(quoted), string(AppendEscaped([]byte(`"`), input))+`"`)
	require.Equal(t, len(quoted)-2, FindEnd(append(quoted[1:], `,"next":"member"`...)))
	require.Equal(t, -1, FindEnd(quoted[1:len(quoted)-1]))
	checkUnescaping(t, input)
}

func checkUnescaping(t *testing.T, input []byte) {
	expected, err := jsontext.AppendUnquote([]byte("prefix"), `"`+string(input)+`"`)
	actual, isValid := AppendUnescaped([]byte("prefix"), input)
	require.Equal(t, err == nil, isValid, "error is %v", err)
	if isValid {
		require.Equal(t, expected, actual)
	}
}

// BenchmarkConversion uses text in which one byte in 12, at random offsets, needs an escape.
func BenchmarkConversion(b *testing.B) {
	const alphabet = "\"\nabcdefghijklmnopqrstu "
	text, output := make([]byte, 4<<20), make([]byte, 0, 8<<20)
	for index := range text {
		text[index] = alphabet[rand.N(len(alphabet))]
	}
	quoted := append(AppendEscaped([]byte(`"`), text), '"')
	for name, convert := range map[string]func(){
		"escape":           func() { AppendEscaped(output, text) },
		"escape-library":   func() { _, _ = jsontext.AppendQuote(output, text) },
		"unescape":         func() { AppendUnescaped(output, quoted[1:len(quoted)-1]) },
		"unescape-library": func() { _, _ = jsontext.AppendUnquote(output, quoted) },
		"find-end":         func() { FindEnd(quoted[1:]) },
		"is-text":          func() { IsText(text) },
	} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(text)))
			for b.Loop() {
				convert()
			}
		})
	}
}
