package spool

import (
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/platform/buffer"
	"github.com/corvane/certkv/internal/platform/fairshare"
)

// A body whose transfer takes SpillDelay moves to a file. If that fails, it gets RetryDelay more to finish.
const (
	SpillDelay = 500 * time.Millisecond
	RetryDelay = 10 * time.Second
)

var errNoSpace = errors.New("the tenant has its share of the space for temporary files")

// Spool collects the chunks of one body. Its methods belong to one caller, and its timer works concurrently.
type Spool struct {
	directory *Directory
	tenantID  uint64
	maxSize   int

	mutex        sync.Mutex
	timer        *time.Timer
	chunks       [][]byte // those that are not in file
	memory, disk fairshare.Lease
	file         *os.File
	fileChunks   []fileChunk
	err          error
}

type fileChunk struct {
	size     int
	checksum uint32
}

// NewSpool returns a spool for at most maxSize bytes, which the caller closes. It takes over memory, which covers
// maxSize or is empty.
func (d *Directory) NewSpool(tenantID uint64, maxSize int, memory fairshare.Lease) *Spool {
	s := &Spool{directory: d, tenantID: tenantID, maxSize: maxSize, memory: memory}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if memory.GetSize() == 0 {
		s.err = s.spillChunks()
	}
	s.timer = time.AfterFunc(SpillDelay, func() { s.releaseMemory(true) })
	return s
}

func (s *Spool) releaseMemory(mayRetry bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.memory.GetSize() == 0 {
		return
	}
	err := s.spillChunks()
	if err != nil && mayRetry {
		s.timer = time.AfterFunc(RetryDelay, func() { s.releaseMemory(false) })
		return
	}
	s.err = err
	s.recycleChunks()
}

// spillChunks reserves the space for the whole body, so that an upload that has a file can finish.
func (s *Spool) spillChunks() (err error) {
	var ok bool
	if s.disk, ok = s.directory.space.TryAcquire(s.tenantID, int64(s.maxSize)); !ok {
		return errNoSpace
	}
	s.file, err = createUnlinkedFile(s.directory.path)
	for index := 0; index < len(s.chunks) && err == nil; index++ {
		err = s.writeChunk(s.chunks[index])
	}
	if err != nil {
		s.closeFile()
	}
	return err
}

func (s *Spool) writeChunk(chunk []byte) error {
	s.fileChunks = append(s.fileChunks, fileChunk{len(chunk), crc32.ChecksumIEEE(chunk)})
	_, err := s.file.Write(chunk)
	return err
}

// AddChunk takes over a slice from buffer.Get. It may wait for the disk.
func (s *Spool) AddChunk(chunk []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.memory.GetSize() > 0 {
		s.chunks = append(s.chunks, chunk)
		return nil
	}
	defer buffer.Put(chunk)
	if s.err == nil {
		s.err = s.writeChunk(chunk)
	}
	return s.err
}

// TakeChunks returns the chunks and their memory, or nil if the caller must use ReadChunks.
func (s *Spool) TakeChunks() (chunks [][]byte, memory fairshare.Lease) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	chunks, s.chunks = s.chunks, nil
	return chunks, s.memory.Split(s.memory.GetSize())
}

// ReadChunks passes each chunk of the file to visit, in a slice from buffer.Get, once its checksum has matched.
func (s *Spool) ReadChunks(visit func(chunk []byte) error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.timer.Stop(); s.err != nil {
		return s.err
	}
	var offset int64
	for _, expected := range s.fileChunks {
		chunk := buffer.Get(expected.size)
		if _, err := s.file.ReadAt(chunk, offset); err != nil {
			return err
		} else if crc32.ChecksumIEEE(chunk) != expected.checksum {
			return fmt.Errorf("the chunk at offset %d of a temporary file does not match its checksum", offset)
		}
		offset += int64(expected.size)
		if err := visit(chunk); err != nil {
			return err
		}
	}
	return nil
}

// Close releases whatever the spool still holds.
func (s *Spool) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.timer.Stop()
	s.recycleChunks()
	s.closeFile()
}

func (s *Spool) recycleChunks() {
	buffer.PutAll(s.chunks)
	s.chunks = nil
	s.memory.Release()
}

func (s *Spool) closeFile() {
	_ = s.file.Close() // It fails for a nil file, and nothing reads the file afterwards.
	s.file, s.fileChunks = nil, nil
	s.disk.Release()
}
