package transfer

import (
	"bufio"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

func TestUTF16IsDecodedWithoutSubstitution(t *testing.T) {
	decode := func(encoded string) ([]byte, error) {
		return io.ReadAll(decodeText(bufio.NewReader(iotest.OneByteReader(strings.NewReader(encoded)))))
	}
	for _, encoded := range []string{"\xff\xfe\xfd\xff\x3d\xd8\x00\xde", "\xfe\xff\xff\xfd\xd8\x3d\xde\x00"} {
		text, err := decode(encoded)
		require.NoError(t, err)
		require.Equal(t, "\ufffd\U0001f600", string(text))
	}
	for _, encoded := range []string{"\xff\xfe\x00\xd8a\x00", "\xff\xfe\x00\xd8\xfd\xff", "\xfe\xff\xdc\x00", "\xff\xfea"} {
		_, err := decode(encoded)
		require.ErrorIs(t, err, errInvalidUTF16, "%q", encoded)
	}
}
