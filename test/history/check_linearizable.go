package history

import (
	"cmp"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
	"golang.org/x/sync/errgroup"
)

func (a *analysis) checkLinearizability(verdict *Verdict) {
	failures := make([]string, len(a.sortedKeys))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, key := range a.sortedKeys {
		group.Go(func() error {
			failures[i] = searchLinearization(key, a.options.SearchTimeout)
			return nil
		})
	}
	_ = group.Wait() // The searches return no error.
	for _, failure := range failures {
		verdict.expect(failure == "", "%s", failure)
	}
	// List entries are too many for the search, so they are checked against real time alone.
	for observed := range a.iterateObservations {
		if put := observed.key.puts[observed.hash]; put != nil && observed.operation.Kind != KindGet {
			verdict.expect(put.overwrittenBy >= observed.call, "%s\nwas overwritten by %s, and returned in\n%s", put.operation, put.overwrittenBy, observed.operation)
		}
	}
}

// registerState is the state of one key in the sequential specification.
type registerState struct {
	// put wrote the current value; it is nil if the key is absent.
	put *step
	// lastVersion is the highest version written so far.
	lastVersion uint64
	// appliedWrites has one byte per unresolved write, 1 once that write has taken effect.
	appliedWrites string
	// notBefore is the latest call of an applied unresolved write. No later step can end before it.
	notBefore time.Duration
	// absenceCount is the number of registerModel.absences that have taken effect.
	absenceCount int
}

// registerModel is the sequential specification of one key.
//
// A write whose outcome is unknown and whose value nobody read may take effect at any time after its
// call, or never. As porcupine operations without an end, k such writes cost 2^k states at every
// later step. So they stay out of the search, and the model applies one only when a reply needs it.
// One is always enough, because a reply can only require the key to be absent, present or changed.
type registerModel struct {
	unresolvedWrites []*step
	// absences are the gets that found no value, in the only order in which the search tries them.
	absences []*step
}

// selectSteps omits the gets that cannot change the verdict, because k concurrent gets cost up to 2^k states.
//
// A value is current for one interval, so its get with the earliest end and that with the latest call imply
// all others. A get of an absent key is implied by another whose interval lies inside its own. The remaining
// absences are in order of both call and end, so swapping two that take effect out of order is always valid.
func selectSteps(key *keyHistory) (selected, absences []*step) {
	type value struct {
		hash    Hash
		version uint64
	}
	earliestEnds, latestCalls := map[value]*step{}, map[value]*step{}
	for _, current := range key.steps {
		switch returned := (value{current.valueHash, current.version}); {
		case current.operation.isWrite():
			selected = append(selected, current)
		case current.outcome == OutcomeNotFound:
			for len(absences) > 0 && absences[len(absences)-1].end >= current.end {
				absences = absences[:len(absences)-1]
			}
			absences = append(absences, current)
		default:
			if latestCalls[returned] = current; earliestEnds[returned] == nil || current.end < earliestEnds[returned].end {
				earliestEnds[returned] = current
			}
		}
	}
	for returned, get := range earliestEnds {
		selected = append(selected, slices.Compact([]*step{get, latestCalls[returned]})...)
	}
	selected = append(selected, absences...)
	slices.SortFunc(selected, func(x, y *step) int { return cmp.Compare(x.call, y.call) })
	return selected, absences
}

// searchLinearization returns a description of the failure, or "" if the key's history is linearizable.
func searchLinearization(key *keyHistory, timeout time.Duration) string {
	steps, absences := selectSteps(key)
	register := registerModel{absences: absences}
	var operations []porcupine.Operation
	for _, current := range steps {
		if current.outcome == OutcomeUnknown {
			register.unresolvedWrites = append(register.unresolvedWrites, current)
		} else {
			operations = append(operations, porcupine.Operation{Input: current, Call: int64(current.call), Return: int64(current.end)})
		}
	}
	model := (&porcupine.NondeterministicModel{
		Init: func() []any {
			return []any{registerState{appliedWrites: strings.Repeat("0", len(register.unresolvedWrites))}}
		},
		Step: func(state, input, _ any) []any { return register.listNextStates(state.(registerState), input.(*step)) },
	}).ToModel()
	switch porcupine.CheckOperationsTimeout(model, operations, timeout) {
	case porcupine.Ok:
		return ""
	case porcupine.Unknown:
		return fmt.Sprintf("the search of key %s/%s with %d operations exceeded %s", key.tenant, key.key, len(operations), timeout)
	default:
		_, info := porcupine.CheckOperationsVerbose(model, operations, timeout)
		return describeSearchFailure(key.tenantKey, steps, info)
	}
}

