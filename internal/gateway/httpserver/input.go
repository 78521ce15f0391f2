package httpserver

import (
	"bufio"
	"errors"
	"os"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/platform/socket"
)

var (
	errNoInput    = errors.New("the connection has no input")
	errPeerClosed = errors.New("the connection ended between requests")
)

var readerPool = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, MaxHeaderBytes) }}

// input is the read side of a connection. It holds a buffer only while that has bytes, so the requests of a batch
// share one that stays in the CPU's cache.
type input struct {
	connection *socket.PolledConn
	reader     *bufio.Reader
	// deadline ends a read that waits. While it is zero, reads do not wait.
	deadline time.Time
	// progressTimeout, unless 0, renews the deadline once the socket has supplied renewalOffset bytes.
	progressTimeout time.Duration
	renewalOffset   int64
	fieldCounter    fieldCounter
}

// readFields calls parse, which reads a header or a trailer, and fails it at the first field above the limit.
func (i *input) readFields(hasStartLine bool, parse func(*bufio.Reader) error) error {
	reader := i.getReader()
	buffered, _ := reader.Peek(reader.Buffered()) // cannot fail
	i.fieldCounter = fieldCounter{isActive: true, isPastStartLine: !hasStartLine}
	err := i.fieldCounter.countFields(buffered)
	if err == nil {
		err = parse(reader)
	}
	i.fieldCounter.isActive = false
	return err
}

func (i *input) renewDeadline(progressTimeout time.Duration) {
	i.deadline, i.progressTimeout = time.Now().Add(progressTimeout), progressTimeout
	i.renewalOffset = i.connection.GetReceivedByteCount() + progressBytes
}

// readWithProgress counts the socket's bytes, because a chunked body or a TLS record yields nothing for many reads.
func (i *input) readWithProgress(destination []byte) (int, error) {
	for {
		count, err := i.connection.Read(destination, i.deadline)
		if i.progressTimeout == 0 || i.connection.GetReceivedByteCount() < i.renewalOffset {
			return count, err
		}
		if i.renewDeadline(i.progressTimeout); !errors.Is(err, os.ErrDeadlineExceeded) {
			return count, err
		}
	}
}

// Read reads past the buffer.
func (i *input) Read(destination []byte) (int, error) {
	if !i.deadline.IsZero() {
		count, err := i.readWithProgress(destination)
		if err := i.fieldCounter.countFields(destination[:count]); err != nil {
			return 0, err
		}
		return count, err
	}
	count, err := i.connection.TryRead(destination)
	switch {
	case err != nil:
		return 0, errPeerClosed
	case count == 0:
		return 0, errNoInput
	}
	return count, nil
}

func (i *input) getReader() *bufio.Reader {
	if i.reader == nil {
		i.reader = readerPool.Get().(*bufio.Reader)
		i.reader.Reset(i)
	}
	return i.reader
}

func (i *input) countBuffered() int {
	if i.reader == nil {
		return 0
	}
	return i.reader.Buffered()
}

func (i *input) releaseEmptyBuffer() {
	if i.countBuffered() == 0 {
		i.releaseBuffer()
	}
}

func (i *input) releaseBuffer() {
	if i.reader != nil {
		readerPool.Put(i.reader)
		i.reader = nil
	}
}
