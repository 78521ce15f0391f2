package streamserver

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/encoding/stream"
	"github.com/corvane/certkv/internal/platform/eventloop"
	"github.com/corvane/certkv/internal/platform/fairshare"
)

// promptArrival is an arrival time after which no input has waited, however slowly a test runs.
var promptArrival = time.Now().Add(time.Hour)

// newUnconnectedSession starts no tasks, so its requests stay open and its output stays queued.
func newUnconnectedSession(server *Server, shareID uint64) *session {
	return &session{server: server, shareID: shareID, requests: map[uint32]*Request{}, credit: requestCredit, transferTurns: fairshare.NewPool(transferTurnBytes)}
}

func (s *session) receiveFrame(t *testing.T, frame stream.Frame, arrivalTime time.Time) {
	_, err := s.handleFrames(stream.AppendFrame(nil, frame), arrivalTime)
	require.NoError(t, err)
}

func (s *session) takeFrames(t *testing.T) (frames []stream.Frame) {
	s.addControlFramesLocked()
	for output := s.output.TakeOutput(false); len(output) > 0; {
		frame, length, err := stream.DecodeFrame(output)
		require.NoError(t, err)
		require.Positive(t, length)
		frames, output = append(frames, frame), output[length:]
	}
	return frames
}

func newRequest() *Request { return new(Request) }

func newMessage(id uint32) stream.Frame {
	return stream.Frame{Type: stream.TypeMessage, IsLast: true, ID: id}
}

func TestRequestsBehindAPauseAreOldUntilTheLatestPong(t *testing.T) {
	s, now := newUnconnectedSession(New(nil, newRequest), 1), time.Now()
	pausedAt := now.Add(-time.Minute)
	s.receiveFrame(t, newMessage(1), pausedAt)
	s.receiveFrame(t, newMessage(2), now.Add(-2*minHoldBackTime))
	pings := s.takeFrames(t)
	require.Len(t, pings, 2)
	s.receiveFrame(t, stream.Frame{Type: stream.TypePong, ID: pings[0].ID}, promptArrival)
	s.receiveFrame(t, newMessage(3), promptArrival)
	require.Equal(t, pausedAt, s.requests[3].GetArrivalTime())
	s.receiveFrame(t, stream.Frame{Type: stream.TypePong, ID: pings[1].ID}, promptArrival)
	s.receiveFrame(t, newMessage(4), promptArrival)
	require.Equal(t, promptArrival, s.requests[4].GetArrivalTime())
}

func TestStreamsOfOneTenantLeaveMemoryForOthers(t *testing.T) {
	server := New(nil, newRequest)
	server.requestMemory = fairshare.NewPool(100 * requestOverheadBytes)
	countAccepted := func(shareID uint64, requestCount uint32) int {
		s := newUnconnectedSession(server, shareID)
		for id := range requestCount {
			s.receiveFrame(t, newMessage(id+1), promptArrival)
		}
		var resetCount int
		for _, frame := range s.takeFrames(t) {
			if frame.Type == stream.TypeReset {
				resetCount++
			}
		}
		require.Equal(t, int(requestCount), len(s.requests)+resetCount)
		require.Equal(t, requestCredit, len(s.requests)+s.credit)
		return len(s.requests)
	}
	require.Equal(t, []int{90, 0, 5}, []int{countAccepted(1, 1000), countAccepted(1, 1000), countAccepted(2, 5)})
}

func TestFailureDrainsOnlyAStreamWithoutSuccesses(t *testing.T) {
	for _, hasSuccess := range []bool{false, true} {
		s := newUnconnectedSession(New(nil, newRequest), 1)
		s.receiveFrame(t, newMessage(1), promptArrival)
		s.receiveFrame(t, newMessage(2), promptArrival)
		other := s.requests[2]
		other.StartedAt, other.IsSuccessful = promptArrival, hasSuccess
		other.Close()
		s.requests[1].DrainFailingStream()
		require.Equal(t, !hasSuccess, s.isDraining)
	}
}

