package atomicjson

import (
	"bytes"
	"crypto/rand"
	"encoding/base64"
	"testing"

	"github.com/stretchr/testify/require"
)

func BenchmarkLargestValue(b *testing.B) {
	value := make([]byte, MaxValueBytes)
	rand.Read(value)
	request := &Request{Puts: []Put{{Key: "key", Value: new(base64.StdEncoding.EncodeToString(value)), IsBase64: true}}}
	content, err := request.Encode()
	require.NoError(b, err)
	b.Run("encode", func(b *testing.B) {
		for b.Loop() {
			_, _ = request.Encode()
		}
	})
	b.Run("decode", func(b *testing.B) {
		for b.Loop() {
			decoded, err := Decode(content)
			require.NoError(b, err)
			actual, _, _ := decoded.Puts[0].DecodeContent()
			require.True(b, bytes.Equal(value, actual))
		}
	})
}
