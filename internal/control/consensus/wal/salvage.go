package wal

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const pageBytes = 4096

// ReadDamagedFile returns the content of a file, with zeros for the pages that cannot be read.
func ReadDamagedFile(fs vfs.FS, path string) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data := make([]byte, info.Size())
	for offset := 0; offset < len(data); offset += pageBytes {
		_, _ = file.ReadAt(data[offset:min(offset+pageBytes, len(data))], int64(offset)) // The caller verifies checksums.
	}
	return data, nil
}

// ReadIntactFrames passes every intact frame in directory to visit, in order, and calls onGap wherever frames
// are missing. It changes no file.
func ReadIntactFrames(fs vfs.FS, directory string, visit func(payload []byte) error, onGap func()) error {
	names, err := fs.List(directory)
	if err != nil {
		return err
	}
	sequences, end := parseNames(names, logNameFormat), 0
	for index, sequence := range sequences {
		data, err := ReadDamagedFile(fs, fs.PathJoin(directory, fmt.Sprintf(logNameFormat, sequence)))
		if err != nil {
			return err
		}
		header, err := decodeFileHeader(data)
		if errors.Is(err, ErrDamaged) {
			onGap()
			continue
		} else if err != nil {
			return err
		}
		if index > 0 && (sequences[index-1] != sequence-1 || header.previousEnd != uint64(end)) {
			onGap()
		}
		end = fileHeaderBytes
		for offset := end; offset < len(data); offset = max(end, offset+frameAlignment) {
			payload, isIntact := decodeFrame(data, header.salt, offset)
			if !isIntact {
				continue
			}
			if offset != end {
				onGap()
			}
			if err := visit(payload); err != nil {
				return err
			}
			end = offset + getFrameSize(len(payload))
		}
	}
	return nil
}
