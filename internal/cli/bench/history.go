package bench

import (
	"errors"
	"fmt"
	"math"
	"sync"
	"time"
)

const (
	never = math.MaxInt64
	// unknownOutcomeWindow is how long a write with an unknown outcome is allowed to take effect.
	unknownOutcomeWindow = 5 * time.Minute
	// expiryTolerance covers the rounding of expiry times to seconds and the skew between clocks.
	expiryTolerance = 2 * time.Second
)

// write is a put or delete that took effect or may have. Times are Unix nanoseconds.
// The fields are exported for the state file.
type write struct {
	Value value
	// Version is 0 for a delete, and for a put until an answer reveals it.
	Version uint64
	// HashPrefix is 0 until the put is acknowledged.
	HashPrefix uint64
	StartedAt  int64
	// SettledAt is a time after which the write can no longer take effect.
	SettledAt int64
	// SupersededAt is a time by which a later write had taken effect.
	SupersededAt int64
	// ExpiredAt is a time by which a read had reported the value as expired.
	ExpiredAt  int64
	Sequence   uint32
	TTLSeconds int32
	IsDelete   bool
}

// interval is the time from before a request was sent until after its answer arrived.
type interval struct{ start, end int64 }

// observation is what an answer states about a key that is present.
type observation struct {
	value value
	// hasStamp is false for a list entry, which states only the size.
	hasStamp   bool
	version    uint64
	hashPrefix uint64
	// expiresAt is in Unix seconds, and 0 without an expiry.
	expiresAt int64
}

// keyHistory checks the answers for one key while its reads and writes overlap.
//
// A read may return a write unless that write was superseded before the read started. A write is superseded once an
// answer shows a higher version, or once a request that started after the write settled shows a different state.
// Every recorded time is an upper bound, so a linearizable store is never reported as wrong.
type keyHistory struct {
	mutex sync.Mutex
	// writes[:supersededCount] are superseded, in ascending SupersededAt. The others may be current.
	writes          []write
	supersededCount int32
	lastSequence    uint32
	highestVersion  uint64
	// firstPresentAt is when an answer first showed the key as present, or 0.
	firstPresentAt int64
	lastAnswerAt   int64
}

// getVersionFloor returns the lowest version that a read which starts now may return.
func (h *keyHistory) getVersionFloor() uint64 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.highestVersion
}

// hasWriteSince reports whether a write that started at or after since may be current.
func (h *keyHistory) hasWriteSince(since int64) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, candidate := range h.writes[h.supersededCount:] {
		if candidate.StartedAt >= since {
			return true
		}
	}
	return false
}

// beginWrite registers a write before it is sent. No request in flight may have started before horizon.
func (h *keyHistory) beginWrite(pending write, horizon int64) (sequence uint32, versionFloor uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(h.writes) == cap(h.writes) {
		h.pruneWrites(horizon)
	}
	h.lastSequence++
	pending.Sequence = h.lastSequence
	pending.SettledAt, pending.SupersededAt, pending.ExpiredAt = never, never, never
	h.writes = append(h.writes, pending)
	return pending.Sequence, h.highestVersion
}

func (h *keyHistory) pruneWrites(horizon int64) {
	var prunedCount int32
	for prunedCount < h.supersededCount && h.writes[prunedCount].SupersededAt < horizon {
		prunedCount++
	}
	h.writes = h.writes[:copy(h.writes, h.writes[prunedCount:])]
	h.supersededCount -= prunedCount
}

// acknowledgeDelete records that a delete took effect.
func (h *keyHistory) acknowledgeDelete(sequence uint32, during interval) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.confirmWrite(&h.writes[h.findWrite(sequence)], during)
}

