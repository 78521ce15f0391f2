package simulation

import (
	"io"
	"slices"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/platform/eventloop"
)

const (
	maxStreamStall  = 2 * time.Second
	streamStallRate = 0.005
	streamResetRate = 0.002
)

// pipe is one direction of a TCP connection.
type pipe struct {
	inFlight [][]byte
	lastDue  time.Time
}

// sendBytes passes data to deliver in order, split at random offsets. A nil data ends the connection.
func (w *world) sendBytes(p *pipe, data []byte, deliver func(segment []byte)) {
	for isFirst := true; isFirst || len(data) > 0; isFirst = false {
		size, delay := len(data), w.drawDuration(healthyDelay)
		if size > 1 && w.drawChance(0.3) {
			size = 1 + w.random.IntN(size)
		}
		if w.drawChance(streamStallRate) {
			delay = w.drawDuration(maxStreamStall)
		}
		p.inFlight, data = append(p.inFlight, slices.Clone(data[:size])), data[size:]
		delay = max(delay, p.lastDue.Sub(w.Now()))
		p.lastDue = w.Now().Add(delay)
		w.After(0, delay, func() {
			segment := p.inFlight[0]
			p.inFlight = p.inFlight[1:]
			deliver(segment)
		})
	}
}

// serverSocket implements streamserver.Connection.
type serverSocket struct {
	reader *eventloop.Task // nil until the gateway has accepted the connection
	send   func(data []byte)
	input  []arrivedSegment
	// hasEnded takes effect after input.
	hasEnded bool
}

type arrivedSegment struct {
	data        []byte
	arrivalTime time.Time
}

func (s *serverSocket) wakeReader() {
	if s.reader != nil {
		s.reader.Wake()
	}
}

func (s *serverSocket) MayHaveInput() bool { return len(s.input) > 0 || s.hasEnded }

func (s *serverSocket) TryRead(destination []byte) (int, time.Time, error) {
	if len(s.input) == 0 {
		return 0, time.Time{}, io.EOF
	}
	first := &s.input[0]
	count := copy(destination, first.data)
	if first.data = first.data[count:]; len(first.data) == 0 {
		s.input = s.input[1:]
	}
	return count, first.arrivalTime, nil
}

func (s *serverSocket) Write(_ *eventloop.Task, data []byte) (hasWaited bool, _ error) {
	if len(data) > 0 {
		s.send(data)
	}
	return false, nil
}

func (s *serverSocket) Abort() {
	s.input, s.hasEnded = nil, true
	s.wakeReader()
}

func (s *serverSocket) Join()             {}
func (s *serverSocket) Drain(func() bool) {}
func (s *serverSocket) Close()            { s.send(nil) }

// clientSocket is the io.ReadWriteCloser of a stream.Conn, whose goroutines call it.
type clientSocket struct {
	*io.PipeReader
	input *io.PipeWriter

	mutex    sync.Mutex
	output   []byte
	isClosed bool
}

func newClientSocket() *clientSocket {
	reader, writer := io.Pipe()
	return &clientSocket{PipeReader: reader, input: writer}
}

func (s *clientSocket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.output = append(s.output, data...)
	return len(data), nil
}

func (s *clientSocket) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	return s.PipeReader.Close()
}

func (s *clientSocket) takeOutput() (output []byte, isClosed bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	output, s.output = s.output, nil
	return output, s.isClosed
}
