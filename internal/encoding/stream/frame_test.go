package stream_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/encoding/stream"
)

// The layout is that of docs/streams.md.
func TestFrameHasTheDocumentedLayout(t *testing.T) {
	frame := stream.Frame{Type: stream.TypeMessage, IsLast: true, ID: 0x01020304, Header: []byte("hh"), Body: []byte("bbb")}
	require.Equal(t, "\x01\x01\x00\x02\x00\x00\x00\x03\x01\x02\x03\x04hhbbb", string(stream.AppendFrame(nil, frame)))
	require.Equal(t, "\x03\x00\x00\x00\x00\x00\x00\x04\x00\x00\x00\x00\x00\x00\x10\x00", string(stream.AppendCredit(nil, 0, 4096)))
}

func FuzzDecodeFrame(f *testing.F) {
	for frameType := range stream.Type(10) {
		f.Add(stream.AppendFrame(nil, stream.Frame{Type: frameType, ID: 1}))
		f.Add(stream.AppendFrame(nil, stream.Frame{Type: frameType, ID: 1, Body: []byte("body")}))
		f.Add(stream.AppendFrame(nil, stream.Frame{Type: frameType, IsLast: true, Header: []byte("GET /\r\n")}))
	}
	f.Add([]byte("GET /v1/keys/a HTTP/1.1\r\n"))
	f.Add([]byte("\x02\x00\x00\x00\xff\xff\xff\xff\x00\x00\x00\x01"))
	f.Fuzz(func(t *testing.T, input []byte) {
		frame, length, err := stream.DecodeFrame(input)
		_, _, prefixErr := stream.DecodeFrame(input[:min(len(input), stream.PrefixBytes)])
		require.Equal(t, prefixErr, err)
		if length == 0 {
			require.True(t, err != nil || len(input) < stream.MaxFrameBytes)
			return
		}
		require.LessOrEqual(t, length, stream.MaxFrameBytes)
		if frame.Type == stream.TypeCredit {
			require.LessOrEqual(t, frame.GetCredit(), stream.MaxCredit)
		}
		if frame.Type <= stream.TypeError {
			require.Equal(t, input[:length], stream.AppendFrame(nil, frame))
		}
	})
}
