package rpc

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/corvane/certkv/internal/platform/socket"
)

const (
	// A sendWindow has at most windowSlotCount writes of windowSlotBytes in flight.
	windowSlotCount = 4
	windowSlotBytes = 32 << 10
	// maxUnlimitedBytes is the largest batch that bypasses the window, such as a heartbeat's response or a refusal.
	maxUnlimitedBytes = 4 << 10
	// A peer that is paused or unreachable blocks a slot for at most maxSlotDuration.
	maxSlotDuration  = 200 * time.Millisecond
	ackCheckInterval = time.Millisecond
	// With more writers, one would wait for its turn so long that its caller times out.
	maxWindowWriterCount = 16
)

// sendWindow limits the unacknowledged bytes of many connections together. TCP limits only each connection, so hundreds
// of them overflow the queue of a shared link, which then also drops Raft's packets. Connections take turns, so each progresses.
type sendWindow struct {
	callers     Callers
	slots       *semaphore.Weighted
	writerCount atomic.Int64
}

// LimitResponses sends the large responses to callers through one sendWindow. It precedes Serve.
func (s *Server) LimitResponses(callers Callers) {
	s.window.callers, s.window.slots = callers, semaphore.NewWeighted(windowSlotCount)
}

// CheckBacklog fails with CodeBusy while the link cannot keep up with the responses of LimitResponses.
func (s *Server) CheckBacklog() error {
	if count := s.window.writerCount.Load(); count >= maxWindowWriterCount {
		return Errorf(CodeBusy, "send window is full: writer_count=%d", count)
	}
	return nil
}

func (w *sendWindow) write(connection *socket.DuplexConn, data []byte) (total int, err error) {
	w.writerCount.Add(1)
	defer w.writerCount.Add(-1)
	for total < len(data) && err == nil {
		var count int
		count, err = w.writeInSlot(connection, data[total:min(total+windowSlotBytes, len(data))])
		total += count
	}
	return total, err
}

// writeInSlot returns once data is acknowledged, or the connection has failed, at the latest after stallTimeout without progress.
func (w *sendWindow) writeInSlot(connection *socket.DuplexConn, data []byte) (int, error) {
	_ = w.slots.Acquire(context.Background(), 1) // It fails only if the context ends.
	release := sync.OnceFunc(func() { w.slots.Release(1) })
	defer release()
	defer time.AfterFunc(maxSlotDuration, release).Stop()
	count, err := connection.Write(data)
	for err == nil && connection.HasOutputInFlight() {
		time.Sleep(ackCheckInterval)
	}
	return count, err
}
