package stream

import (
	"slices"

	"github.com/corvane/certkv/internal/platform/buffer"
)

// A small frame waits for at most one write of chunks. That is short while the connection is the bottleneck, and
// otherwise long, because each write costs a system call.
const (
	slowTurnBytes = 16 << 10
	fastTurnBytes = 256 << 10

	minQueueBytes = 4 << 10
)

// Transfer is the part of a body that follows its TypeMessage frame. Its fields belong to the owner of the SendQueue.
type Transfer struct {
	ID uint32
	// Data has the next bytes. The queue removes those that it has copied.
	Data []byte
	// RemainingBytes counts Data, and all that follows it.
	RemainingBytes int
	// Credit is the number of bytes that the receiver accepts.
	Credit int
	// OnProgress follows each copy.
	OnProgress func()

	isQueued bool
}

func (t *Transfer) isReady() bool { return len(t.Data) > 0 && t.Credit > 0 }

// SendQueue orders the output of one end of a stream: all small frames go first, and the transfers then take turns.
// It is not safe for concurrent use.
type SendQueue struct {
	frames    []byte // from buffer.Get
	transfers []*Transfer
}

// AddFrame copies frame.
func (q *SendQueue) AddFrame(frame Frame) {
	q.reserveBytes(PrefixBytes + len(frame.Header) + len(frame.Body))
	q.frames = AppendFrame(q.frames, frame)
}

// AddCredit adds a TypeCredit frame.
func (q *SendQueue) AddCredit(id uint32, count int) {
	q.reserveBytes(PrefixBytes + creditBytes)
	q.frames = AppendCredit(q.frames, id, count)
}

// AddLimit adds a TypeLimit frame.
func (q *SendQueue) AddLimit(count int) {
	q.reserveBytes(PrefixBytes + creditBytes)
	q.frames = appendCount(q.frames, TypeLimit, 0, count)
}

func (q *SendQueue) reserveBytes(count int) {
	if size := len(q.frames) + count; size > cap(q.frames) {
		q.frames = buffer.Grow(q.frames, max(size, 4*len(q.frames), minQueueBytes))
	}
}

// AddTransfer follows a change of the transfer's Data or Credit.
func (q *SendQueue) AddTransfer(transfer *Transfer) {
	if transfer.isReady() && !transfer.isQueued {
		q.transfers, transfer.isQueued = append(q.transfers, transfer), true
	}
}

// GrantCredit applies a TypeCredit frame to transfer.
func (q *SendQueue) GrantCredit(transfer *Transfer, frame Frame) {
	transfer.Credit += min(frame.GetCredit(), MaxCredit-transfer.Credit)
	q.AddTransfer(transfer)
}

// RemoveTransfer takes back the transfer's Data, and returns its length.
func (q *SendQueue) RemoveTransfer(transfer *Transfer) (unsentBytes int) {
	if transfer.isQueued {
		q.transfers = slices.DeleteFunc(q.transfers, func(queued *Transfer) bool { return queued == transfer })
	}
	unsentBytes, transfer.Data, transfer.isQueued = len(transfer.Data), nil, false
	return unsentBytes
}

// HasOutput reports whether TakeOutput would return any bytes.
func (q *SendQueue) HasOutput() bool { return len(q.frames) > 0 || len(q.transfers) > 0 }

// TakeOutput returns the bytes of the next write, in a slice from buffer.Get. isSlow states that the last one had to wait.
func (q *SendQueue) TakeOutput(isSlow bool) (output []byte) {
	remainingBytes := fastTurnBytes
	if isSlow {
		remainingBytes = slowTurnBytes
	}
	if len(q.transfers) > 0 {
		q.reserveBytes(min(remainingBytes, len(q.transfers[0].Data)) + fastTurnBytes/MaxChunkBytes*PrefixBytes)
	}
	for remainingBytes > 0 && len(q.transfers) > 0 {
		next := q.transfers[0]
		q.transfers, next.isQueued = slices.Delete(q.transfers, 0, 1), false
		size := min(len(next.Data), next.Credit, remainingBytes, MaxChunkBytes)
		q.AddFrame(Frame{Type: TypeData, ID: next.ID, Body: next.Data[:size], IsLast: size == next.RemainingBytes})
		next.Data, next.Credit, next.RemainingBytes = next.Data[size:], next.Credit-size, next.RemainingBytes-size
		remainingBytes -= size
		q.AddTransfer(next)
		next.OnProgress()
	}
	output, q.frames = q.frames, nil
	return output
}
