package clocks

import (
	"slices"
	"time"
)

// VoterSamples has the newest wall-clock sample of each peer of a control node. It is not safe for concurrent use.
type VoterSamples struct {
	nodeID   uint32
	lifetime time.Duration
	local    stepDetector
	byNodeID map[uint32]voterSample
}

// voterSample was taken at most roundTrip before receivedAt. Its extrapolation therefore never runs ahead of the
// peer's clock, and lags by no more than that.
type voterSample struct {
	unixMs     int64
	receivedAt time.Time
	roundTrip  time.Duration
}

// NewVoterSamples returns the samples of the node with nodeID, each of which is usable for lifetime.
func NewVoterSamples(nodeID uint32, lifetime time.Duration, local Local) *VoterSamples {
	return &VoterSamples{nodeID, lifetime, stepDetector{previous: local}, map[uint32]voterSample{}}
}

// RecordSample takes the answer to a probe that was sent roundTrip before now.
func (v *VoterSamples) RecordSample(nodeID uint32, unixMs int64, now time.Time, roundTrip time.Duration) {
	v.byNodeID[nodeID] = voterSample{unixMs, now, roundTrip}
}

// IsNewerThan reports whether the node has a usable sample whose age is below maxAge.
func (v *VoterSamples) IsNewerThan(nodeID uint32, maxAge time.Duration, local Local) bool {
	_, ok := v.ReadClock(nodeID, local)
	return ok && local.Now.Sub(v.byNodeID[nodeID].receivedAt) < maxAge
}

// ReadClock returns what the node's wall clock shows. It reports false without a usable sample.
func (v *VoterSamples) ReadClock(nodeID uint32, local Local) (unixMs int64, ok bool) {
	v.local.recordReading(local)
	if nodeID == v.nodeID {
		return local.UnixMs, true
	}
	sample, ok := v.byNodeID[nodeID]
	age, probedAt := local.Now.Sub(sample.receivedAt), sample.receivedAt.Add(-sample.roundTrip)
	return sample.unixMs + age.Milliseconds(), ok && age <= v.lifetime && !probedAt.Before(v.local.steppedAt)
}

// ComputeMedians returns the two medians of the nodes' clocks, if a majority of them has samples. With includesLag,
// each sample stands for the latest time that its clock can show.
func (v *VoterSamples) ComputeMedians(nodeIDs []uint32, local Local, includesLag bool) (lowerMs, upperMs int64, ok bool) {
	timesMs := make([]int64, 0, 7)
	for _, nodeID := range nodeIDs {
		if unixMs, ok := v.ReadClock(nodeID, local); ok {
			if includesLag {
				unixMs += v.byNodeID[nodeID].roundTrip.Milliseconds()
			}
			timesMs = append(timesMs, unixMs)
		}
	}
	if len(timesMs) <= len(nodeIDs)/2 {
		return 0, 0, false
	}
	lowerMs, upperMs = findMedians(timesMs)
	return lowerMs, upperMs, true
}

// findMedians sorts timesMs, which is not empty.
func findMedians(timesMs []int64) (lowerMs, upperMs int64) {
	slices.Sort(timesMs)
	return timesMs[(len(timesMs)-1)/2], timesMs[len(timesMs)/2]
}
