package spool

import (
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/body"
	"github.com/corvane/certkv/internal/buffer"
	"github.com/corvane/certkv/internal/fairshare"
)

const (
	// A body that is incomplete after spillDelay moves to a file. If that fails, it gets retryDelay more to finish.
	spillDelay = 500 * time.Millisecond
	retryDelay = 10 * time.Second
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
	fileSize     int
	checksum     uint32 // of the file
	err          error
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
	s.timer = time.AfterFunc(spillDelay, func() { s.releaseMemory(true) })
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
		s.timer = time.AfterFunc(retryDelay, func() { s.releaseMemory(false) })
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
	s.fileSize, s.checksum = s.fileSize+len(chunk), crc32.Update(s.checksum, crc32.IEEETable, chunk)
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

// ReadChunks returns the content of the file in slices from buffer.Get.
func (s *Spool) ReadChunks() (chunks [][]byte, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.err != nil {
		return nil, s.err
	}
	var checksum uint32
	for offset := 0; offset < s.fileSize; offset += body.ChunkSize {
		chunk := buffer.Get(min(body.ChunkSize, s.fileSize-offset))
		if _, err := s.file.ReadAt(chunk, int64(offset)); err != nil {
			return nil, err
		}
		chunks, checksum = append(chunks, chunk), crc32.Update(checksum, crc32.IEEETable, chunk)
	}
	if checksum != s.checksum {
		return nil, fmt.Errorf("a temporary file of %d bytes has checksum %#x, expected %#x", s.fileSize, checksum, s.checksum)
	}
	return chunks, nil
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
	s.file, s.fileSize, s.checksum = nil, 0, 0
	s.disk.Release()
}
