package state

import (
	"bytes"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/index/store"
)

// Incremented is the status of increments that have taken effect.
const Incremented = wire.WriteStatus_WRITE_STATUS_INCREMENTED

// applyIncrement replaces the head once, and stores a version and a value for each request. It either does all of that,
// or stores nothing. The outcome is that of the last request.
func (m *Machine) applyIncrement(entry decodedEntry, c *command) (Outcome, error) {
	requests, key := c.Increment.Requests, c.GetFirstKey()
	firstVersion := m.next.lastVersion + 1
	m.next.lastVersion += uint64(len(requests)) // whatever the outcome; see versionAlways
	for _, request := range requests {
		c.Identity, c.Deadline = request.Identity, request.Deadline
		// The query for its result would be repeated until the move has ended.
		status := m.checkAuthority(c, key)
		if _, hasResult := m.findOutcome(c); hasResult || status != accepted && status != wire.WriteStatus_WRITE_STATUS_NOT_OWNED {
			return Outcome{Status: wire.WriteStatus_WRITE_STATUS_QUERY_REQUIRED}, nil
		}
	}
	plan, status, err := m.validateCommand(entry, c)
	if err != nil || !isFinal(status) {
		return Outcome{Status: status}, err
	}
	planned := &plan[0]
	isLive := m.getLiveVersion(planned.previous) != 0
	if status != accepted || isLive && !bytes.Equal(planned.previous.Hash, c.Increment.PreviousHash) {
		return Outcome{Status: wire.WriteStatus_WRITE_STATUS_VALUE_CHANGED}, nil
	}
	if isLive {
		if err := keepAttributes(planned); err != nil {
			return Outcome{}, err
		}
	}
	m.mutateKeys(c, plan)
	var outcome Outcome
	for index, request := range requests {
		c.Identity, c.Deadline, c.requestIndex = request.Identity, request.Deadline, index
		outcome = newIncrementOutcome(firstVersion+uint64(index), request.Value)
		m.recordOutcome(c, len(entry.commands), outcome)
	}
	return outcome, nil
}

// keepAttributes gives a put the content type, metadata and expiry of the head that it replaces.
func keepAttributes(planned *plannedMutation) error {
	var previous wire.Head
	err := previous.UnmarshalVTUnsafe(planned.previousHead)
	put := planned.GetPut()
	put.ContentType, put.Metadata, planned.expiry = previous.ContentType, previous.Metadata, store.ParseExpiry(planned.previousHead)
	return err
}
