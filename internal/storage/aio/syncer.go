package aio

import (
	"cmp"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// Syncer runs one fdatasync at a time on a kernel worker. Its caller waits in the runtime's poller, and so continues on
// the thread that the completion wakes. A completion on the event loop would wake a second thread for it.
type Syncer struct {
	events          *os.File // owns eventDescriptor
	eventDescriptor int

	mutex   sync.Mutex
	context kernelContext // 0 after Close
	block   controlBlock
}

// NewSyncer returns a Syncer, which is safe for concurrent use.
func NewSyncer() (*Syncer, error) {
	context, eventDescriptor, err := createContext(1)
	if err != nil {
		return nil, err
	}
	return &Syncer{events: os.NewFile(uintptr(eventDescriptor), "sync events"), eventDescriptor: eventDescriptor, context: context}, nil
}

// TrySyncData blocks its caller, but no thread. Unless it reports isStarted, the caller must sync the file itself.
func (s *Syncer) TrySyncData(descriptor uintptr) (isStarted bool, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	poller, err := s.events.SyscallConn()
	if err != nil {
		return false, nil
	}
	s.block = controlBlock{opcode: opcodeSyncData, descriptor: uint32(descriptor), flags: flagEventFD, eventDescriptor: uint32(s.eventDescriptor)}
	var syncErr error
	err = poller.Read(func(uintptr) (isDone bool) {
		if !isStarted {
			_, errno := s.context.submitBlocks(&s.block)
			isStarted = errno == 0
			return !isStarted
		}
		finished := s.context.takeCompletions(make([]completion, 1))
		if len(finished) > 0 && finished[0].result != 0 {
			syncErr = unix.Errno(-finished[0].result)
		}
		return len(finished) > 0
	})
	if err != nil {
		s.context.close() // The next call must not take this call's completion for its own.
	}
	return isStarted, cmp.Or(err, syncErr)
}

// Close waits for the sync in progress.
func (s *Syncer) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.context.close()
	_ = s.events.Close()
}
