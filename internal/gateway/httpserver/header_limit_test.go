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

func TestLargeHeaderIsFreedAfterItsHandler(t *testing.T) {
	exchange := &Exchange{server: &Server{handler: handlerFunc(func(*Exchange) {})}}
	require.NoError(t, exchange.readFrame(batch.Frame{Header: []byte("GET /v1/keys/key\r\nA: " + strings.Repeat("a", maxRetainedHeaderBytes))}))
	exchange.callHandler(nil)
	exchange.Request.Header.Set("A", "a")
	require.Less(t, cap(exchange.Request.Header.Peek("A")), maxRetainedHeaderBytes)
}
