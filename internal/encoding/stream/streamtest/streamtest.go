// Package streamtest has the peers that the tests of streams need: one that is driven frame by frame, and a fake gateway.
package streamtest

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"

	"github.com/corvane/certkv/internal/encoding/stream"
)

// Peer is either end of a stream, without any flow control. One goroutine reads, and any may write.
type Peer struct {
	net.Conn
	reader     *bufio.Reader
	writeMutex sync.Mutex
}

// NewPeer takes a connection after its upgrade.
func NewPeer(connection net.Conn) *Peer {
	return &Peer{Conn: connection, reader: bufio.NewReaderSize(connection, stream.MaxFrameBytes)}
}

// Upgrade opens a stream as a client.
func Upgrade(connection net.Conn, token string) (*Peer, error) {
	peer := NewPeer(connection)
	_, _ = fmt.Fprintf(connection, "GET %s HTTP/1.1\r\nHost: h\r\nConnection: Upgrade\r\nUpgrade: %s\r\nAuthorization: Bearer %s\r\n\r\n",
		stream.Path, stream.Protocol, token) // The read reports a failure.
	response, err := http.ReadResponse(peer.reader, nil) //nolint:bodyclose // The caller closes the connection.
	if err == nil && response.StatusCode != http.StatusSwitchingProtocols {
		err = fmt.Errorf("the upgrade has the status %d; expected 101", response.StatusCode)
	}
	return peer, err
}

// Accept opens a stream as a gateway, with credit for requestCount requests.
func Accept(writer http.ResponseWriter, requestCount int) (*Peer, error) {
	connection, _, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		return nil, err
	}
	response := "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: " + stream.Protocol + "\r\n\r\n"
	_, err = connection.Write(stream.AppendCredit([]byte(response), 0, requestCount))
	return NewPeer(connection), err
}

// ReadFrame returns the next frame, in an allocation of its own.
func (p *Peer) ReadFrame() (stream.Frame, error) {
	for size := stream.PrefixBytes; ; size = p.reader.Buffered() + 1 {
		if _, err := p.reader.Peek(size); err != nil {
			return stream.Frame{}, err
		}
		buffered, _ := p.reader.Peek(p.reader.Buffered())
		frame, length, err := stream.DecodeFrame(buffered)
		if length > 0 || err != nil {
			frame.Header, frame.Body = bytes.Clone(frame.Header), bytes.Clone(frame.Body)
			_, _ = p.reader.Discard(length)
			return frame, err
		}
	}
}

// WriteFrames sends frames in one write.
func (p *Peer) WriteFrames(frames ...stream.Frame) error {
	var content []byte
	for _, frame := range frames {
		content = stream.AppendFrame(content, frame)
	}
	p.writeMutex.Lock()
	defer p.writeMutex.Unlock()
	_, err := p.Write(content)
	return err
}

// NewCredit returns a credit frame.
func NewCredit(id uint32, count int) stream.Frame {
	frame, _, _ := stream.DecodeFrame(stream.AppendCredit(nil, id, count))
	return frame
}

// AddRoute returns a gateway that passes the requests of its streams, and all others, to handler. A response must fit
// the initial credit. A streamed request has the Proto stream.Protocol.
func AddRoute(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != stream.Path {
			handler.ServeHTTP(writer, request)
		} else if peer, err := Accept(writer, stream.MaxCredit); err == nil {
			defer peer.Close()
			peer.serveRequests(handler)
		}
	})
}

func (p *Peer) serveRequests(handler http.Handler) {
	messages := map[uint32]stream.Frame{}
	for frame, err := p.ReadFrame(); err == nil; frame, err = p.ReadFrame() {
		if frame.Type == stream.TypePing {
			_ = p.WriteFrames(stream.Frame{Type: stream.TypePong, ID: frame.ID})
		} else if frame.Type == stream.TypeMessage && !frame.IsLast {
			_ = p.WriteFrames(NewCredit(frame.ID, stream.MaxCredit))
		}
		if frame.Type != stream.TypeMessage && frame.Type != stream.TypeData {
			continue
		}
		message := messages[frame.ID]
		message.ID, message.Header, message.Body = frame.ID, append(message.Header, frame.Header...), append(message.Body, frame.Body...)
		if messages[frame.ID] = message; frame.IsLast {
			delete(messages, frame.ID)
			go p.answerRequest(handler, message)
		}
	}
}

func (p *Peer) answerRequest(handler http.Handler, message stream.Frame) {
	text := strings.Replace(string(message.Header), "\r\n", " HTTP/1.1\r\nHost: h\r\n", 1) + "\r\n"
	request, err := http.ReadRequest(bufio.NewReader(strings.NewReader(text)))
	if err != nil {
		_ = p.WriteFrames(stream.Frame{Type: stream.TypeError, Body: []byte(err.Error())})
		return
	}
	request.Proto, request.ContentLength, request.Body = stream.Protocol, int64(len(message.Body)), io.NopCloser(bytes.NewReader(message.Body))
	response := httptest.NewRecorder()
	handler.ServeHTTP(response, request)
	response.Header().Set("Content-Length", fmt.Sprint(response.Body.Len()))
	header := bytes.NewBuffer(fmt.Appendf(nil, "HTTP/1.1 %d \r\n", response.Code))
	_ = response.Header().Write(header)
	frames := []stream.Frame{{Type: stream.TypeMessage, ID: message.ID, Header: append(header.Bytes(), "\r\n"...)}}
	for chunk := range slices.Chunk(response.Body.Bytes(), stream.MaxChunkBytes) {
		frames = append(frames, stream.Frame{Type: stream.TypeData, ID: message.ID, Body: chunk})
	}
	frames[len(frames)-1].IsLast = true
	_ = p.WriteFrames(frames...)
}
