package history

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"
)

// fileHeader is the first line of a history file. Each later line is an Operation.
type fileHeader struct {
	Events       []Event
	LoadDuration time.Duration
	Feeds        []*Feed
}

// Save writes the history to path as gzip-compressed JSON lines.
func (h *History) Save(path string) (err error) {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	compressor, _ := gzip.NewWriterLevel(file, gzip.BestSpeed) // Fails only for an invalid level.
	defer func() { err = errors.Join(err, compressor.Close(), file.Close()) }()
	encoder := json.NewEncoder(compressor)
	if err := encoder.Encode(fileHeader{h.Events, h.LoadDuration, h.Feeds}); err != nil {
		return err
	}
	for _, operation := range h.Operations {
		if err := encoder.Encode(operation); err != nil {
			return err
		}
	}
	return nil
}

// Load reads a history that Save wrote.
func Load(path string) (_ *History, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	decompressor, err := gzip.NewReader(file)
	if err != nil {
		return nil, fmt.Errorf("read history %s: %w", path, err)
	}
	decoder := json.NewDecoder(decompressor)
	var header fileHeader
	if err := decoder.Decode(&header); err != nil {
		return nil, fmt.Errorf("read header of history %s: %w", path, err)
	}
	history := &History{Events: header.Events, LoadDuration: header.LoadDuration, Feeds: header.Feeds}
	entries := entryTable{}
	for decoder.More() {
		operation := new(Operation)
		if err := decoder.Decode(operation); err != nil {
			return nil, fmt.Errorf("read operation %d of history %s: %w", len(history.Operations), path, err)
		}
		entries.internEntries(operation)
		history.Operations = append(history.Operations, operation)
	}
	return history, nil
}
