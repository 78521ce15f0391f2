package httpserver

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// collectAcceptedBodies sends input as all of a connection's bytes, and returns the bodies of the responses with status 200.
func (s *testServer) collectAcceptedBodies(input string) (bodies []string) {
	connection, err := net.Dial("tcp", s.listener.Addr().String())
	require.NoError(s.t, err)
	defer connection.Close()
	require.NoError(s.t, connection.SetDeadline(time.Now().Add(clientTimeout)))
	_, err = io.WriteString(connection, input)
	require.NoError(s.t, err)
	require.NoError(s.t, connection.(*net.TCPConn).CloseWrite())
	for reader := bufio.NewReader(connection); ; {
		response, err := http.ReadResponse(reader, nil)
		if err != nil {
			require.ErrorIs(s.t, err, io.ErrUnexpectedEOF)
			return bodies
		}
		content, err := io.ReadAll(response.Body)
		require.NoError(s.t, err)
		require.NoError(s.t, response.Body.Close())
		if response.StatusCode == http.StatusOK {
			bodies = append(bodies, string(content))
		}
	}
}

func TestTruncatedPutIsNotAccepted(t *testing.T) {
	t.Parallel()
	s := newTestServer(t)
	for _, framing := range []string{
		"Content-Length: 5\r\n\r\nvalue",
		"Transfer-Encoding: chunked\r\n\r\n2\r\nva\r\n3;name=1\r\nlue\r\n0\r\n\r\n",
		"Transfer-Encoding: chunked\r\n\r\n5\r\nvalue\r\n0\r\nName: 1\r\n\r\n",
	} {
		request := "PUT /key HTTP/1.1\r\nHost: test\r\n" + framing
		assert.Equal(t, []string{"keyvalue", "keyvalue"}, s.collectAcceptedBodies(request+request))
		for length := range len(request) {
			assert.Empty(t, s.collectAcceptedBodies(request[:length]), "input=%q", request[:length])
		}
	}
}

func TestPutWithAmbiguousLengthIsNotAccepted(t *testing.T) {
	t.Parallel()
	s := newTestServer(t)
	const chunks = "\r\n\r\n5\r\nvalue\r\n0\r\n\r\n"
	for _, framing := range []string{
		"Content-Length: 2\r\nContent-Length: 5\r\n\r\nvalue",
		"Content-Length: 5\r\nContent-Length: 2\r\n\r\nvalue",
		"Content-Length: 2, 5\r\n\r\nvalue",
		"Content-Length: -5\r\n\r\nvalue",
		"Content-Length:\r\n\r\nvalue",
		"Content-Length : 5\r\n\r\nvalue",
		"Content-Length: 18446744073709551618\r\n\r\nvalue",
		"Transfer-Encoding: identity\r\n\r\nvalue",
		"Transfer-Encoding: gzip, chunked" + chunks,
		"Transfer-Encoding: gzip\r\nTransfer-Encoding: chunked" + chunks,
		"Transfer-Encoding : chunked" + chunks,
		"Transfer-Encoding: chunked\r\n\r\n2\r\nvalue\r\n0\r\n\r\n",
	} {
		assert.Empty(t, s.collectAcceptedBodies("PUT /key HTTP/1.1\r\nHost: test\r\n"+framing), "framing=%q", framing)
	}
}
