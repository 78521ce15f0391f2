package rpc

import (
	"runtime"
	"slices"
	"sync"
)

const (
	// Smaller attachments are copied, so that they share TLS records with their neighbors.
	maxCopiedAttachment = 8 << 10
	maxQueuedBytes      = 256 << 20
	maxRetainedBytes    = 256 << 10
	// A longer write could keep a reader from its requests for too long.
	maxReaderWriteBytes = 256 << 10
)

// insertion is an attachment that belongs at offset in frameBatch.encoded.
type insertion struct {
	offset int
	data   []byte
}

// frameBatch is a sequence of frames that is written with as few system calls as possible.
type frameBatch struct {
	encoded    []byte
	insertions []insertion
	releases   []func()
	size       int
}

func (b *frameBatch) writeTo(socket *secureSocket) (err error) {
	write := func(data []byte) {
		if err == nil && len(data) > 0 {
			_, err = socket.Write(data)
		}
	}
	socket.raw.startBatch()
	offset := 0
	for _, attachment := range b.insertions {
		write(b.encoded[offset:attachment.offset])
		write(attachment.data)
		offset = attachment.offset
	}
	write(b.encoded[offset:])
	if flushErr := socket.raw.finishBatch(); err == nil {
		err = flushErr
	}
	return err
}

func (b *frameBatch) reset() {
	for _, release := range b.releases {
		release()
	}
	clear(b.insertions)
	clear(b.releases)
	if cap(b.encoded) > maxRetainedBytes {
		b.encoded = nil
	}
	*b = frameBatch{encoded: b.encoded[:0], insertions: b.insertions[:0], releases: b.releases[:0]}
}

// sendQueue lets any goroutine queue frames without blocking, and coalesces them for one writer.
type sendQueue struct {
	wakeup chan struct{}

	writeMutex sync.Mutex
	writing    frameBatch

	mutex    sync.Mutex
	pending  frameBatch
	isClosed bool
	// isHeld is true between hold and flushHeld. Only their goroutine writes it.
	isHeld bool
}

func newSendQueue() *sendQueue { return &sendQueue{wakeup: make(chan struct{}, 1)} }

// push queues a frame. attachments.Release is called only if it succeeds.
func (q *sendQueue) push(callID uint32, kind uint8, message Encodable, attachments Attachments) error {
	frame := header{messageSize: message.SizeVT(), attachmentSize: attachments.countBytes(), callID: callID, kind: kind}
	if err := frame.checkSizes(); err != nil {
		return err
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	batch := &q.pending
	if q.isClosed || batch.size > maxQueuedBytes {
		return Errorf(CodeUnavailable, "connection accepts no frame: closed=%t, queued_bytes=%d", q.isClosed, batch.size)
	}
	encoded := slices.Grow(frame.appendTo(batch.encoded), frame.messageSize)
	encoded = encoded[:len(encoded)+frame.messageSize]
	if _, err := message.MarshalToSizedBufferVT(encoded[len(encoded)-frame.messageSize:]); err != nil {
		return Errorf(CodeInvalid, "encode message: %v", err)
	}
	for _, attachment := range attachments.Parts {
		if len(attachment) <= maxCopiedAttachment {
			encoded = append(encoded, attachment...)
		} else {
			batch.insertions = append(batch.insertions, insertion{offset: len(encoded), data: attachment})
		}
	}
	if attachments.Release != nil {
		batch.releases = append(batch.releases, attachments.Release)
	}
	if batch.size == 0 && !q.isHeld {
		q.wakeWriter()
	}
	batch.encoded = encoded
	batch.size += headerSize + frame.messageSize + frame.attachmentSize
	return nil
}

// wakeWriter requires mutex, and an open queue.
func (q *sendQueue) wakeWriter() {
	select {
	case q.wakeup <- struct{}{}:
	default:
	}
}

// writeFrames runs until the queue is closed or a write fails.
func (q *sendQueue) writeFrames(socket *secureSocket) error {
	for range q.wakeup {
		runtime.Gosched() // lets runnable goroutines add their frames to this write
		q.writeMutex.Lock()
		q.mutex.Lock()
		if err := q.writeAndUnlock(socket); err != nil {
			return err
		}
	}
	return nil
}

// writeAndUnlock writes the pending frames. It requires and releases both mutexes.
func (q *sendQueue) writeAndUnlock(socket *secureSocket) error {
	defer q.writeMutex.Unlock()
	q.writing, q.pending = q.pending, q.writing
	q.mutex.Unlock()
	defer q.writing.reset()
	return q.writing.writeTo(socket)
}

// hold keeps new frames from waking the writer, because a wakeup costs more than a short request. The caller
// is the connection's reader, which must call flushHeld before it waits. See journal/uncached-gets.md.
func (q *sendQueue) hold() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isHeld = true
}

// flushHeld ends hold. It writes the pending frames, unless they are large or the writer is busy.
func (q *sendQueue) flushHeld(socket *secureSocket) error {
	if !q.isHeld {
		return nil
	}
	q.mutex.Lock()
	q.isHeld = false
	if size := q.pending.size; size > 0 {
		if size <= maxReaderWriteBytes && q.writeMutex.TryLock() {
			return q.writeAndUnlock(socket)
		}
		q.wakeWriter()
	}
	q.mutex.Unlock()
	return nil
}

// close discards the queued frames and stops the writer.
func (q *sendQueue) close() {
	q.mutex.Lock()
	discarded := q.pending
	if !q.isClosed {
		close(q.wakeup)
	}
	q.pending, q.isClosed = frameBatch{}, true
	q.mutex.Unlock()
	discarded.reset()
}
