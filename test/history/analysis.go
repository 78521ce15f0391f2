package history

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

type tenantKey struct{ tenant, key string }

// step is a put, get or delete with its attempts merged.
type step struct {
	operation *Operation
	outcome   Outcome
	call, end time.Duration
	version   uint64
	// valueHash is the value that a put wrote or a get returned.
	valueHash Hash
	// For a put: the earliest ends of an absence, and of another put, that began after it ended.
	absentBy, overwrittenBy time.Duration
}

// keyHistory holds the steps of one key that may have had an effect or returned a result.
type keyHistory struct {
	tenantKey
	steps []*step
	// puts includes the puts that must not have had an effect.
	puts map[Hash]*step
	// removals are the deletes and expiring puts that may have had an effect.
	removals []*step
}

// observation is a reply that reported a key as present. hash and version are zero if it omitted them.
type observation struct {
	operation *Operation
	key       *keyHistory
	call, end time.Duration
	hash      Hash
	version   uint64
}

// analysis is a history indexed for the checkers.
type analysis struct {
	history *History
	options Options
	keys    map[tenantKey]*keyHistory
	// sortedKeys is in order of tenant, then key.
	sortedKeys []*keyHistory
	// renewedKeys are left to checkRenewals, because a hash does not identify one version of them.
	renewedKeys map[tenantKey][]*Operation
}

func analyzeHistory(history *History, options Options) *analysis {
	a := &analysis{history: history, options: options, keys: map[tenantKey]*keyHistory{}, renewedKeys: groupRenewedKeys(history)}
	for _, operation := range history.Operations {
		if operation.Kind != KindList && operation.Kind != KindLocate && a.isRegister(operation.Tenant, operation.Key) {
			a.getKey(operation.Tenant, operation.Key).addStep(operation)
		}
	}
	a.resolveUnknownPuts()
	for _, key := range a.keys {
		key.indexSteps()
		a.sortedKeys = append(a.sortedKeys, key)
	}
	slices.SortFunc(a.sortedKeys, func(x, y *keyHistory) int { return compareKeys(x.tenantKey, y.tenantKey) })
	return a
}

// isRegister is false for a key that has a checker of its own.
func (a *analysis) isRegister(tenant, key string) bool {
	return !isCounter(key) && a.renewedKeys[tenantKey{tenant, key}] == nil
}

func compareKeys(x, y tenantKey) int {
	return cmp.Or(cmp.Compare(x.tenant, y.tenant), cmp.Compare(x.key, y.key))
}

func (a *analysis) getKey(tenant, key string) *keyHistory {
	name := tenantKey{tenant, key}
	if a.keys[name] == nil {
		a.keys[name] = &keyHistory{tenantKey: name, puts: map[Hash]*step{}}
	}
	return a.keys[name]
}

func (k *keyHistory) addStep(operation *Operation) {
	result := operation.GetResult()
	added := &step{operation, result.Outcome, result.Call, operation.getVisibleBy(), result.Version, result.ValueHash, never, never}
	if operation.Kind == KindPut {
		added.valueHash = operation.Hash
		k.puts[operation.Hash] = added
	}
	if result.Outcome.isDefinite() || (result.Outcome == OutcomeUnknown && operation.isWrite()) {
		k.steps = append(k.steps, added)
	}
}

// iterateObservations yields every get, list entry and locate that found a key.
func (a *analysis) iterateObservations(yield func(observation) bool) {
	for _, operation := range a.history.Operations {
		result := operation.GetResult()
		if operation.isWrite() || result.Outcome != OutcomeOK {
			continue
		}
		entries := result.Entries
		if operation.Kind != KindList {
			entries = []*Entry{{operation.Key, result.Version, cmp.Or(result.ValueHash, result.ReportedHash)}}
		}
		for _, entry := range entries {
			if !a.isRegister(operation.Tenant, entry.Key) {
				continue
			}
			if !yield(observation{operation, a.getKey(operation.Tenant, getMirroredKey(entry.Key)), result.Call, result.Return, entry.Hash, entry.Version}) {
				return
			}
		}
	}
}

// resolveUnknownPuts turns a put of unknown outcome into a successful one if a read returned its
// value. It then ended no later than that read.
func (a *analysis) resolveUnknownPuts() {
	for observed := range a.iterateObservations {
		put := observed.key.puts[observed.hash]
		if put != nil && observed.end >= put.call && put.operation.GetResult().Outcome == OutcomeUnknown {
			put.outcome, put.end, put.version = OutcomeOK, min(put.end, observed.operation.getVisibleBy()), cmp.Or(put.version, observed.version)
		}
	}
}

func (s *step) isPut() bool { return s.operation.Kind == KindPut }

func (s *step) isCommittedPut() bool { return s.isPut() && s.outcome == OutcomeOK }

func (s *step) mayHaveEffect() bool {
	return s.operation.isWrite() && (s.outcome == OutcomeOK || s.outcome == OutcomeUnknown)
}

func (s *step) getTTL() time.Duration { return time.Duration(s.operation.TTLSeconds) * time.Second }

func (k *keyHistory) indexSteps() {
	slices.SortFunc(k.steps, func(x, y *step) int { return cmp.Compare(x.call, y.call) })
	// Suffix minima over the steps in order of call.
	absentBy, overwrittenBy := make([]time.Duration, len(k.steps)+1), make([]time.Duration, len(k.steps)+1)
	absentBy[len(k.steps)], overwrittenBy[len(k.steps)] = never, never
	for i, current := range slices.Backward(k.steps) {
		absentBy[i], overwrittenBy[i] = absentBy[i+1], overwrittenBy[i+1]
		if current.isCommittedPut() {
			overwrittenBy[i] = min(overwrittenBy[i], current.end)
		} else if current.outcome == OutcomeNotFound || (current.operation.Kind == KindDelete && current.outcome == OutcomeOK) {
			absentBy[i] = min(absentBy[i], current.end)
		}
		if current.mayHaveEffect() && (!current.isPut() || current.getTTL() != 0) {
			k.removals = append(k.removals, current)
		}
	}
	for _, put := range k.puts {
		next := sort.Search(len(k.steps), func(i int) bool { return k.steps[i].call > put.end })
		put.absentBy, put.overwrittenBy = absentBy[next], overwrittenBy[next]
	}
}

// findSurvivingPut returns a put that proves that the key existed from start to end, or nil. The put
// ended before start, and every delete or expiring put either ended before it or cannot have
// removed the key by end.
func (a *analysis) findSurvivingPut(key *keyHistory, start, end time.Duration) *step {
	var latest *step
	for _, candidate := range key.steps {
		if candidate.call >= start {
			break
		}
		if candidate.isCommittedPut() && candidate.end < start {
			latest = candidate
		}
	}
	if latest == nil {
		return nil
	}
	for _, removal := range key.removals {
		earliestEffect := removal.call + max(0, removal.getTTL()-a.options.getEarlyExpiryTolerance())
		if earliestEffect <= end && removal.end >= latest.call {
			return nil
		}
	}
	return latest
}
