package main

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
)

const bucketPrefixSize = 2

// recordBatch has encoded records by bucket, which is the first bytes of their keys: the kind and one uniform byte.
type recordBatch map[uint16][]byte

func (b recordBatch) addRecord(key, value []byte) {
	bucket := binary.BigEndian.Uint16(key)
	b[bucket] = protowire.AppendBytes(protowire.AppendBytes(b[bucket], key), value)
}

// recordSorter sorts records through one file per bucket, so a core needs memory for 1/256 of one kind of record.
type recordSorter struct {
	directory string

	mutex   sync.Mutex
	buckets []uint16
}

func (s *recordSorter) getPath(bucket uint16) string {
	return filepath.Join(s.directory, fmt.Sprintf("%04x.bucket", bucket))
}

func (s *recordSorter) addBatch(batch recordBatch) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for bucket, records := range batch {
		file, err := os.OpenFile(s.getPath(bucket), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
		if err != nil {
			return err
		}
		_, err = file.Write(records)
		if err = errors.Join(err, file.Close()); err != nil {
			return err
		}
		if index, isListed := slices.BinarySearch(s.buckets, bucket); !isListed {
			s.buckets = slices.Insert(s.buckets, index, bucket)
		}
	}
	return nil
}

// listBuckets follows the last addBatch.
func (s *recordSorter) listBuckets() []uint16 { return s.buckets }

// drainBucket passes the bucket's records to set in key order, and removes its file.
func (s *recordSorter) drainBucket(bucket uint16, set setFunc) error {
	content, err := os.ReadFile(s.getPath(bucket))
	if err != nil {
		return err
	}
	parseRecord := func(offset int) (key, value []byte, end int) {
		key, keyLength := protowire.ConsumeBytes(content[offset:])
		value, valueLength := protowire.ConsumeBytes(content[offset+keyLength:])
		return key, value, offset + keyLength + valueLength
	}
	// keyStart decides almost every comparison without a cache miss.
	type entry struct {
		keyStart uint64
		offset   int
	}
	var entries []entry
	for offset := 0; offset < len(content); {
		var keyStart [8]byte
		key, _, end := parseRecord(offset)
		copy(keyStart[:], key[bucketPrefixSize:])
		entries, offset = append(entries, entry{binary.BigEndian.Uint64(keyStart[:]), offset}), end
	}
	slices.SortFunc(entries, func(a, b entry) int {
		if a.keyStart != b.keyStart {
			return cmp.Compare(a.keyStart, b.keyStart)
		}
		first, _, _ := parseRecord(a.offset)
		second, _, _ := parseRecord(b.offset)
		return bytes.Compare(first, second)
	})
	for _, next := range entries {
		key, value, _ := parseRecord(next.offset)
		if err := set(key, value); err != nil {
			return err
		}
	}
	return os.Remove(s.getPath(bucket))
}
