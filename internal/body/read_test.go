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
		destination, observed := make([]byte, size), []byte{}
		hash, expectedTree := SumTree(data[:size])
		tree, err := ReadAndVerify(iotest.HalfReader(bytes.NewReader(data)), destination, hash, func(chunk []byte) {
			observed = append(observed, chunk...)
		})
		require.NoError(t, err)
		require.Equal(t, expectedTree, tree, "size %d", size)
		require.True(t, bytes.Equal(data[:size], destination) && bytes.Equal(destination, observed), "size %d", size)
		_, err = ReadAndVerify(bytes.NewReader(data), destination, Hash{}, nil)
		require.ErrorIs(t, err, ErrCorrupt)
	}
	for _, size := range []int{1, ChunkSize, ChunkSize + 1} {
		_, err := ReadAndVerify(bytes.NewReader(data[:size]), make([]byte, len(data)), Sum(data), nil)
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	}
}
