package workerskv

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestEscapedSizeIsKnownBeforeItsAllocation(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		value := append(rapid.SliceOf(rapid.ByteMax(0x7f)).Draw(t, "ascii"), rapid.String().Draw(t, "text")...)
		size, ok := getEscapedSize(value)
		require.True(t, ok)
		require.Len(t, escapeText(value, size), size)
	})
}

func TestEscapingAllocatesOnce(t *testing.T) {
	value := make([]byte, 64<<10)
	size, _ := getEscapedSize(value)
	require.LessOrEqual(t, testing.AllocsPerRun(10, func() { escapeText(value, size) }), 1.0)
}