// acknowledgePut records that a put took effect, and checks the answer's version and expiry.
func (h *keyHistory) acknowledgePut(sequence uint32, versionFloor uint64, answer observation, during interval) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	put := &h.writes[h.findWrite(sequence)]
	holder, _ := h.matchWrite(answer, during.start)
	var err error
	switch {
	case answer.version <= versionFloor:
		err = fmt.Errorf("version did not increase: the put got version %d after version %d was seen", answer.version, versionFloor)
	case put.Version != 0 && put.Version != answer.version:
		err = fmt.Errorf("the put got version %d, but a read returned its value with version %d", answer.version, put.Version)
	case holder != nil && holder != put && holder.Version == answer.version:
		err = fmt.Errorf("two puts got version %d", answer.version)
	default:
		err = put.checkExpiryTime(answer.expiresAt, during.end)
	}
	put.Version, put.HashPrefix = answer.version, answer.hashPrefix
	h.confirmWrite(put, during)
	return err
}

// refuseWrite records that a write did not and will not take effect.
func (h *keyHistory) refuseWrite(sequence uint32) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	index, last := h.findWrite(sequence), len(h.writes)-1
	if version := h.writes[index].Version; version != 0 {
		return fmt.Errorf("a refused put took effect: a read returned its value with version %d", version)
	}
	h.writes[index] = h.writes[last]
	h.writes = h.writes[:last]
	return nil
}

// abandonWrite records that the outcome of a write is unknown.
func (h *keyHistory) abandonWrite(sequence uint32, now int64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	abandoned := &h.writes[h.findWrite(sequence)]
	abandoned.SettledAt = min(abandoned.SettledAt, now+int64(unknownOutcomeWindow))
}

// checkPresent checks an answer that shows the key as present.
func (h *keyHistory) checkPresent(answer observation, versionFloor uint64, during interval) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if answer.version < versionFloor {
		return fmt.Errorf("stale value: version %d was returned after version %d was seen", answer.version, versionFloor)
	}
	match, isAmbiguous := h.matchWrite(answer, during.start)
	if match == nil {
		return fmt.Errorf("stale, resurrected or foreign value: version %d with %d bytes matches no put that can be current (highest version %d)",
			answer.version, answer.value.Size, h.highestVersion)
	}
	if isAmbiguous {
		h.recordVersion(answer.version, h.advanceTime(during.end))
		return nil
	}
	if err := match.checkObservation(answer, during); err != nil {
		return fmt.Errorf("version %d: %w", answer.version, err)
	}
	match.Version = answer.version
	h.confirmWrite(match, during)
	return nil
}

// checkAbsent checks an answer that shows the key as absent.
func (h *keyHistory) checkAbsent(during interval) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !h.canBeAbsent(during) {
		return fmt.Errorf("lost value: the key is absent, but version %d was neither deleted nor expired", h.highestVersion)
	}
	now := h.advanceTime(during.end)
	for i := int(h.supersededCount); i < len(h.writes); i++ {
		switch put := &h.writes[i]; {
		case put.IsDelete || put.SettledAt >= during.start:
		case put.canBeExpired(now):
			// The put stays current, because its expiry also explains later absences.
			put.ExpiredAt = min(put.ExpiredAt, now)
		default:
			h.supersedeWrite(i, now)
		}
	}
	return nil
}

func (h *keyHistory) canBeAbsent(during interval) bool {
	if h.firstPresentAt == 0 || during.start <= h.firstPresentAt {
		return true
	}
	for i := len(h.writes) - 1; i >= 0 && h.writes[i].SupersededAt >= during.start; i-- {
		if h.writes[i].IsDelete || h.writes[i].canBeExpired(during.end) {
			return true
		}
	}
	return false
}

// matchWrite returns the put with the answer's version, or else one with its value whose version is still unknown.
func (h *keyHistory) matchWrite(answer observation, readStart int64) (match *write, isAmbiguous bool) {
	for i := len(h.writes) - 1; i >= 0 && h.writes[i].SupersededAt >= readStart; i-- {
		switch candidate := &h.writes[i]; {
		case candidate.IsDelete:
		case candidate.Version == answer.version:
			return candidate, false
		case candidate.Version == 0 && candidate.hasValue(answer):
			match, isAmbiguous = candidate, match != nil
		}
	}
	return match, isAmbiguous
}

