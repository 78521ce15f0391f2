package fakecluster

import (
	"os"
	"time"

	"github.com/corvane/certkv/internal/platform/eventloop"
)

// FixedArrival is an inflight.Input whose bytes all arrived at one time.
type FixedArrival time.Time

// IsDisconnected implements inflight.Input.
func (FixedArrival) IsDisconnected(eventloop.Waker) bool { return false }

// IsBatched implements inflight.Input.
func (FixedArrival) IsBatched() bool { return false }

// GetArrivalTime implements inflight.Input.
func (a FixedArrival) GetArrivalTime() time.Time { return time.Time(a) }

// RecordingOutput calls BeforeWrite, unless it is nil, before each write. If IsSlow, timed writes stop early.
type RecordingOutput struct {
	Received    []byte
	IsSlow      bool
	BeforeWrite func(isTimed bool)
}

func (r *RecordingOutput) record(data []byte, isTimed bool) int {
	if r.BeforeWrite != nil {
		r.BeforeWrite(isTimed)
	}
	r.Received = append(r.Received, data...)
	return len(data)
}

func (r *RecordingOutput) Write(data []byte) (int, error) { return r.record(data, false), nil }

// Flush implements inflight.Output.
func (r *RecordingOutput) Flush() error { return nil }

// WriteUntil implements inflight.Output.
func (r *RecordingOutput) WriteUntil(data []byte, _ time.Time) (int, error) {
	if r.IsSlow {
		return r.record(data[:len(data)/3], true), os.ErrDeadlineExceeded
	}
	return r.record(data, true), nil
}
