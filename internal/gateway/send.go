package gateway

import (
	"cmp"
	"errors"
	"os"
	"slices"
	"time"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/gateway/spool"
	"github.com/corvane/certkv/internal/platform/buffer"
	"github.com/corvane/certkv/internal/platform/fairshare"
)

// SendParts writes a large response body that was built in memory, such as a list page or a bulk get. If the client
// is slow, it moves the rest to a temporary file, clears parts, calls onSpilled and releases the operation's memory.
func (o *Operation) SendParts(output Output, parts [][]byte, onSpilled func()) error {
	o.task.Detach()
	if err := writeParts(output, parts, spool.SpillDelay); !errors.Is(err, os.ErrDeadlineExceeded) {
		return err
	}
	rest := o.gateway.spools.NewSpool(o.tenant.ID, buffer.CountBytes(parts), fairshare.Lease{})
	defer rest.Close()
	if o.convertSpoolError(spillParts(rest, parts)) != nil {
		return o.sendFromMemory(output, parts)
	}
	clear(parts)
	onSpilled()
	o.releaseBodies()
	o.reservation.Shrink(body.ChunkSize)
	if err := output.Flush(); err != nil {
		return err
	}
	return rest.ReadChunks(func(chunk []byte) error {
		defer buffer.Put(chunk)
		_, err := output.Write(chunk)
		return err
	})
}

// sendFromMemory gives up only if other requests wait for the memory that a slow client holds.
func (o *Operation) sendFromMemory(output Output, parts [][]byte) error {
	for {
		err := writeParts(output, parts, spool.RetryDelay)
		if err == nil {
			return output.Flush()
		} else if !errors.Is(err, os.ErrDeadlineExceeded) || o.gateway.scheduler.IsMemoryContended() {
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
