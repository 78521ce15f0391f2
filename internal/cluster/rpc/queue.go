package rpc

import (
	"slices"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/platform/buffer"
	"github.com/corvane/certkv/internal/platform/eventloop"
	"github.com/corvane/certkv/internal/platform/socket"
)

const (
	// Smaller attachments are copied, so that they share TLS records with their neighbors.
	maxCopiedAttachment = 8 << 10
	maxQueuedBytes      = 256 << 20
	maxRetainedBytes    = 256 << 10
	// The TLS records of this many bytes fit a socketBuffer.
	maxUnflushedBytes = socketBufferSize - 16<<10
)

type writeFunc = func(*socket.DuplexConn, []byte) (int, error)

// insertion is an attachment that belongs at offset in frameBatch.encoded.
type insertion struct {
	offset      int
	data        []byte
	isExclusive bool
}

// batchPosition is a boundary between frames, as indexes of frameBatch.encoded and frameBatch.insertions.
type batchPosition struct{ offset, insertionIndex int }

// expiringFrame is discarded if its write has not begun at sendDeadline.
type expiringFrame struct {
	start, end   batchPosition
	callID       uint32
	sendDeadline time.Time
}

// frameBatch is a sequence of frames that is written with as few system calls as possible.
type frameBatch struct {
	encoded    []byte
	insertions []insertion
	expiring   []expiringFrame
	releases   []func()
	size       int
}

func (b *frameBatch) getEnd() batchPosition { return batchPosition{len(b.encoded), len(b.insertions)} }

// encryptTo buffers the batch in secure, except for expired frames. It blocks only to flush after each maxUnflushedBytes.
func (b *frameBatch) encryptTo(secure *secureSocket, flush writeFunc, onExpired func(callID uint32)) (ok bool) {
	ok = true
	freeBytes, position := maxUnflushedBytes, batchPosition{}
	write := func(data []byte, isExclusive bool) {
		for ok && len(data) > 0 {
			count := min(len(data), freeBytes)
			secure.bufferOutput(data[:count], isExclusive)
			if data, freeBytes = data[count:], freeBytes-count; freeBytes == 0 {
				freeBytes, ok = maxUnflushedBytes, secure.raw.flushOutput(flush)
			}
		}
	}
	writeUntil := func(end batchPosition) {
		for _, attachment := range b.insertions[position.insertionIndex:end.insertionIndex] {
			write(b.encoded[position.offset:attachment.offset], false)
			write(attachment.data, attachment.isExclusive)
			position.offset = attachment.offset
		}
		write(b.encoded[position.offset:end.offset], false)
		position = end
	}
	for _, frame := range b.expiring {
		// Only the write of many bytes can block. Smaller frames stay in one TLS record.
		if frame.start.insertionIndex > position.insertionIndex || frame.start.offset-position.offset > maxRetainedBytes {
			writeUntil(frame.start)
		}
		if time.Until(frame.sendDeadline) < 0 {
			writeUntil(frame.start)
			position = frame.end
			onExpired(frame.callID)
		}
	}
	writeUntil(b.getEnd())
	return ok
}

// reserve moves a batch that outgrows maxRetainedBytes to a recycled buffer, such as one of several list pages.
func (b *frameBatch) reserve(byteCount int) {
	if length := len(b.encoded) + byteCount; length > max(cap(b.encoded), maxRetainedBytes) && 2*length <= buffer.MaxPooledSize {
		b.encoded = buffer.Grow(b.encoded, 2*length)
	}
}

func (b *frameBatch) reset() {
	for _, release := range b.releases {
		release()
	}
	clear(b.insertions)
	clear(b.releases)
	if cap(b.encoded) > maxRetainedBytes {
		buffer.Put(b.encoded)
		b.encoded = nil
	}
	*b = frameBatch{encoded: b.encoded[:0], insertions: b.insertions[:0], expiring: b.expiring[:0], releases: b.releases[:0]}
}

// sendQueue lets any goroutine queue frames without blocking. The frames of one turn of the loop leave in one write.
// Only a large batch or a full socket takes a goroutine.
type sendQueue struct {
	loop     *eventloop.Loop
	flushJob func()
	writing  frameBatch // belongs to the writer
	writer   sync.WaitGroup
	window   *sendWindow // may be nil
	// onExpired runs on the writer, possibly inside push.
	onExpired func(callID uint32)

	mutex     sync.Mutex
	socket    *secureSocket // nil before runConnection
	pending   frameBatch
	hasWriter bool
	isClosed  bool
}

