package gateway

import (
	"cmp"
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/spool"
	"github.com/corvane/certkv/internal/platform/buffer"
)

// A client is fast if it sends probeBytes within probeTimeout.
const (
	probeBytes   = 1 << 20
	probeTimeout = 200 * time.Millisecond
)

// ErrBodyTooLarge reports a request body that exceeds Receiver.MaxSize.
var ErrBodyTooLarge = errors.New("the request body is too large")

// Receiver describes a request body that may be large or slow.
type Receiver struct {
	Source  io.Reader
	MaxSize int
	// GetMemorySize returns what the request needs to process size bytes. It is at least size, and never decreases.
	GetMemorySize func(size int) int

	observe func(chunk []byte) // may be nil
	// admitRest, unless nil, is called after the probeBytes of a fast client. It may wait.
	admitRest func() error
	size      int
}

// ReceiveBody returns the whole body in slices from buffer.Get, with its memory reserved. While it waits for a slow
// client it holds the memory of one chunk, and the rest is in a temporary file.
func (o *Operation) ReceiveBody(r *Receiver) (chunks [][]byte, err error) {
	if err := o.ReserveMemory(min(r.MaxSize, body.ChunkSize)); err != nil {
		return nil, err
	}
	chunk, isLast, err := r.readChunk()
	if o.finishReceiving(); err != nil {
		return nil, err
	} else if isLast {
		return [][]byte{chunk}, o.ReserveMemory(r.GetMemorySize(r.size))
	}
	o.task.Detach()
	received, probeDeadline := o.createSpool(r), time.Now().Add(probeTimeout)
	defer func() {
		o.task.Detach() // Closing a file may block.
		received.Close()
	}()
	for err = o.convertSpoolError(received.AddChunk(chunk)); err == nil && !isLast; {
		if chunk, isLast, err = r.readChunk(); err == nil {
			err = o.convertSpoolError(received.AddChunk(chunk))
		}
		if err == nil && r.size == probeBytes && r.admitRest != nil && time.Now().Before(probeDeadline) {
			received, err = o.waitToReceiveRest(r, received)
		}
	}
	if o.finishReceiving(); err != nil {
		return nil, err
	}
	return o.loadChunks(received, r.GetMemorySize(r.size))
}

func (o *Operation) createSpool(r *Receiver) *spool.Spool {
	memory, _ := o.gateway.scheduler.TryReserveMemory(o.tenant.ID, min(r.GetMemorySize(r.MaxSize), o.GetMaxReservation()))
	return o.gateway.spools.NewSpool(o.tenant.ID, r.MaxSize, memory)
}

// waitToReceiveRest returns the spool that replaces received. The wait holds no memory for the rest, and causes no spill.
func (o *Operation) waitToReceiveRest(r *Receiver, received *spool.Spool) (*spool.Spool, error) {
	chunks, memory := received.TakeChunks()
	memory.Shrink(probeBytes)
	err := r.admitRest()
	memory.Release()
	if o.task.Detach(); err != nil || chunks == nil {
		return received, err
	}
	received.Close()
	received = o.createSpool(r)
	for _, chunk := range chunks {
		err = cmp.Or(err, received.AddChunk(chunk))
	}
	return received, o.convertSpoolError(err)
}

func (o *Operation) loadChunks(received *spool.Spool, memorySize int) ([][]byte, error) {
	if chunks, memory := received.TakeChunks(); chunks != nil {
		o.reservation.Release()
		memory.Shrink(int64(memorySize))
		o.reservation = memory
		return chunks, nil
	}
	if err := o.ReserveMemory(memorySize); err != nil {
		return nil, err
	}
	o.task.Detach()
	var chunks [][]byte
	err := received.ReadChunks(func(chunk []byte) error {
		chunks = append(chunks, chunk)
		return nil
	})
	return chunks, o.convertSpoolError(err)
}

func (o *Operation) convertSpoolError(err error) error {
	if err == nil {
		return nil
	}
	if o.gateway.requestLogLimit.Allow() {
		o.gateway.Logger.Warn("cannot keep a body in a temporary file", "tenant", o.tenant.Name, "error", err)
	}
	return apierror.Errorf(http.StatusServiceUnavailable, "overloaded", "the gateway has no temporary space for the request body")
}

// readChunk does not use io.ReadFull, which reports a truncated source like one that ends inside the chunk.
func (r *Receiver) readChunk() (chunk []byte, isLast bool, err error) {
	length := min(body.ChunkSize, r.MaxSize+1-r.size)
	for chunk = buffer.Get(length)[:0]; len(chunk) < length && err == nil; {
		var count int
		count, err = r.Source.Read(chunk[len(chunk):length])
		chunk, r.size = chunk[:len(chunk)+count], r.size+count
	}
	switch isLast = err == io.EOF; { // A wrapped EOF is a truncated body.
	case r.size > r.MaxSize:
		return nil, false, ErrBodyTooLarge
	case err != nil && !isLast:
		return nil, false, NewUploadError(r.size, err)
	case r.observe != nil:
		r.observe(chunk)
	}
	return chunk, isLast, nil
}

// finishReceiving follows a read of the request's body.
func (o *Operation) finishReceiving() {
	o.timing.endStage(stageReceive)
	o.updateDeadline()
}
