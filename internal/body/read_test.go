package body

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

func TestReadAndSumEqualsReadFullAndSum(t *testing.T) {
	data := make([]byte, 2*readPieceSize+1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	for _, size := range []int{0, 1, hashWriteSize, hashWriteSize + 1, readPieceSize, readPieceSize + 1, len(data)} {
		destination, observed := make([]byte, size), []byte{}
		hash, count, err := ReadAndSum(iotest.HalfReader(bytes.NewReader(data)), destination, func(piece []byte) { observed = append(observed, piece...) })
		require.NoError(t, err)
		require.Equal(t, size, count)
		require.Equal(t, Sum(data[:size]), hash, "size %d", size)
		require.True(t, bytes.Equal(data[:size], destination) && bytes.Equal(destination, observed), "size %d", size)
	}
	for _, size := range []int{1, readPieceSize, readPieceSize + 1} {
		_, count, err := ReadAndSum(bytes.NewReader(data[:size]), make([]byte, len(data)), nil)
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
		require.Equal(t, size, count)
	}
}