func newSendQueue(loop *eventloop.Loop) *sendQueue {
	q := &sendQueue{loop: loop}
	q.flushJob = q.writeWithoutBlocking
	return q
}

// runConnection moves secure to the loop, writes the frames to it, and returns the result of the task readFrames.
func (q *sendQueue) runConnection(secure *secureSocket, readFrames func(*eventloop.Task) error) error {
	finished := make(chan error, 1)
	q.loop.Go(func(reader *eventloop.Task) {
		err := secure.raw.moveToLoop(q.loop, reader)
		if err == nil {
			q.mutex.Lock()
			q.socket = secure
			q.mutex.Unlock()
			q.requireWriter()
			err = readFrames(reader)
		}
		finished <- err
	})
	return <-finished
}

// push queues a frame. attachments.Release is called only if it succeeds, possibly before it returns.
func (q *sendQueue) push(callID uint32, kind uint8, message Encodable, attachments Attachments) error {
	return q.pushExpiring(callID, kind, message, attachments, time.Time{})
}

// pushExpiring is push for a frame that expires at sendDeadline, unless that is zero.
func (q *sendQueue) pushExpiring(callID uint32, kind uint8, message Encodable, attachments Attachments, sendDeadline time.Time) error {
	defer q.requireWriter()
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
	start := batch.getEnd()
	batch.reserve(headerSize + frame.messageSize)
	encoded := slices.Grow(frame.appendTo(batch.encoded), frame.messageSize)
	encoded = encoded[:len(encoded)+frame.messageSize]
	if _, err := message.MarshalToSizedBufferVT(encoded[len(encoded)-frame.messageSize:]); err != nil {
		return Errorf(CodeInvalid, "encode message: %v", err)
	}
	for _, attachment := range attachments.Parts {
		if len(attachment) <= maxCopiedAttachment {
			encoded = append(encoded, attachment...)
		} else {
			batch.insertions = append(batch.insertions, insertion{len(encoded), attachment, attachments.IsExclusive})
		}
	}
	if attachments.Release != nil {
		batch.releases = append(batch.releases, attachments.Release)
	}
	batch.encoded = encoded
	if !sendDeadline.IsZero() {
		batch.expiring = append(batch.expiring, expiringFrame{start, batch.getEnd(), callID, sendDeadline})
	}
	batch.size += headerSize + frame.messageSize + frame.attachmentSize
	return nil
}

func (q *sendQueue) requireWriter() {
	q.mutex.Lock()
	isNeeded := !q.hasWriter && q.socket != nil && q.pending.size > 0
	if isNeeded {
		q.hasWriter = true
		q.writer.Add(1)
	}
	q.mutex.Unlock()
	if isNeeded {
		q.loop.RunFlush(q.flushJob)
	}
}

// takeBatch moves the pending frames to writing. If there are none, the caller ceases to be the writer.
func (q *sendQueue) takeBatch() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.hasWriter = q.pending.size > 0; q.hasWriter {
		q.writing, q.pending = q.pending, q.writing
	} else {
		q.writer.Done()
	}
	return q.hasWriter
}

func (q *sendQueue) needsWindow() bool { return q.window != nil && q.writing.size > maxUnlimitedBytes }

func (q *sendQueue) encryptBatch(flush writeFunc) {
	if !q.writing.encryptTo(q.socket, flush, q.onExpired) {
		q.socket.abort()
	}
	q.writing.reset()
}

func (q *sendQueue) writeWithoutBlocking() {
	for q.takeBatch() {
		if q.writing.size <= socket.MaxLoopBytes && !q.needsWindow() {
			if q.encryptBatch((*socket.DuplexConn).Write); q.socket.raw.flushOutput((*socket.DuplexConn).TryWrite) {
				continue
			}
		}
		go q.writeUntilEmpty()
		return
	}
}

// writeUntilEmpty continues with the current batch. After a failure, the reader ends the connection.
func (q *sendQueue) writeUntilEmpty() {
	growStack()
	for hasBatch := true; hasBatch; hasBatch = q.takeBatch() {
		flush := (*socket.DuplexConn).Write
		if q.needsWindow() {
			flush = q.window.write
		}
		if q.encryptBatch(flush); !q.socket.raw.flushOutput(flush) {
			q.socket.abort()
		}
	}
}

// close discards the queued frames.
func (q *sendQueue) close() {
	q.mutex.Lock()
	discarded := q.pending
	q.pending, q.isClosed = frameBatch{}, true
	q.mutex.Unlock()
	discarded.reset()
}
