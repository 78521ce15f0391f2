package inflight

import (
	"cmp"
	"errors"
	"io"
	"os"
	"slices"
	"time"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/gateway/spool"
	"github.com/corvane/certkv/internal/platform/buffer"
	"github.com/corvane/certkv/internal/platform/fairshare"
)

// Output is the connection to which a response is written. *socket.PolledConn implements it.
type Output interface {
	io.Writer
	WriteUntil(data []byte, deadline time.Time) (int, error)
	Flush() error
}

// PrepareLargeWrite leaves the event loop, unless the output is a stream, whose own writer copies the bytes.
func (r *Request) PrepareLargeWrite() {
	if r.getSharedOutput() == nil {
		r.Task.Detach()
	}
}

// SendParts writes a large response body that was built in memory, such as a list page or a bulk get. If the client
// is slow, it moves the rest to a temporary file, clears parts, calls onSpilled and releases the request's memory.
func (r *Request) SendParts(output Output, parts [][]byte, onSpilled func()) error {
	r.Task.Detach()
	if err := writeParts(output, parts, spool.SpillDelay); !errors.Is(err, os.ErrDeadlineExceeded) {
		return err
	}
	spoolFile := r.admitter.spools.NewSpool(r.Tenant.ID, buffer.CountBytes(parts), fairshare.Lease{})
	defer spoolFile.Close()
	if r.convertSpoolError(spillParts(spoolFile, parts)) != nil {
		return r.sendFromMemory(output, parts)
	}
	clear(parts)
	onSpilled()
	r.Reservation.Shrink(body.ChunkSize)
	if err := output.Flush(); err != nil {
		return err
	}
	return spoolFile.ReadChunks(func(chunk []byte) error {
		defer buffer.Put(chunk)
		_, err := output.Write(chunk)
		return err
	})
}

// sendFromMemory gives up only if other requests wait for the memory that a slow client holds.
func (r *Request) sendFromMemory(output Output, parts [][]byte) error {
	for {
		err := writeParts(output, parts, spool.RetryDelay)
		if err == nil {
			return output.Flush()
		} else if !errors.Is(err, os.ErrDeadlineExceeded) || r.admitter.Scheduler.IsMemoryContended() {
			return err
		}
	}
}

// writeParts removes from parts what it has written.
func writeParts(output Output, parts [][]byte, timeout time.Duration) error {
	deadline := time.Now().Add(timeout)
	for index, part := range parts {
		if len(part) == 0 {
			continue
		}
		count, err := output.WriteUntil(part, deadline)
		if parts[index] = part[count:]; err != nil {
			return err
		}
	}
	return nil
}

func spillParts(destination *spool.Spool, parts [][]byte) (err error) {
	for _, part := range parts {
		for chunk := range slices.Chunk(part, body.ChunkSize) {
			err = cmp.Or(err, destination.AddChunk(append(buffer.Get(len(chunk))[:0], chunk...)))
		}
	}
	return err
}