func (m *registerModel) listNextStates(state registerState, current *step) []any {
	if current.end < state.notBefore {
		return nil
	}
	if current.outcome == OutcomeNotFound {
		if m.absences[state.absenceCount] != current {
			return nil
		}
		state.absenceCount++
	}
	if next, ok := applyStep(state, current); ok {
		return []any{next}
	}
	var nextStates []any
	tryState := func(candidate registerState) {
		if next, ok := applyStep(candidate, current); ok {
			nextStates = append(nextStates, next)
		}
	}
	// The time of an expiry is checked by checkExpiry.
	if state.put != nil && state.put.getTTL() != 0 {
		expired := state
		expired.put = nil
		tryState(expired)
	}
	// Of the writes with the same effect and condition, the earliest leaves the most orders possible.
	triedWrites := map[Request]bool{}
	for i, write := range m.unresolvedWrites {
		request := write.operation.Request
		class := Request{Kind: request.Kind, IfAbsent: request.IfAbsent, IfMatchVersion: request.IfMatchVersion, TTLSeconds: request.TTLSeconds}
		if state.appliedWrites[i] == '1' || write.call > current.end || triedWrites[class] || !state.meetsCondition(&request) {
			continue
		}
		triedWrites[class] = true
		candidate := applyWrite(state, write)
		candidate.appliedWrites = state.appliedWrites[:i] + "1" + state.appliedWrites[i+1:]
		candidate.notBefore = max(state.notBefore, write.call)
		tryState(candidate)
		if write.getTTL() != 0 {
			candidate.put = nil
			tryState(candidate)
		}
	}
	return nextStates
}

func (s registerState) meetsCondition(request *Request) bool {
	if request.IfAbsent {
		return s.put == nil
	}
	return request.IfMatchVersion == 0 || (s.put != nil && s.put.version == request.IfMatchVersion)
}

func applyWrite(state registerState, write *step) registerState {
	state.put = nil
	if write.isPut() {
		state.put, state.lastVersion = write, max(state.lastVersion, write.version)
	}
	return state
}

// applyStep reports whether current's reply is the one that state gives.
func applyStep(state registerState, current *step) (registerState, bool) {
	request := &current.operation.Request
	switch {
	case current.outcome == OutcomeNotFound:
		return state, state.put == nil
	case current.outcome == OutcomePreconditionFailed:
		return state, !state.meetsCondition(request)
	case request.Kind == KindGet:
		return state, state.put != nil && state.put.valueHash == current.valueHash && (state.put.version == current.version || request.BackupID != "")
	default:
		return applyWrite(state, current), state.meetsCondition(request) && (current.version == 0 || current.version > state.lastVersion)
	}
}

// describeSearchFailure prints the operations around the first that the longest linearization omits.
func describeSearchFailure(key tenantKey, steps []*step, info porcupine.LinearizationInfo) string {
	var longest []porcupine.Operation
	for _, partition := range info.PartialLinearizationsOperations() {
		for _, linearization := range partition {
			if len(linearization) > len(longest) {
				longest = linearization
			}
		}
	}
	isLinearized := map[*step]bool{}
	for _, operation := range longest {
		isLinearized[operation.Input.(*step)] = true
	}
	failedIndex := -1
	for i, current := range steps {
		if !isLinearized[current] && current.outcome != OutcomeUnknown && (failedIndex < 0 || current.end < steps[failedIndex].end) {
			failedIndex = i
		}
	}
	const contextCount = 8
	text := fmt.Sprintf("key %s/%s has no linearization; > marks the first operation that fits no order", key.tenant, key.key)
	for i := max(0, failedIndex-contextCount); i < min(len(steps), failedIndex+contextCount/2); i++ {
		marker := " "
		if i == failedIndex {
			marker = ">"
		}
		text += fmt.Sprintf("\n%s %s", marker, steps[i].operation)
	}
	return text
}
