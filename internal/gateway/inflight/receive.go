package inflight

import (
	"cmp"
	"errors"
	"io"
	"os"
	"time"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/gateway/apierror"
	"github.com/corvane/certkv/internal/gateway/spool"
	"github.com/corvane/certkv/internal/platform/buffer"
)

// A client is fast if it sends ProbeBytes within ProbeTimeout.
const (
	ProbeBytes   = 1 << 20
	ProbeTimeout = 200 * time.Millisecond
)

// ErrBodyTooLarge reports a request body that exceeds Receiver.MaxSize.
var ErrBodyTooLarge = errors.New("the request body is too large")

// Receiver describes a request body that may be large or slow.
type Receiver struct {
	Source  io.Reader
	MaxSize int
	// GetMemorySize returns what the request needs to process size bytes. It is at least size, and never decreases.
	GetMemorySize func(size int) int

	// Observe, unless nil, gets each chunk as it arrives.
	Observe func(chunk []byte)
	// AdmitRest, unless nil, is called after the ProbeBytes of a fast client. It may wait.
	AdmitRest func() error

	size int
}

// ReceiveBody returns the whole body in slices from buffer.Get, with its memory reserved. While it waits for a slow
// client it holds the memory of one chunk, and the rest is in a temporary file.
func (r *Request) ReceiveBody(receiver *Receiver) (chunks [][]byte, err error) {
	if err := r.WaitForTransferTurn(receiver.MaxSize); err != nil {
		return nil, err
	}
	if err := r.ReserveMemory(min(receiver.MaxSize, body.ChunkSize)); err != nil {
		return nil, err
	}
	chunk, isLast, err := receiver.readChunk()
	if r.FinishReceiving(); err != nil {
		return nil, err
	} else if isLast {
		return [][]byte{chunk}, r.ReserveMemory(receiver.GetMemorySize(receiver.size))
	}
	r.Task.Detach()
	received, probeDeadline := r.createSpool(receiver), time.Now().Add(ProbeTimeout)
	defer func() {
		r.Task.Detach() // Closing a file may block.
		received.Close()
	}()
	for err = r.convertSpoolError(received.AddChunk(chunk)); err == nil && !isLast; {
		if chunk, isLast, err = receiver.readChunk(); err == nil {
			err = r.convertSpoolError(received.AddChunk(chunk))
		}
		if err == nil && receiver.size == ProbeBytes && receiver.AdmitRest != nil && time.Now().Before(probeDeadline) {
			received, err = r.waitToReceiveRest(receiver, received)
		}
	}
	if r.FinishReceiving(); err != nil {
		return nil, err
	}
	return r.loadChunks(received, receiver.GetMemorySize(receiver.size))
}

func (r *Request) createSpool(receiver *Receiver) *spool.Spool {
	memory, _ := r.admitter.Scheduler.TryReserveMemory(r.Tenant.ID, min(receiver.GetMemorySize(receiver.MaxSize), r.GetMaxReservation()))
	return r.admitter.spools.NewSpool(r.Tenant.ID, receiver.MaxSize, memory)
}

// waitToReceiveRest returns the spool that replaces received. The wait holds no memory for the rest, and causes no spill.
func (r *Request) waitToReceiveRest(receiver *Receiver, received *spool.Spool) (*spool.Spool, error) {
	chunks, memory := received.TakeChunks()
	memory.Shrink(ProbeBytes)
	err := receiver.AdmitRest()
	memory.Release()
	if r.Task.Detach(); err != nil || chunks == nil {
		return received, err
	}
	received.Close()
	received = r.createSpool(receiver)
	for _, chunk := range chunks {
		err = cmp.Or(err, received.AddChunk(chunk))
	}
	return received, r.convertSpoolError(err)
}

func (r *Request) loadChunks(received *spool.Spool, memorySize int) ([][]byte, error) {
	if chunks, memory := received.TakeChunks(); chunks != nil {
		r.Reservation.Release()
		memory.Shrink(int64(memorySize))
		r.Reservation = memory
		return chunks, nil
	}
	if err := r.ReserveMemory(memorySize); err != nil {
		return nil, err
	}
	r.Task.Detach()
	var chunks [][]byte
	err := received.ReadChunks(func(chunk []byte) error {
		chunks = append(chunks, chunk)
		return nil
	})
	return chunks, r.convertSpoolError(err)
}

func (r *Request) convertSpoolError(err error) error {
	if err == nil {
		return nil
	}
	if r.admitter.LogLimit.Allow() {
		r.admitter.Logger.Warn("cannot keep a body in a temporary file", "tenant", r.Tenant.Name, "error", err)
	}
	return apierror.Errorf(apierror.KindUnavailable, "overloaded", "the gateway has no temporary space for the request body")
}

// readChunk does not use io.ReadFull, which reports a truncated source like one that ends inside the chunk.
func (receiver *Receiver) readChunk() (chunk []byte, isLast bool, err error) {
	length := min(body.ChunkSize, receiver.MaxSize+1-receiver.size)
	for chunk = buffer.Get(length)[:0]; len(chunk) < length && err == nil; {
		var count int
		count, err = receiver.Source.Read(chunk[len(chunk):length])
		chunk, receiver.size = chunk[:len(chunk)+count], receiver.size+count
	}
	switch isLast = err == io.EOF; { // A wrapped EOF is a truncated body.
	case receiver.size > receiver.MaxSize:
		return nil, false, ErrBodyTooLarge
	case err != nil && !isLast:
		return nil, false, NewUploadError(receiver.size, err)
	case receiver.Observe != nil:
		receiver.Observe(chunk)
	}
	return chunk, isLast, nil
}

// FinishReceiving follows a read of the request's body.
func (r *Request) FinishReceiving() {
	r.EndStage(StageReceive)
	r.updateDeadline()
}

// NewUploadError describes a request that could not be read beyond byteCount bytes of its body. A timeout
// is not the client's fault if this process was paused, so it gets a status that invites a retry.
func NewUploadError(byteCount int, cause error) error {
	if refusal, isRefusal := errors.AsType[*apierror.Error](cause); isRefusal {
		return refusal
	}
	if errors.Is(cause, os.ErrDeadlineExceeded) {
		return apierror.Errorf(apierror.KindUnavailable, "upload_timeout", "the request stalled after %d bytes of its body", byteCount)
	}
	return apierror.Invalidf("upload_incomplete", "the request body ended after %d bytes: %v", byteCount, cmp.Or(cause, io.ErrUnexpectedEOF))
}
