package attribute

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLongMetadataLosesOnlyTheEscapesThatAGetAdds(t *testing.T) {
	padding := strings.Repeat(" ", MaxMetadataBytes)
	for header, expected := range map[string]string{
		`\u00E9\ud83d\uDE00\u007f\ufffd`: "é😀\x7f\ufffd",
		`\\u00e9\\\u00e9\n\u0022`:        `\\u00e9\\é\n\u0022`,
		`\ud800\u00e9\udc00\ud800`:       `\ud800é\udc00\ud800`,
		`\u+0e9\u00e`:                    `\u+0e9\u00e`,
		`\`:                              `\`,
	} {
		require.Equal(t, padding+expected, string(DecodeMetadata([]byte(padding+header))))
	}
}

func TestEscapesCostNoAllocations(t *testing.T) {
	for _, escapeCount := range []int{3000, 8000} {
		header := []byte(strings.Repeat(`\n`, escapeCount))
		require.LessOrEqual(t, testing.AllocsPerRun(10, func() { DecodeMetadata(header) }), 1.0)
	}
}
