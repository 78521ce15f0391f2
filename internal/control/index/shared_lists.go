package index

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/index/state"
)

const (
	maxSharedListBytes = 128 << 20
	// sharedListLifetime covers the delay of a member that pulls, while the others only compare.
	sharedListLifetime = time.Minute
	// readersPerList is the number of members of a placement group.
	readersPerList = 3
)

type sharedListKey struct {
	groupID uint32
	prefix  body.Prefix
	// fingerprintKey changes with feature level 3, and may with a salvage.
	fingerprintKey body.FingerprintKey
}

// referenceScan is the result of one scan.
type referenceScan struct {
	references, fingerprints []byte
	// fencedFloor was the floor of every index group before the scan's read barrier started.
	fencedFloor uint64
	ownedSpans  []*wire.Span
}

func (s *referenceScan) countReferences() float64 {
	return float64(len(s.references)/state.ReferenceSize + len(s.fingerprints)/body.FingerprintSize)
}

type sharedList struct {
	// scanMutex makes members that arrive together wait for one scan. It guards scan.
	scanMutex sync.Mutex
	scan      referenceScan

	// Guarded by sharedLists.mutex.
	byteCount, readerCount int
	expiresAt              time.Time
}

// sharedLists lets the members of a placement group share a replica's scan. A scan is reused only if it covered the
// same owned spans, and its fenced floor is at least the one that the member requires.
type sharedLists struct {
	runtime    consensus.Runtime
	expiryTask consensus.Task

	mutex     sync.Mutex
	lists     map[sharedListKey]*sharedList
	byteCount int
}

func newSharedLists(runtime consensus.Runtime) *sharedLists {
	s := &sharedLists{runtime: runtime, lists: map[sharedListKey]*sharedList{}}
	s.expiryTask = runtime.NewTask("index shared lists", s.removeExpired)
	return s
}

// getOrScan returns an earlier scan of ownedSpans with a fenced floor of at least minFloor, or else the result of scan.
func (s *sharedLists) getOrScan(key sharedListKey, minFloor uint64, ownedSpans []*wire.Span, scan func() (referenceScan, error)) (referenceScan, error) {
	list := s.addReader(key)
	if list == nil {
		return scan()
	}
	list.scanMutex.Lock()
	defer list.scanMutex.Unlock()
	if list.scan.fencedFloor >= minFloor && slices.EqualFunc(list.scan.ownedSpans, ownedSpans, (*wire.Span).EqualVT) {
		return list.scan, nil
	}
	result, err := scan()
	if err == nil {
		// They are a part of the buffer of a whole request.
		result.references, result.fingerprints = bytes.Clone(result.references), bytes.Clone(result.fingerprints)
		list.scan = result
		s.recordSize(key, list, len(result.references)+len(result.fingerprints))
	}
	return result, err
}

// addReader returns nil if there is no room. A full cache keeps its older lists, which the slowest member needs first.
func (s *sharedLists) addReader(key sharedListKey) *sharedList {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	list := s.lists[key]
	if list == nil {
		if s.byteCount >= maxSharedListBytes {
			return nil
		}
		list = &sharedList{expiresAt: s.runtime.Now().Add(sharedListLifetime)}
		s.lists[key] = list
		s.expiryTask.Schedule(sharedListLifetime)
	}
	if list.readerCount++; list.readerCount == readersPerList {
		s.removeList(key)
	}
	return list
}

func (s *sharedLists) recordSize(key sharedListKey, list *sharedList, byteCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.lists[key] == list {
		s.byteCount, list.byteCount = s.byteCount+byteCount-list.byteCount, byteCount
	}
}

func (s *sharedLists) removeList(key sharedListKey) {
	s.byteCount -= s.lists[key].byteCount
	delete(s.lists, key)
}

func (s *sharedLists) removeExpired() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := s.runtime.Now()
	for key, list := range s.lists {
		if !now.Before(list.expiresAt) {
			s.removeList(key)
		}
	}
	if len(s.lists) > 0 {
		s.expiryTask.Schedule(sharedListLifetime / 4)
	}
}
