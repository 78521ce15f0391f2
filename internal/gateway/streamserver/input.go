package streamserver

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/corvane/certkv/internal/encoding/stream"
	"github.com/corvane/certkv/internal/platform/buffer"
	"github.com/corvane/certkv/internal/platform/eventloop"
)

const (
	readBufferBytes = 4 * stream.MaxChunkBytes

	// A client that has sent nothing for pingInterval gets a ping, which also keeps a proxy from closing the stream.
	pingInterval   = 20 * time.Second
	silenceTimeout = 2 * time.Minute
	// drainIdleTimeout is how long a draining stream without requests waits for its client to close it.
	drainIdleTimeout = 5 * time.Second
	// Input that has waited for minHoldBackTime may have filled the socket's buffer, and held more back on the way.
	minHoldBackTime = time.Second
)

// protocolError is reported to the client.
type protocolError struct{ error }

// inputState belongs to the reader, which changes readAt only under the session's mutex.
type inputState struct {
	partialFrame []byte
	starts       []eventloop.Work
	// readAt and arrivalTime are those of the last bytes.
	readAt, arrivalTime time.Time
	pingedAt            time.Time
	pingID              uint32
	// heldBackSince, unless zero, is the arrival time of all input up to the answer to the latest ping. Without it,
	// requests that a long pause of this process has kept in the client's or a proxy's buffers would seem new.
	heldBackSince time.Time
}

// readInput returns why the stream ends.
func (s *session) readInput() error {
	for {
		checkTime, err := s.checkTimeouts()
		if err != nil {
			return err
		}
		isFirstCheck := true // Any wakeup ends the wait, because a drain changes checkTime.
		s.reader.WaitUntil(checkTime, func() (isDone bool) {
			isDone, isFirstCheck = !isFirstCheck || s.connection.MayHaveInput(), false
			return isDone
		})
		if err := s.readArrivedInput(); err != nil {
			return err
		}
	}
}

// checkTimeouts returns when it has to be called again.
func (s *session) checkTimeouts() (checkTime time.Time, err error) {
	in, now := &s.input, time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if now.Sub(in.readAt) >= pingInterval && now.Sub(in.pingedAt) >= pingInterval {
		// The previous ping must be overdue too, because this process may have been paused.
		if now.Sub(in.readAt) >= silenceTimeout && in.pingedAt.After(in.readAt) {
			return now, protocolError{fmt.Errorf("the client has sent nothing for %s", silenceTimeout)}
		}
		s.sendPingLocked(now)
	}
	checkTime = slices.MaxFunc([]time.Time{in.readAt, in.pingedAt}, time.Time.Compare).Add(pingInterval)
	if !s.isDraining || len(s.requests) > 0 {
		return checkTime, nil
	}
	if closeTime := s.idleSince.Add(drainIdleTimeout); now.Before(closeTime) {
		return closeTime, nil
	}
	return now, protocolError{errors.New("the stream has drained")}
}

func (s *session) sendPingLocked(now time.Time) {
	s.input.pingID++
	s.input.pingedAt = now
	s.addFrameLocked(stream.Frame{Type: stream.TypePing, ID: s.input.pingID})
}

// readArrivedInput holds a buffer only while it runs.
func (s *session) readArrivedInput() error {
	in, content := &s.input, buffer.Get(readBufferBytes)
	defer buffer.Put(content)
	length := copy(content, in.partialFrame)
	buffer.Put(in.partialFrame)
	in.partialFrame = nil
	for movedBytes := 0; s.connection.MayHaveInput(); {
		count, arrivalTime, err := s.connection.TryRead(content[length:])
		if err != nil {
			return err
		}
		// Each read counts as at least an eighth, so that a trickle of input cannot keep the loop either.
		if movedBytes += max(count, maxOnLoopBytes/8); movedBytes > maxOnLoopBytes {
			s.reader.Detach()
		}
		if count == 0 {
			continue
		}
		rest, err := s.handleFrames(content[:length+count], arrivalTime)
		if len(in.starts) > 0 {
			s.server.loop.Start(in.starts...)
			in.starts = slices.Delete(in.starts, 0, len(in.starts))
		}
		if length = copy(content, rest); err != nil {
			return err
		}
	}
	if length > 0 {
		in.partialFrame = buffer.GetCopy(content[:length], length)
	}
	return nil
}

// handleFrames returns the incomplete frame at the end of content.
func (s *session) handleFrames(content []byte, arrivalTime time.Time) (rest []byte, _ error) {
	in := &s.input
	s.mutex.Lock()
	defer s.mutex.Unlock()
	in.readAt, in.arrivalTime = time.Now(), arrivalTime
	if in.readAt.Sub(arrivalTime) >= minHoldBackTime {
		in.heldBackSince = in.getArrivalTime()
		s.sendPingLocked(in.readAt)
	}
	for {
		frame, length, err := stream.DecodeFrame(content)
		switch {
		case err == nil && length == 0:
			return content, nil
		case err == nil && frame.Type == stream.TypeError:
			return nil, io.EOF
		case err == nil:
			err = s.handleFrameLocked(frame)
		}
		if content = content[length:]; err != nil {
			return nil, protocolError{err}
		}
	}
}

func (in *inputState) getArrivalTime() time.Time {
	if !in.heldBackSince.IsZero() && in.heldBackSince.Before(in.arrivalTime) {
		return in.heldBackSince
	}
	return in.arrivalTime
}

// handleFrameLocked ignores a frame for a request that has ended, because the client may not have known that.
func (s *session) handleFrameLocked(frame stream.Frame) error {
	request := s.requests[frame.ID]
	switch {
	case frame.Type == stream.TypeMessage && request != nil:
		return fmt.Errorf("the id %d is that of an open request", frame.ID)
	case frame.Type == stream.TypeMessage:
		return s.openRequestLocked(frame)
	case frame.Type == stream.TypePing:
		s.pongID, s.hasPong = frame.ID, true
		s.wakeWriterLocked()
	case frame.Type == stream.TypePong && frame.ID == s.input.pingID:
		s.input.heldBackSince = time.Time{}
	case request == nil:
	case frame.Type == stream.TypeData:
		return request.addDataLocked(frame)
	case frame.Type == stream.TypeCredit:
		s.output.GrantCredit(&request.getChunksLocked().transfer, frame)
		s.wakeWriterLocked()
	case frame.Type == stream.TypeReset:
		request.cancelLocked()
	}
	return nil
}

func (s *session) openRequestLocked(frame stream.Frame) error {
	if s.credit == 0 {
		return fmt.Errorf("the request with the id %d has no credit", frame.ID)
	}
	s.credit--
	s.limiter.arrivalCount++
	size := requestOverheadBytes + len(frame.Header) + len(frame.Body)
	lease, ok := s.server.requestMemory.TryAcquire(s.shareID, int64(size))
	if !ok {
		s.returnedCredit++
		s.addFrameLocked(stream.Frame{Type: stream.TypeReset, ID: frame.ID})
		return nil
	}
	request := s.server.takeRequest()
	request.open(s, frame, lease)
	s.requests[frame.ID], s.input.starts = request, append(s.input.starts, request.Work)
	s.scheduleCreditCheckLocked()
	return nil
}
