package state

import (
	"slices"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/store"
)

// accepted is the status of a command that has passed a check.
const accepted = wire.WriteStatus_WRITE_STATUS_COMMITTED

// plannedMutation is what validation has found out about a mutation.
type plannedMutation struct {
	*wire.Mutation
	receiptCheck *wire.ReceiptCheck // of a put
	previous     store.HeadSummary
	// previousHead is nil if previous is the leader's copy.
	previousHead []byte
	expiry       store.Expiry
}

func (m *Machine) applyCommands(entry decodedEntry) ([]Outcome, error) {
	// In this short loop the cache misses of many commands overlap.
	for index := range entry.commands {
		if c := &entry.commands[index]; !c.isDamaged && c.Increment == nil {
			m.results.prefetch(getResultID(requestResult, c))
			m.getModifiedIndex(c.GetFirstKey()).Load()
		}
	}
	outcomes := make([]Outcome, len(entry.commands))
	for index := range entry.commands {
		outcome, err := m.applyCommand(entry, &entry.commands[index])
		if err != nil {
			return nil, err
		}
		outcomes[index] = outcome
	}
	return outcomes, nil
}

// applyCommand has four steps: deduplicate, validate all mutations, mutate all keys, and record the result.
// Only the third changes a head, and it cannot fail, so a command takes effect whole or not at all.
func (m *Machine) applyCommand(entry decodedEntry, c *command) (Outcome, error) {
	// The entry is as its leader proposed it, so every replica finds the same damage. Stopping would stop them all.
	if c.isDamaged {
		return Outcome{Status: wire.WriteStatus_WRITE_STATUS_CHECKSUM_MISMATCH}, nil
	}
	if c.Increment != nil {
		return m.applyIncrement(entry, c)
	}
	if c.versionRule == versionAlways {
		m.next.lastVersion++
	}
	if stored, ok := m.findOutcome(c); ok {
		return stored, nil
	}
	if c.Cancellation != nil {
		return m.cancelAttempts(c), nil
	}
	plan, status, err := m.validateCommand(entry, c)
	outcome := Outcome{Status: status}
	if err != nil || !isFinal(status) {
		return outcome, err
	}
	if status == accepted {
		outcome = m.mutateKeys(c, plan)
	} else if status == wire.WriteStatus_WRITE_STATUS_PRECONDITION_FAILED && len(plan) > 1 {
		for index := range plan {
			if m.checkMutation(&plan[index]) == status {
				outcome.addFailedCondition(index)
			}
		}
	}
	m.recordOutcome(c, len(entry.commands), outcome)
	return outcome, nil
}

// isFinal reports whether status is the result of every attempt of its request, and therefore stored.
func isFinal(status wire.WriteStatus) bool {
	switch status {
	case accepted, wire.WriteStatus_WRITE_STATUS_PRECONDITION_FAILED, wire.WriteStatus_WRITE_STATUS_EXPIRY_IN_PAST,
		wire.WriteStatus_WRITE_STATUS_SOURCE_ABSENT, wire.WriteStatus_WRITE_STATUS_SUPERSEDED,
		wire.WriteStatus_WRITE_STATUS_NOT_AN_INTEGER, wire.WriteStatus_WRITE_STATUS_OVERFLOW:
		return true
	default:
		return false
	}
}

// validateCommand changes no state. A final status needs every mutation to pass the checks that refuse only this
// attempt, and comes with a plan for each, which is valid until the next call.
func (m *Machine) validateCommand(entry decodedEntry, c *command) ([]plannedMutation, wire.WriteStatus, error) {
	if c.ResultQuery != nil {
		if status := m.checkAuthority(c, c.ResultQuery.Key); status != accepted {
			return nil, status, nil
		}
		return nil, wire.WriteStatus_WRITE_STATUS_NO_RESULT, nil
	}
	m.planBuffer = slices.Grow(m.planBuffer, len(c.Mutations))
	plan, receiptChecks := m.planBuffer, c.receiptChecks
	for index, mutation := range c.Mutations {
		planned := plannedMutation{Mutation: mutation, expiry: m.computeExpiry(entry.IndexEntry, mutation)}
		status := m.checkAuthority(c, mutation.Key)
		if put := mutation.GetPut(); put != nil && status == accepted {
			planned.receiptCheck, receiptChecks = receiptChecks[0], receiptChecks[1:]
			status = m.checkCertification(put, planned.receiptCheck)
		}
		if status != accepted {
			return nil, status, nil
		}
		if err := m.readMutated(entry, c, c.keyPosition+index, &planned); err != nil {
			return nil, 0, err
		}
		if m.isWriteUndecided(entry.IndexEntry, mutation, planned.previous) {
			return nil, wire.WriteStatus_WRITE_STATUS_TIME_UNCERTAIN, nil
		}
		plan = append(plan, planned)
	}
	if m.isAttemptSuperseded(c, m.getLiveVersion(plan[0].previous)) {
		return plan, wire.WriteStatus_WRITE_STATUS_SUPERSEDED, nil
	}
	for index := range plan {
		if status := m.checkMutation(&plan[index]); status != accepted {
			return plan, status, nil
		}
	}
	return plan, accepted, nil
}

