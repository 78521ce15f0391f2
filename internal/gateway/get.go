package gateway

import (
	"github.com/corvane/certkv/internal/body"
	"github.com/corvane/certkv/internal/wire"
)

// A body that no node supplies this many times in a row, with the same head, is refused.
const maxFetchRounds = 5

// GetHead returns the key's current head, or ErrNotFound.
func (o *Operation) GetHead(key []byte) (*wire.Head, error) { return o.findHead(key, false) }

func (o *Operation) findHead(key []byte, needsBarrier bool) (*wire.Head, error) {
	if err := o.setKey(key); err != nil {
		return nil, err
	}
	o.lookup.needsBarrier = needsBarrier
	return &o.head, o.readHead()
}

func (o *Operation) readHead() error {
	if !o.takePrefetchedHead() {
		if err := o.runLookup(); err != nil {
			return err
		}
	}
	if len(o.lookup.encodedHead) == 0 {
		return ErrNotFound
	}
	o.head.Reset()
	return decodeHead(&o.head, o.lookup.encodedHead)
}

// runLookup repeats o.lookup until its group answers or the time is used up.
func (o *Operation) runLookup() error {
	for attempt := 0; ; attempt++ {
		o.announceWait()
		o.lookup.groupID, o.lookup.deadline = o.gateway.Maps.Get().FindIndexGroup(o.lookup.indexKey), o.deadline
		o.gateway.lookups.add(&o.lookup)
		err := <-o.lookup.finished
		if err == nil {
			return nil
		}
		if !o.waitToRetry(attempt) {
			return newUnavailableError("index group %d did not answer: %v", o.lookup.groupID, err)
		}
	}
}

func decodeHead(head *wire.Head, encoded []byte) error {
	if err := head.UnmarshalVTUnsafe(encoded); err != nil || len(head.Hash) != body.HashSize {
		return newUnavailableError("the index returned a malformed head of %d bytes", len(encoded))
	}
	return nil
}

// Get returns the key's head and its verified value, which must not be modified. If needsValue is not
// nil and returns false for the head, the value is nil and no storage node is contacted.
func (o *Operation) Get(key []byte, needsValue func(*wire.Head) bool) (*wire.Head, []byte, error) {
	head, err := o.GetHead(key)
	for round := 1; err == nil; round++ {
		if needsValue != nil && !needsValue(head) {
			return head, nil, nil
		}
		value, loadErr := o.loadBody(head)
		if loadErr == nil {
			return head, value, nil
		}
		// The body may have moved, or it was collected after an overwrite, which the leader may not have applied yet.
		failedVersion := head.Version
		o.lookup.needsBarrier = true
		if !o.waitToRefetch(round) {
			return nil, nil, loadErr
		}
		err = o.readHead()
		if head.Version != failedVersion {
			round = 0
		}
	}
	return nil, nil, err
}

// waitToRefetch reports false if no round may follow failedRound, which counts from 1.
func (o *Operation) waitToRefetch(failedRound int) bool {
	const attemptsPerRound = 8 // so that the delay reaches routing.RetryDelay within maxFetchRounds
	return failedRound < maxFetchRounds && o.waitToRetry(attemptsPerRound*(failedRound-1))
}
