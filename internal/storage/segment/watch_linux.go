package segment

import (
	"encoding/binary"
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

// directoryWatch is an inotify instance that is polled. A library's reader would wake a thread for each of the
// store's own writes.
type directoryWatch struct {
	descriptor int
	events     [64 << 10]byte
}

func watchDirectory(path string) (*directoryWatch, error) {
	descriptor, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	if err != nil {
		return nil, fmt.Errorf("inotify_init1: %w", err)
	}
	if _, err := unix.InotifyAddWatch(descriptor, path, unix.IN_MODIFY|unix.IN_DELETE|unix.IN_MOVE); err != nil {
		return nil, errors.Join(fmt.Errorf("watch %s: %w", path, err), unix.Close(descriptor))
	}
	return &directoryWatch{descriptor: descriptor}, nil
}

// readChanges calls visit with the name, padded with zeros, of each file that was written, truncated, removed or
// replaced since the last call. It reports false if events were lost, or the watch has ended.
func (w *directoryWatch) readChanges(visit func(name []byte)) (isComplete bool) {
	for {
		count, err := unix.Read(w.descriptor, w.events[:])
		if err != nil {
			return errors.Is(err, unix.EAGAIN)
		}
		for events := w.events[:count]; len(events) > 0; {
			mask, nameSize := binary.NativeEndian.Uint32(events[4:]), binary.NativeEndian.Uint32(events[12:])
			if mask&(unix.IN_Q_OVERFLOW|unix.IN_IGNORED) != 0 {
				return false
			}
			events = events[unix.SizeofInotifyEvent:]
			visit(events[:nameSize])
			events = events[nameSize:]
		}
	}
}

func (w *directoryWatch) close() { _ = unix.Close(w.descriptor) }
