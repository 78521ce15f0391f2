package httpserver

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/encoding/batch"
)

func TestHeaderFieldsAreLimited(t *testing.T) {
	s, fields, trailer := newTestServer(t), slices.Repeat([]string{"A:"}, maxHeaderFields-2), "Trailer: a"
	for index := range maxHeaderFields {
		trailer += fmt.Sprint(",a", index)
	}
	for _, excess := range [][]string{append(fields, "B:"), {trailer}} {
		client := s.connect()
		client.send(client.formatGet("key", fields...) + client.formatGet("key", excess...))
		client.requireResponse("key")
		_, err := client.readResponse("key")
		require.ErrorContains(t, err, ErrTooManyFields.Error())
		require.NoError(t, client.Close())
	}
	frame := batch.Frame{Header: []byte("GET /v1/keys/key\r\n" + strings.Repeat("A:\r\n", maxHeaderFields+1))}
	require.ErrorIs(t, new(Exchange).readFrame(frame), ErrTooManyFields)
}

// The parser would report the malformed last line.
func TestExcessFieldsAreRefusedBeforeParsing(t *testing.T) {
	s, fields := newTestServer(t), strings.Repeat("A:\r\n", maxHeaderFields+1)
	for _, request := range []string{
		"\r\n\r\nGET /key HTTP/1.1\r\n" + fields,
		"GET /key HTTP/1.1\r\nTrailer: a\r\n " + strings.Repeat(",a", maxHeaderFields) + "\r\n",
		"PUT /key HTTP/1.1\r\nHost: test\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n" + fields,
		// The read buffer ends within the fields of this request.
		"PUT /key HTTP/1.1\r\nHost: test\r\nTransfer-Encoding: chunked\r\n\r\n3f00\r\n" + strings.Repeat("v", 0x3f00) + "\r\n0\r\n" + fields,
	} {
		client := s.connect()
		client.send(request + "malformed\r\n\r\n")
		_, err := client.readResponse("key")
		require.ErrorContains(t, err, "more than 128 header fields", "request=%.80q", request)
		require.NoError(t, client.Close())
	}
}

func TestFieldCountIsIndependentOfReadBoundaries(t *testing.T) {
	const request = "\r\nGET /a,b HTTP/1.1\r\nA: a,b\r\ntrailer: a,b\r\n ,c\nTrailers: a,b\r\n\r\nB:\r\n"
	for readSize := range len(request) {
		counter := fieldCounter{isActive: true}
		for part := range slices.Chunk([]byte(request), readSize+1) {
			require.NoError(t, counter.countFields(part))
		}
		require.Equal(t, 6, counter.fieldCount, "readSize=%d", readSize+1)
	}
}

func TestLargeHeaderIsFreedAfterItsHandler(t *testing.T) {
	exchange := &Exchange{server: &Server{handler: handlerFunc(func(*Exchange) {})}}
	value := strings.Repeat("a", maxRetainedHeaderBytes)
	exchange.input.getReader().Reset(strings.NewReader("GET / HTTP/1.1\r\nA: " + value + "\r\nHost: a\r\n\r\n"))
	require.NoError(t, exchange.readHeader())
	require.Equal(t, value, string(exchange.parser.Peek("A")))
	exchange.callHandler(nil)
	exchange.parser.Reset()
	exchange.parser.Set("A", "a")
	require.Less(t, cap(exchange.parser.Peek("A")), maxRetainedHeaderBytes)
}