func TestPingsQueueOnePong(t *testing.T) {
	s := newUnconnectedSession(New(nil, newRequest), 1)
	for id := range uint32(1000) {
		s.receiveFrame(t, stream.Frame{Type: stream.TypePing, ID: id}, promptArrival)
	}
	frames := s.takeFrames(t)
	require.Len(t, frames, 1)
	require.Equal(t, uint32(999), frames[0].ID)
}

func FuzzHandleFrames(f *testing.F) {
	upload := stream.Frame{Type: stream.TypeMessage, ID: 1, Header: []byte("PUT /v1/keys/a\r\n")}
	for frameType := range stream.Type(10) {
		for _, body := range []string{"", "body"} {
			f.Add(stream.AppendFrame(stream.AppendFrame(nil, upload), stream.Frame{Type: frameType, ID: 1, Body: []byte(body)}))
		}
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		s := newUnconnectedSession(New(eventloop.NewStepped(), newRequest), 1)
		rest, _ := s.handleFrames(input, promptArrival)
		require.Less(t, len(rest), stream.MaxFrameBytes)
		require.Equal(t, requestCredit, len(s.requests)+s.credit)
		for _, request := range s.requests {
			require.Zero(t, request.getChunksLocked().body.Len(), "data was accepted without credit")
			request.Close()
		}
		releaseLeases(s.unsentLeases)
		require.Zero(t, s.server.requestMemory.GetUsed())
	})
}

func TestRequestThatWaitsForAChangeReturnsItsCreditOnce(t *testing.T) {
	s := newUnconnectedSession(New(nil, newRequest), 1)
	s.receiveFrame(t, newMessage(1), promptArrival)
	request := s.requests[1]
	for range 2 {
		size := request.ReleaseMemory()
		s.takeFrames(t)
		require.Equal(t, requestCredit, s.credit)
		request.RestoreMemory(nil, size)
	}
	request.Close()
	s.takeFrames(t)
	require.Equal(t, requestCredit, s.credit)
}

func TestRequestsOfAllStreamsAreCrowdingFromHalfOfTheMemoryOn(t *testing.T) {
	server := New(nil, newRequest)
	server.requestMemory = fairshare.NewPool(100 * requestOverheadBytes)
	for count := uint64(1); count <= 80; count++ {
		s := newUnconnectedSession(server, count)
		s.receiveFrame(t, newMessage(1), promptArrival)
		require.Equal(t, count > 50, s.requests[1].IsCrowding(), count)
	}
}

func TestOverdueRequestsLeaveATenantItsShareOfTheCredit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop := eventloop.NewStepped()
		defer loop.Close()
		s, lastID := newUnconnectedSession(New(loop, newRequest), 1), uint32(0)
		waitForCheck := func() {
			time.Sleep(overdueTime)
			loop.Step()
			s.takeFrames(t)
		}
		for range 4 {
			for range requestCredit / 2 {
				require.Less(t, len(s.requests), s.credit, "the client refuses the tenant's request")
				lastID++
				s.receiveFrame(t, newMessage(lastID), promptArrival)
			}
			waitForCheck()
		}
		for _, request := range s.requests {
			request.Close()
		}
		waitForCheck()
		require.Equal(t, requestCredit, s.credit+s.returnedCredit)
		require.False(t, s.isCreditCheckScheduled)
	})
}

func TestRequestBeyondTheCreditIsAViolation(t *testing.T) {
	s := newUnconnectedSession(New(eventloop.NewStepped(), newRequest), 1)
	for id := range uint32(requestCredit) {
		s.receiveFrame(t, newMessage(id+1), promptArrival)
	}
	_, err := s.handleFrames(stream.AppendFrame(nil, newMessage(requestCredit+1)), promptArrival)
	require.ErrorAs(t, err, new(protocolError))
	require.ErrorContains(t, err, "has no credit")
}
