package stream

import (
	"fmt"
	"slices"

	"github.com/corvane/certkv/internal/platform/buffer"
)

// ReceiveQueue holds the bytes of a body that have arrived and have not been read. It never holds more than the inline
// bytes and the credit that its owner has granted, plus one chunk. It is not safe for concurrent use.
type ReceiveQueue struct {
	// Credit is the number of bytes that the sender may yet send.
	Credit int
	// IsComplete is set once the last frame has arrived.
	IsComplete bool

	chunks     [][]byte // from buffer.Get
	readOffset int      // in chunks[0]
	length     int
}

// AddData copies a TypeData frame, unless the sender had no right to send it.
func (q *ReceiveQueue) AddData(frame Frame) error {
	if q.IsComplete {
		return fmt.Errorf("the message with the id %d has data after its last frame", frame.ID)
	} else if len(frame.Body) > q.Credit {
		return fmt.Errorf("the message with the id %d has %d bytes of data; its credit is %d", frame.ID, len(frame.Body), q.Credit)
	}
	q.Credit, q.IsComplete = q.Credit-len(frame.Body), frame.IsLast
	data := frame.Body
	if last := len(q.chunks) - 1; last >= 0 { // Otherwise each frame of one byte would hold a buffer.
		count := min(cap(q.chunks[last])-len(q.chunks[last]), len(data))
		q.chunks[last], data = append(q.chunks[last], data[:count]...), data[count:]
	}
	if len(data) > 0 {
		q.chunks = append(q.chunks, buffer.GetCopy(data, min(len(data)+q.Credit, MaxChunkBytes)))
	}
	q.length += len(frame.Body)
	return nil
}

// AddMessage copies the given parts of a TypeMessage frame, which is the first.
func (q *ReceiveQueue) AddMessage(header, body []byte, isLast bool) {
	q.length, q.IsComplete = len(header)+len(body), isLast
	if q.length > 0 {
		q.chunks = append(q.chunks, append(buffer.GetCopy(header, q.length), body...))
	}
}

// Len returns the number of bytes that MoveTo can return.
func (q *ReceiveQueue) Len() int { return q.length }

// MoveTo removes bytes from the queue, and returns their number.
func (q *ReceiveQueue) MoveTo(destination []byte) (total int) {
	for total < len(destination) && len(q.chunks) > 0 {
		count := copy(destination[total:], q.chunks[0][q.readOffset:])
		total, q.readOffset = total+count, q.readOffset+count
		if q.readOffset == len(q.chunks[0]) {
			buffer.Put(q.chunks[0])
			q.chunks, q.readOffset = slices.Delete(q.chunks, 0, 1), 0
		}
	}
	q.length -= total
	return total
}

// Reset recycles the unread bytes, and leaves a new queue.
func (q *ReceiveQueue) Reset() {
	buffer.PutAll(q.chunks)
	clear(q.chunks)
	*q = ReceiveQueue{chunks: q.chunks[:0]}
}
