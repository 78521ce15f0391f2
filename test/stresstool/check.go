package main

import (
	"cmp"
	"log"
	"math"
	"slices"
	"sort"
	"time"
)

type event struct {
	key              int64
	start, end       time.Duration
	version, writeID uint64
	status           int16
	kind             operationKind
	isUnknown        bool // an attempt got 504 or no reply
}

// eventLog grows in chunks. One slice would be copied as it grows, which stops all requests for up to 300 ms
// and then sends them in one burst.
type eventLog struct{ chunks [][]event }

func (l *eventLog) addEvent(e event) {
	const chunkLength = 4096
	if len(l.chunks) == 0 || len(l.chunks[len(l.chunks)-1]) == chunkLength {
		l.chunks = append(l.chunks, make([]event, 0, chunkLength))
	}
	last := &l.chunks[len(l.chunks)-1]
	*last = append(*last, e)
}

// checkHistory counts violations of necessary conditions for linearizability, at-most-once writes and refusals without effect.
func checkHistory(events []event) map[string]int {
	violations := map[string]int{}
	slices.SortFunc(events, func(a, b event) int { return cmp.Or(cmp.Compare(a.key, b.key), cmp.Compare(a.end, b.end)) })
	for len(events) > 0 {
		count := sort.Search(len(events), func(index int) bool { return events[index].key > events[0].key })
		checkKey(events[:count], func(name string, e event) {
			if violations[name]++; violations[name] <= 5 {
				log.Printf("violation=%s event=%+v", name, e)
			}
		})
		events = events[count:]
	}
	return violations
}

// checkKey takes the events of one key, ordered by their end.
func checkKey(events []event, reportViolation func(string, event)) {
	puts, versions, writeIDs, firstSeen := map[uint64]event{}, map[uint64]uint64{}, map[uint64]uint64{}, map[uint64]time.Duration{}
	var deletes []event
	for _, e := range events {
		if e.kind == kindPut {
			puts[e.writeID] = e
		} else if e.kind == kindDelete && (e.status == 204 || e.isUnknown) {
			if e.status != 204 {
				e.end = math.MaxInt64
			}
			deletes = append(deletes, e)
		}
	}
	type knowledge struct {
		version, writeID uint64        // the newest value that was seen
		absenceStart     time.Duration // the latest start of an acknowledged delete or a 404
	}
	states := make([]knowledge, len(events)+1)
	for index, e := range events {
		before := states[sort.Search(index, func(other int) bool { return events[other].end >= e.start })]
		state := states[index]
		switch e.status {
		case 200:
			put, isKnown := puts[e.writeID]
			if _, isSeen := firstSeen[e.writeID]; !isSeen {
				firstSeen[e.writeID], versions[e.writeID] = e.end, e.version
			}
			switch {
			case !isKnown || put.start > e.end:
				reportViolation("value_never_put", e)
			case put.status != 200 && !put.isUnknown:
				reportViolation("refused_put_applied", e)
			case versions[e.writeID] != e.version:
				reportViolation("put_applied_twice", e)
			case e.version == 0 || writeIDs[e.version] != 0 && writeIDs[e.version] != e.writeID:
				reportViolation("version_reused", e)
			case e.version < before.version:
				reportViolation("stale_version", e)
			case e.kind == kindGet && firstSeen[e.writeID] < before.absenceStart:
				reportViolation("deleted_value_returned", e)
			}
			writeIDs[e.version] = e.writeID
			if e.version > state.version {
				state.version, state.writeID = e.version, e.writeID
			}
		case 204, 404:
			state.absenceStart = max(state.absenceStart, e.start)
			if e.status == 404 && before.version != 0 && !slices.ContainsFunc(deletes, func(d event) bool { return d.start < e.end && d.end > puts[before.writeID].start }) {
				reportViolation("acknowledged_value_absent", e)
			}
		}
		states[index+1] = state
	}
}
