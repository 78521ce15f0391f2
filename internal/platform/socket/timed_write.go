package socket

import (
	"errors"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const (
	maxRecordBytes = 16 << 10
	// Without maxUnsentBytes, each slow peer would hold 4 MiB of the kernel's memory, which all sockets share.
	maxUnsentBytes = 256 << 10
)

// WriteUntil is Write that returns os.ErrDeadlineExceeded at deadline. It keeps no reference to data.
// After that error the caller calls WriteUntil or Flush, and may then write the rest.
func (c *PolledConn) WriteUntil(data []byte, deadline time.Time) (total int, err error) {
	_ = unix.SetsockoptInt(c.descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes) // The write reports a bad socket.
	s := c.secure
	if s == nil {
		return c.writeSocket(data, deadline)
	}
	if err := c.flushUntil(deadline); err != nil {
		return 0, err
	}
	s.mode, s.deadline = waitThenBuffer, deadline
	for record := range slices.Chunk(data, maxRecordBytes) {
		count, err := s.tls.Write(record)
		if total += count; err != nil {
			return total, err
		} else if len(s.unsent) > 0 {
			return total, os.ErrDeadlineExceeded
		}
	}
	return total, nil
}

// Flush waits until the bytes that WriteUntil has counted are written.
func (c *PolledConn) Flush() error { return c.flushUntil(time.Time{}) }

func (c *PolledConn) flushUntil(deadline time.Time) error {
	if s := c.secure; s != nil && len(s.unsent) > 0 {
		if count, err := c.writeSocket(s.unsent, deadline); err != nil {
			s.unsent = s.unsent[count:]
			return err
		}
		s.unsent = nil
	}
	return nil
}

// writeOrBuffer hides a timeout from the TLS library, which would fail all later writes.
func (t *transport) writeOrBuffer(data []byte) (count int, err error) {
	if len(t.unsent) == 0 {
		if count, err = t.connection.writeSocket(data, t.deadline); !errors.Is(err, os.ErrDeadlineExceeded) {
			return count, err
		}
	}
	t.unsent = append(t.unsent, data[count:]...)
	return len(data), nil
}
