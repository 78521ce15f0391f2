// Package problem collects the conditions that make a node unhealthy while it still sends heartbeats.
package problem

import (
	"maps"
	"slices"
	"strings"
	"sync"
)

// Set holds one message per code. Its zero value is empty, and it is safe for concurrent use.
type Set struct {
	mutex    sync.Mutex
	messages map[string]string
}

// Report replaces the message of code. A message names the cause and the remedy.
func (s *Set) Report(code, message string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.messages == nil {
		s.messages = map[string]string{}
	}
	// An error may quote damaged bytes, which JSON encoders refuse.
	s.messages[code] = strings.ToValidUTF8(message, "?")
}

// Clear removes the message of code, if there is one.
func (s *Set) Clear(code string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.messages, code)
}

// ListMessages returns the current messages, sorted.
func (s *Set) ListMessages() []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Sorted(maps.Values(s.messages))
}