// checkAuthority decides whether this group may now execute c on key.
func (m *Machine) checkAuthority(c *command, key []byte) wire.WriteStatus {
	switch {
	case !m.next.Owns(key) || m.next.IsMoving(key, PhaseFrozen):
		return wire.WriteStatus_WRITE_STATUS_NOT_OWNED
	case c.Deadline.ElapsedMs < m.next.GetElapsedMs() || m.isAttemptCanceled(c):
		return wire.WriteStatus_WRITE_STATUS_DEADLINE_EXCEEDED
	case m.next.hasImportedSince(key, c.Deadline.RoutesEpoch): // Before the deadline, every result is still stored.
		return wire.WriteStatus_WRITE_STATUS_STALE_ROUTES
	case m.Tenants.IsDeleted(store.GetTenantID(key)):
		return wire.WriteStatus_WRITE_STATUS_TENANT_DELETED
	}
	return accepted
}

func (m *Machine) checkCertification(put *wire.Put, check *wire.ReceiptCheck) wire.WriteStatus {
	switch {
	case check.IsMapBehind:
		return wire.WriteStatus_WRITE_STATUS_MAP_BEHIND
	case !put.GetBodyRef().GetRedundancy().IsDurable(int(check.DomainCount)) || put.ReceiptEpoch < m.next.EpochFloor:
		return wire.WriteStatus_WRITE_STATUS_STALE_EPOCH
	}
	return accepted
}

// readMutated sets the previous head of planned. Each replica decides a condition from its own head, so that the
// intact ones agree with each other.
func (m *Machine) readMutated(entry decodedEntry, c *command, position int, planned *plannedMutation) (err error) {
	if planned.IsConditional() || m.mayRepeatCommit(c) {
		planned.previousHead, err = m.readHead(planned.Key)
		planned.previous = store.ParseHeadSummary(planned.previousHead)
		return err
	}
	planned.previous, err = m.readReplaced(entry.IndexEntry, position, planned.Key, store.SummarizeBody(planned.GetPut()))
	return err
}

// getLiveVersion returns 0 for an absent or expired head.
func (m *Machine) getLiveVersion(head store.HeadSummary) uint64 {
	if store.IsExpired(head.ExpiresAtMs, m.next.TimeMs) {
		return 0
	}
	return head.Version
}

func (m *Machine) checkMutation(planned *plannedMutation) wire.WriteStatus {
	liveVersion := m.getLiveVersion(planned.previous)
	switch {
	case planned.GetAbsentSource() != nil:
		return wire.WriteStatus_WRITE_STATUS_SOURCE_ABSENT
	case planned.GetRejectedIncrement().GetIsOverflow():
		return wire.WriteStatus_WRITE_STATUS_OVERFLOW
	case planned.GetRejectedIncrement() != nil:
		return wire.WriteStatus_WRITE_STATUS_NOT_AN_INTEGER
	case store.IsExpired(planned.expiry.ExpiresAtMs, m.next.TimeMs):
		return wire.WriteStatus_WRITE_STATUS_EXPIRY_IN_PAST
	case !IsConditionMet(planned.Condition, liveVersion), planned.GetExpiryUpdate() != nil && liveVersion == 0:
		return wire.WriteStatus_WRITE_STATUS_PRECONDITION_FAILED
	}
	return accepted
}

// IsConditionMet takes liveVersion 0 for an absent key.
func IsConditionMet(condition *wire.Condition, liveVersion uint64) bool {
	if condition == nil {
		return true
	}
	if liveVersion == 0 {
		return !condition.MustExist && len(condition.MatchVersions) == 0
	}
	return !condition.MustNotExist && !slices.Contains(condition.ExcludeVersions, liveVersion) &&
		(len(condition.MatchVersions) == 0 || slices.Contains(condition.MatchVersions, liveVersion))
}

func (m *Machine) mutateKeys(c *command, plan []plannedMutation) Outcome {
	if c.versionRule == versionIfCommitted {
		m.next.lastVersion++
	}
	outcome := Outcome{Status: accepted, ExpiresAtMs: plan[0].expiry.ExpiresAtMs}
	if c.versionRule != versionNever {
		outcome.Version = m.next.lastVersion
	}
	for index := range plan {
		planned := &plan[index]
		if planned.GetCheck() != nil {
			continue
		}
		head := m.buildHead(c, planned, outcome.Version)
		m.replaceHead(planned.Key, planned.previous, head)
		if planned.GetPut() != nil {
			m.next.recent.addPut(store.ParseHeadSummary(head).GetBodyRef(), m.next.EpochFloor, m.next.GetElapsedMs())
		}
	}
	return outcome
}

// buildHead returns nil for a delete.
func (m *Machine) buildHead(c *command, planned *plannedMutation, version uint64) []byte {
	if planned.GetDelete() != nil {
		return nil
	}
	head := store.AppendHead(m.valueBuffer[:0], version, planned.expiry, nil)
	switch {
	case planned.GetExpiryUpdate() != nil:
		head = append(head, store.GetHeadContent(planned.previousHead)...)
	case len(c.legacy.headContent) > 0:
		head = append(head, c.legacy.headContent...)
	default:
		head = store.AppendHeadContent(head, planned.Key, planned.GetPut(), planned.receiptCheck.NodeIds)
	}
	m.valueBuffer = head
	return m.pendingBytes.Clone(head)
}
