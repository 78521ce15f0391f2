package segment

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/body"
)

func TestReadBodyComputesTheStoredChecksumAndChecksTheHash(t *testing.T) {
	content := make([]byte, 300<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	for _, size := range []int{0, 100, len(content)} {
		data := content[:size]
		value, err := ReadBody(bytes.NewReader(content), make([]byte, size), body.Sum(data))
		require.NoError(t, err)
		require.True(t, bytes.Equal(data, value.Data))
		require.Equal(t, checksumBody(body.Sum(data), data), value.getChecksum(), "size %d", size)
	}
	_, err := ReadBody(bytes.NewReader(content[1:]), make([]byte, 100), body.Sum(content[:100]))
	require.ErrorIs(t, err, body.ErrCorrupt)
	_, err = ReadBody(bytes.NewReader(content[:99]), make([]byte, 100), body.Sum(content[:100]))
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
}
