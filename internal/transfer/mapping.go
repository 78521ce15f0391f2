package transfer

import (
	"errors"
	"fmt"
	"os"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

var errFileChanged = errors.New("the file was truncated or became unreadable while it was read")

// mappedFile is the content of a regular file. Records are parsed in place and in parallel, because copying them out
// of the file on one goroutine takes as long as a put. Access it only inside guardMapping.
type mappedFile []byte

// mapFile returns a mapping that outlives file.
func mapFile(file *os.File) (mappedFile, error) {
	information, err := file.Stat()
	if err != nil || information.Size() == 0 {
		return nil, err
	}
	content, err := unix.Mmap(int(file.Fd()), 0, int(information.Size()), unix.PROT_READ, unix.MAP_PRIVATE)
	if err != nil {
		return nil, fmt.Errorf("map %s: %w", file.Name(), err)
	}
	return content, nil
}

func (m mappedFile) Close() error {
	if m == nil {
		return nil
	}
	return unix.Munmap(m)
}

// guardMapping calls read, and returns errFileChanged if it touches a page that the file no longer has.
func guardMapping(read func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		cause := recover()
		if _, isFault := cause.(interface{ Addr() uintptr }); isFault {
			err = errFileChanged
		} else if cause != nil {
			panic(cause)
		}
	}()
	return read()
}
