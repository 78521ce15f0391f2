package indexclient

import (
	"fmt"
	"time"

	"github.com/corvane/certkv/internal/eventloop"
)

// StartLookup is LookUp without a waiting task. It starts resume once TakeResult may be called.
func (c *Client) StartLookup(lookup *Lookup, deadline time.Time, resume func(*eventloop.Task)) {
	lookup.groupID, lookup.deadline = c.Maps.Get().FindIndexGroup(lookup.IndexKey), deadline
	lookup.finished.SetContinuation(c.Loop, resume)
	c.lookups.Add(lookup)
}

// TakeResult returns the key's encoded head, which is empty if the key is absent.
func (l *Lookup) TakeResult() (encodedHead []byte, err error) {
	if l.err != nil {
		return nil, fmt.Errorf("index group %d did not answer: %w", l.groupID, l.err)
	}
	encodedHead, l.encodedHead = l.encodedHead, nil
	return encodedHead, nil
}