// findWrite returns the index of a write in flight, which is never pruned.
func (h *keyHistory) findWrite(sequence uint32) int {
	index := len(h.writes) - 1
	for h.writes[index].Sequence != sequence {
		index--
	}
	return index
}

// confirmWrite records that confirmed was current at some time in during. It reorders h.writes.
func (h *keyHistory) confirmWrite(confirmed *write, during interval) {
	now := h.advanceTime(during.end)
	confirmed.SettledAt = min(confirmed.SettledAt, now)
	if !confirmed.IsDelete {
		h.recordVersion(confirmed.Version, now)
	}
	sequence := confirmed.Sequence
	for i := int(h.supersededCount); i < len(h.writes); i++ {
		other := &h.writes[i]
		isEarlier := other.Sequence != sequence && other.SettledAt < during.start
		if isEarlier || (other.Version != 0 && other.Version < h.highestVersion) {
			h.supersedeWrite(i, now)
		}
	}
}

func (h *keyHistory) recordVersion(version uint64, now int64) {
	h.highestVersion = max(h.highestVersion, version)
	if h.firstPresentAt == 0 {
		h.firstPresentAt = now
	}
}

func (h *keyHistory) supersedeWrite(index int, now int64) {
	h.writes[index].SupersededAt = now
	h.writes[index], h.writes[h.supersededCount] = h.writes[h.supersededCount], h.writes[index]
	h.supersededCount++
}

// advanceTime returns a time at or after every answer so far. Answers reach the lock in any order.
func (h *keyHistory) advanceTime(answeredAt int64) int64 {
	h.lastAnswerAt = max(h.lastAnswerAt, answeredAt)
	return h.lastAnswerAt
}

func (w *write) hasValue(answer observation) bool {
	return w.Value.Size == answer.value.Size && (!answer.hasStamp || w.Value.Stamp == answer.value.Stamp)
}

func (w *write) getTTL() int64 { return int64(w.TTLSeconds) * int64(time.Second) }

func (w *write) canBeExpired(now int64) bool {
	return w.TTLSeconds != 0 && now >= w.StartedAt+w.getTTL()-int64(expiryTolerance)
}

func (w *write) checkObservation(answer observation, during interval) error {
	switch {
	case !w.hasValue(answer):
		return fmt.Errorf("wrong value: %d bytes that differ from the %d bytes of that version", answer.value.Size, w.Value.Size)
	case w.HashPrefix != 0 && w.HashPrefix != answer.hashPrefix:
		return fmt.Errorf("wrong hash: prefix is %016x; expected %016x", answer.hashPrefix, w.HashPrefix)
	case w.ExpiredAt < during.start:
		return errors.New("resurrected value: an earlier read had reported it as expired")
	case answer.expiresAt != 0 && during.start > answer.expiresAt*int64(time.Second)+int64(expiryTolerance):
		return fmt.Errorf("expired value: expires_at is %d, and the read started at %d", answer.expiresAt, during.start/int64(time.Second))
	}
	return w.checkExpiryTime(answer.expiresAt, during.end)
}

func (w *write) checkExpiryTime(expiresAt, now int64) error {
	var earliest, latest int64
	if w.TTLSeconds != 0 {
		earliest = (w.StartedAt + w.getTTL() - int64(expiryTolerance)) / int64(time.Second)
		latest = (min(w.SettledAt, now) + w.getTTL() + int64(expiryTolerance)) / int64(time.Second)
	}
	if expiresAt < earliest || expiresAt > latest {
		return fmt.Errorf("wrong expiry: expires_at is %d for ttl=%d; expected %d to %d", expiresAt, w.TTLSeconds, earliest, latest)
	}
	return nil
}
