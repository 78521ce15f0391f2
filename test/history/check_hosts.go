package history

import (
	"slices"
	"time"
)

// hostStep is a step that one endpoint has answered, with the true times of that attempt.
type hostStep struct {
	*step
	endpoint         string
	sentAt, returned time.Duration
	// shown is the put whose value the step has read or written, or nil for an absence.
	shown *step
}

// checkHostOrder compares each get that permits staleness with what its endpoint had answered before.
func (a *analysis) checkHostOrder(verdict *Verdict) {
	for _, key := range a.sortedKeys {
		if !slices.ContainsFunc(key.steps, func(s *step) bool { return s.operation.CacheTTLSeconds != 0 }) {
			continue
		}
		steps := key.listHostSteps()
		for _, get := range steps {
			if get.operation.CacheTTLSeconds == 0 {
				continue
			}
			earlier := slices.DeleteFunc(slices.Clone(steps), func(s hostStep) bool {
				readsOtherMirror := !s.operation.isWrite() && s.operation.MirrorIndex != get.operation.MirrorIndex // The promise is per key.
				return s.endpoint != get.endpoint || s.returned >= get.sentAt || readsOtherMirror
			})
			newer := a.findNewerStep(key, get, earlier)
			verdict.expect(newer == nil, "%s\ngoes back behind\n%s", get.operation, newer)
		}
	}
}

func (k *keyHistory) listHostSteps() (steps []hostStep) {
	for _, current := range k.steps {
		result := current.operation.GetResult()
		shown := k.puts[current.valueHash]
		isAbsence := result.Outcome == OutcomeNotFound || result.Outcome == OutcomeOK && current.operation.Kind == KindDelete
		if current.operation.AsOf == 0 && (isAbsence || result.Outcome == OutcomeOK && shown != nil) {
			steps = append(steps, hostStep{current, result.Endpoint, result.Call + current.operation.getStaleness(), result.Return, shown})
		}
	}
	return steps
}

// findNewerStep returns one of earlier whose state certainly follows the one that get has returned, or nil.
func (a *analysis) findNewerStep(key *keyHistory, get hostStep, earlier []hostStep) *Operation {
	firstShownAt := never
	for _, candidate := range earlier {
		if candidate.shown == get.shown {
			firstShownAt = min(firstShownAt, candidate.returned)
		}
	}
	for _, candidate := range earlier {
		var isNewer bool
		switch returned, other := get.shown, candidate.shown; returned {
		case other:
		case nil:
			isNewer = !slices.ContainsFunc(key.removals, func(removal *step) bool {
				return removal.end >= other.call && removal.call+max(0, removal.getTTL()-a.options.getEarlyExpiryTolerance()) <= get.returned
			})
		default:
			isNewer = firstShownAt < candidate.sentAt || returned.end < candidate.call ||
				other != nil && (returned.end < other.call || returned.version != 0 && returned.version < other.version)
		}
		if isNewer {
			return candidate.operation
		}
	}
	return nil
}
