package objectstore

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"sync"

	"filippo.io/age"
)

const (
	// An encrypted object is a series of age files with segmentBytes each, of which the last may have fewer.
	// So a range takes one request, and damage or a truncation leaves the other segments readable.
	segmentBytes = 256 << 10
	// An age file has a tag for each chunk.
	ageChunkBytes, ageTagBytes = 64 << 10, 16
)

// encryptedStore presents the plaintext, and its sizes. Names stay visible.
type encryptedStore struct {
	Store
	key       *age.X25519Identity
	plainName string
	// headerBytes precede the first chunk of each segment.
	headerBytes, storedSegmentBytes int64
	// storedSizes has an int64 by name, which says where an object's last segment ends.
	storedSizes sync.Map
}

// Encrypt returns a view of store in which every object is encrypted with key, except the existing plainName.
func Encrypt(store Store, key *age.X25519Identity, plainName string) (Store, error) {
	var empty bytes.Buffer
	err := WriteEncrypted(&empty, bytes.NewReader(nil), key.Recipient())
	headerBytes := int64(empty.Len()) - ageTagBytes
	return &encryptedStore{
		Store: store, key: key, plainName: plainName, headerBytes: headerBytes, storedSegmentBytes: headerBytes + segmentBytes + segmentBytes/ageChunkBytes*ageTagBytes,
	}, err
}

// WriteEncrypted writes plaintext to output as one age file.
func WriteEncrypted(output io.Writer, plaintext io.Reader, recipients ...age.Recipient) error {
	writer, err := age.Encrypt(output, recipients...)
	if err != nil {
		return err
	}
	if _, err := io.Copy(writer, plaintext); err != nil {
		return err
	}
	return writer.Close()
}

func (s *encryptedStore) Create(ctx context.Context, name string, pieces ...[]byte) error {
	plaintext := slices.Concat(pieces...)
	stored := bytes.NewBuffer(make([]byte, 0, int64(len(plaintext)/segmentBytes+1)*s.storedSegmentBytes))
	for segment := range slices.Chunk(plaintext, segmentBytes) {
		if err := WriteEncrypted(stored, bytes.NewReader(segment), s.key.Recipient()); err != nil {
			return err
		}
	}
	return s.Store.Create(ctx, name, stored.Bytes())
}

func (s *encryptedStore) Read(ctx context.Context, name string) ([]byte, error) {
	stored, err := s.Store.Read(ctx, name)
	if err != nil || name == s.plainName {
		return stored, err
	}
	return s.decryptSegments(name, stored)
}

func (s *encryptedStore) ReadRange(ctx context.Context, name string, offset int64, destination []byte) error {
	storedSize, err := s.findStoredSize(ctx, name)
	if err != nil {
		return err
	}
	end := offset + int64(len(destination))
	if end > s.getPlaintextSize(storedSize) {
		return io.ErrUnexpectedEOF
	}
	storedStart := offset / segmentBytes * s.storedSegmentBytes
	stored := make([]byte, min((end+segmentBytes-1)/segmentBytes*s.storedSegmentBytes, storedSize)-storedStart)
	if err := s.Store.ReadRange(ctx, name, storedStart, stored); err != nil {
		return err
	}
	plaintext, err := s.decryptSegments(name, stored)
	if err == nil {
		copy(destination, plaintext[offset%segmentBytes:])
	}
	return err
}

func (s *encryptedStore) findStoredSize(ctx context.Context, name string) (int64, error) {
	size, isKnown := s.storedSizes.Load(name)
	if !isKnown {
		if _, err := s.List(ctx, path.Dir(name)); err != nil {
			return 0, err
		}
		if size, isKnown = s.storedSizes.Load(name); !isKnown {
			return 0, fmt.Errorf("object %s: %w", name, fs.ErrNotExist)
		}
	}
	return size.(int64), nil
}

func (s *encryptedStore) decryptSegments(name string, stored []byte) ([]byte, error) {
	plaintext := make([]byte, 0, len(stored))
	for segment := range slices.Chunk(stored, int(s.storedSegmentBytes)) {
		start := len(plaintext)
		plaintext = plaintext[:start+int(s.getPlaintextSize(int64(len(segment))))]
		reader, err := age.Decrypt(bytes.NewReader(segment), s.key)
		if err == nil {
			_, err = io.ReadFull(reader, plaintext[start:])
		}
		if err != nil {
			return nil, fmt.Errorf("decrypt object %s: %w", name, err)
		}
	}
	return plaintext, nil
}

func (s *encryptedStore) getPlaintextSize(storedSize int64) int64 {
	const storedChunkBytes = ageChunkBytes + ageTagBytes
	lastBytes := storedSize%s.storedSegmentBytes - s.headerBytes
	return storedSize/s.storedSegmentBytes*segmentBytes + max(lastBytes-(lastBytes+storedChunkBytes-1)/storedChunkBytes*ageTagBytes, 0)
}

func (s *encryptedStore) List(ctx context.Context, directory string) ([]Object, error) {
	objects, err := s.Store.List(ctx, directory)
	for index, object := range objects {
		s.storedSizes.Store(object.Name, object.Size)
		objects[index].Size = s.getPlaintextSize(object.Size)
	}
	return objects, err
}
