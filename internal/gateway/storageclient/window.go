package storageclient

import (
	"math"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/cluster/rpc"
)

const (
	// A send window is the larger of minWindowBytes and what its connection stores in targetQueueDelay.
	minWindowBytes   = 8 << 20
	targetQueueDelay = time.Second
	// A put with less time gets a smaller window, so that the link carries bodies that can still be committed.
	remainingTimeToDelayRatio = 4
	// A node with a backlog is slow only if another node stores this many times as many bytes per second.
	slowRateRatio = 4
)

type connectionKey struct {
	nodeID uint32
	lane   rpc.Lane
}

type sendWindow struct {
	inFlightBytes int
	// bytesPerSecond is a moving average of the answered bytes at updatedAt, with a time constant of 1 s.
	bytesPerSecond float64
	updatedAt      time.Time
}

func (w *sendWindow) getRate(now time.Time) float64 {
	return w.bytesPerSecond * math.Exp(-now.Sub(w.updatedAt).Seconds())
}

// sendWindows bounds the queueing delay of stores. Under overload, a put waits before it sends its first copy.
// Otherwise its copies would time out independently, and the links would carry copies that complete no put.
type sendWindows struct {
	mutex   sync.Mutex
	windows map[connectionKey]sendWindow
}

func (s *sendWindows) recordRequest(key connectionKey, byteCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.windows == nil {
		s.windows = map[connectionKey]sendWindow{}
	}
	window := s.windows[key]
	window.inFlightBytes += byteCount
	s.windows[key] = window
}

func (s *sendWindows) recordResult(key connectionKey, byteCount int, isAnswered bool, now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	window := s.windows[key]
	window.inFlightBytes -= byteCount
	if isAnswered {
		window.bytesPerSecond, window.updatedAt = window.getRate(now)+float64(byteCount), now
	}
	s.windows[key] = window
}

// isOpen reports whether a put that ends at deadline may add a body of any size.
func (s *sendWindows) isOpen(key connectionKey, now, deadline time.Time) bool {
	s.mutex.Lock()
	window := s.windows[key]
	s.mutex.Unlock()
	delay := min(targetQueueDelay, deadline.Sub(now)/remainingTimeToDelayRatio)
	return window.inFlightBytes < minWindowBytes || float64(window.inFlightBytes) < window.getRate(now)*delay.Seconds()
}

// findSaturatedNodes returns the nodes that have a backlog although their throughput is similar to the highest.
// Under overload any backlog counts: a put returns at two receipts, so the excess collects on whichever member is behind.
func (s *sendWindows) findSaturatedNodes(now time.Time, isOverloaded bool) (nodeIDs []uint32) {
	totals, maxRate := map[uint32]sendWindow{}, 0.0
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for key, window := range s.windows {
		total := totals[key.nodeID]
		total.inFlightBytes += window.inFlightBytes
		total.bytesPerSecond += window.getRate(now)
		totals[key.nodeID], maxRate = total, max(maxRate, total.bytesPerSecond)
	}
	for nodeID, total := range totals {
		if (isOverloaded || total.inFlightBytes >= minWindowBytes) && slowRateRatio*total.bytesPerSecond > maxRate {
			nodeIDs = append(nodeIDs, nodeID)
		}
	}
	return nodeIDs
}
