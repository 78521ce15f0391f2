package admission

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/platform/eventloop"
)

const (
	// The target latency is a queueing delay above baselineFactor times the baseline. Writes need room for their rounds.
	// More reads in flight would only leave the CPU's cache, and take more of their clients' timeouts.
	readQueueingDelay, writeQueueingDelay = 30 * time.Millisecond, 100 * time.Millisecond
	baselineFactor                        = 1.5
	// A higher latency enters the baseline with a weight of 1/baselineRiseDivisor.
	baselineRiseDivisor = 4

	// The floor is as many requests as have floorBytes, within these bounds.
	minFloor, maxFloor = 4, 256
	floorBytes         = 4 << 20
	// Without a backlog or queueing, the base size doubles up to this many floors, or maxOpenSize.
	// That leaves room for a burst.
	openFloorCount, maxOpenSize = 16, 1024

	minSampleTime, maxSampleTime = 100 * time.Millisecond, time.Second
)

// window limits the requests in flight of one lane, because the gateway cannot see the queues of other nodes.
//
// By Little's law, the rate times the target latency is the number of requests that fills those queues up to the target.
// That is the base size. Requests beyond the rate times the measured latency wait for something else, such as a slow
// client or a retry. They use no capacity, so the window grows by their number.
//
// The baseline is the latency without this lane's queueing, so it rises only while the lane has about its floor in
// service. A distant leader or a slow disk thus raises the target, and an overload does not.
type window struct {
	inFlightCount, waiterCount, size atomic.Int64
	serviceInterval                  atomic.Int64 // the inverse of the last rate above 0, as a time.Duration

	// These describe the requests that have been served since the last resize.
	sampleCount, latencySum, byteSum atomic.Int64
	resizeAt                         atomic.Int64 // an eventloop.Instant

	queueingDelay time.Duration

	// The start queue's mutex guards these.
	resizedAt                  eventloop.Instant
	rate                       float64 // requests per second
	latency, baseline          time.Duration
	meanBytes, floor, baseSize int64
}

func (w *window) reset(id LaneID, now eventloop.Instant) {
	if w.queueingDelay = readQueueingDelay; id.IsWrite {
		w.queueingDelay = writeQueueingDelay
	}
	w.floor, w.baseSize, w.resizedAt = maxFloor, maxOpenSize, now
	w.size.Store(w.baseSize)
	w.resizeAt.Store(now + int64(minSampleTime))
}

func (w *window) addSample(latency time.Duration, byteCount int) {
	w.sampleCount.Add(1)
	w.latencySum.Add(int64(latency))
	if byteCount > MaxUnreservedBytes {
		w.byteSum.Add(int64(byteCount))
	}
}

// resizeIfDue waits until the requests of one window could have been served.
func (w *window) resizeIfDue(now eventloop.Instant) {
	elapsed := time.Duration(now - w.resizedAt)
	if elapsed < minSampleTime {
		return
	}
	if elapsed < min(w.latency, maxSampleTime) && w.sampleCount.Load() < w.baseSize {
		w.resizeAt.Store(now + int64(minSampleTime)/4)
		return
	}
	w.resizedAt = now
	w.resizeAt.Store(now + int64(minSampleTime))
	count, inFlightCount := w.sampleCount.Swap(0), w.inFlightCount.Load()
	if w.rate = float64(count) / elapsed.Seconds(); count == 0 {
		w.size.Store(max(inFlightCount+w.floor, w.baseSize)) // Slow clients look like a stall, so some requests probe.
		return
	}
	w.serviceInterval.Store(int64(elapsed) / count)
	w.latency = max(time.Duration(w.latencySum.Swap(0)/count), time.Microsecond)
	w.meanBytes = max(w.byteSum.Swap(0)/count, w.meanBytes/2) // A few small requests may end between two large ones.
	w.floor = min(max(floorBytes/max(w.meanBytes, 1), minFloor), maxFloor)
	inServiceCount := w.rate * w.latency.Seconds()
	factor := w.updateTarget(inServiceCount).Seconds() / w.latency.Seconds()
	baseSize := int64(inServiceCount * factor)
	maxSize := int64(math.MaxInt64)
	if factor < 1 { // A burst of responses is no reason to lengthen a queue.
		baseSize, maxSize = min(baseSize, w.baseSize), max(w.size.Load(), w.floor)
	} else if w.waiterCount.Load() == 0 {
		baseSize = max(baseSize, min(2*w.baseSize, openFloorCount*w.floor, maxOpenSize))
	}
	w.baseSize = max(baseSize, w.floor)
	w.size.Store(min(w.baseSize+max(inFlightCount-int64(inServiceCount), 0), maxSize))
}

func (w *window) updateTarget(inServiceCount float64) time.Duration {
	if w.baseline == 0 || w.latency < w.baseline {
		w.baseline = w.latency
	} else if inServiceCount <= 1.25*float64(w.floor) {
		w.baseline += (w.latency - w.baseline) / baselineRiseDivisor
	}
	return w.queueingDelay + time.Duration(baselineFactor*float64(w.baseline))
}
