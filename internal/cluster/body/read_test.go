package body

import (
	"bytes"
	"io"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

func TestReadAndVerifyEqualsReadFullAndVerify(t *testing.T) {
	data := makeRandomBytes(4*ChunkSize + 1)
	for _, size := range []int{0, 1, ChunkSize, ChunkSize + 1, 2 * ChunkSize, len(data)} {
		destination := make([]byte, size)
		hash, expectedTree := SumTree(data[:size])
		tree, err := ReadAndVerify(iotest.HalfReader(bytes.NewReader(data)), destination, hash)
		require.NoError(t, err)
		require.Equal(t, expectedTree, tree, "size %d", size)
		require.True(t, bytes.Equal(data[:size], destination), "size %d", size)
		_, err = ReadAndVerify(bytes.NewReader(data), destination, Hash{})
		require.ErrorIs(t, err, ErrCorrupt)
	}
	for _, size := range []int{1, ChunkSize, ChunkSize + 1} {
		_, err := ReadAndVerify(bytes.NewReader(data[:size]), make([]byte, len(data)), Sum(data))
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	}
}
