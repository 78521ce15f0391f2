package rpc

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzReadFrame(f *testing.F) {
	f.Add(append(header{messageSize: 5, attachmentSize: 9, callID: 3, kind: 2}.appendTo(nil), "12345"...))
	f.Add(header{messageSize: MaxMessageSize + 1}.appendTo(nil))
	f.Fuzz(func(t *testing.T, input []byte) {
		reader := frameReader{source: bytes.NewReader(input)}
		frame, message, err := reader.readFrame()
		if err != nil {
			return
		}
		require.NoError(t, frame.checkSizes())
		require.True(t, bytes.HasPrefix(input, append(frame.appendTo(nil), message...)), "an accepted frame encodes to its input")
		require.Error(t, decodeError(Code(frame.kind), message))
	})
}
