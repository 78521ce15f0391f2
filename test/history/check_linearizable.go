package history

import (
	"fmt"
	"runtime"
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
}

// registerModel is the sequential specification of one key.
//
// A write whose outcome is unknown and whose value nobody read may take effect at any time after its
// call, or never. As porcupine operations without an end, k such writes cost 2^k states at every
// later step. So they stay out of the search, and the model applies one only when a reply needs it.
// One is always enough, because a reply can only require the key to be absent, present or changed.
type registerModel struct {
	unresolvedWrites []*step
}

// searchLinearization returns a description of the failure, or "" if the key's history is linearizable.
func searchLinearization(key *keyHistory, timeout time.Duration) string {
	var register registerModel
	var operations []porcupine.Operation
	for _, current := range key.steps {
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
		return describeSearchFailure(key, info)
	}
}

func (m *registerModel) listNextStates(state registerState, current *step) []any {
	if current.end < state.notBefore {
		return nil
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
		return state, state.put != nil && state.put.valueHash == current.valueHash && state.put.version == current.version
	default:
		return applyWrite(state, current), state.meetsCondition(request) && (current.version == 0 || current.version > state.lastVersion)
	}
}

// describeSearchFailure prints the operations around the first that the longest linearization omits.
func describeSearchFailure(key *keyHistory, info porcupine.LinearizationInfo) string {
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
	for i, current := range key.steps {
		if !isLinearized[current] && current.outcome != OutcomeUnknown && (failedIndex < 0 || current.end < key.steps[failedIndex].end) {
			failedIndex = i
		}
	}
	const contextCount = 8
	text := fmt.Sprintf("key %s/%s has no linearization; > marks the first operation that fits no order", key.tenant, key.key)
	for i := max(0, failedIndex-contextCount); i < min(len(key.steps), failedIndex+contextCount/2); i++ {
		marker := " "
		if i == failedIndex {
			marker = ">"
		}
		text += fmt.Sprintf("\n%s %s", marker, key.steps[i].operation)
	}
	return text
}
