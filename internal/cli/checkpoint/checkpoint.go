// Package checkpoint records the puts of a bulk transfer, so that a continued run repeats none that may have taken effect.
package checkpoint

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/corvane/certkv/internal/cluster/wire"
)

const (
	saveInterval = time.Second
	// minReservedCount is the least number of further records that one save permits.
	minReservedCount = 1024
)

// Attempt is the state of an unfinished record. The zero value means that no put of it has taken effect.
type Attempt struct {
	MayHaveApplied bool `json:"may_have_applied,omitzero"`
	// RetryToken is empty if the token of the last put is unknown.
	RetryToken string `json:"retry_token,omitzero"`
	IsByHash   bool   `json:"by_hash,omitzero"`
}

// Progress is the state of all records. A record below StartedCount is finished unless it is in Pending.
type Progress struct {
	StartedCount int64             `json:"finished_count"`
	Pending      map[int64]Attempt `json:"pending,omitempty"`
	// LastKey and LastVersion are those of the finished put with the highest index in the last run.
	LastKey     string `json:"last_key"`
	LastVersion uint64 `json:"last_version,string"`
	// MayHaveLostPuts means that a restore or a loss of entries since the first put cannot be ruled out.
	MayHaveLostPuts bool `json:"may_have_lost_puts"`

	lastIndex int64
}

// IsFinished reports whether the record's put was acknowledged, or it needs none.
func (p *Progress) IsFinished(index int64) bool {
	_, isPending := p.Pending[index]
	return index < p.StartedCount && !isPending
}

// CountFinished returns the number of finished records.
func (p *Progress) CountFinished() int64 { return p.StartedCount - int64(len(p.Pending)) }

func (p *Progress) startRecords(count int64) {
	for ; p.StartedCount < count; p.StartedCount++ {
		p.Pending[p.StartedCount] = Attempt{}
	}
}

// change is one step of one record.
type change struct {
	Index int64 `json:"index"`
	// Attempt is nil if the record is finished. Version is then 0 unless it was put.
	Attempt *Attempt `json:"attempt,omitzero"`
	Key     string   `json:"key,omitzero"`
	Version uint64   `json:"version,string,omitzero"`
	// SkippedEnd, unless 0, finishes the records from Index up to it.
	SkippedEnd int64 `json:"skipped_end,omitzero"`
}

func (p *Progress) applyChange(next change) {
	p.startRecords(next.Index + 1)
	if next.Attempt != nil {
		p.Pending[next.Index] = *next.Attempt
		return
	}
	for index := next.Index; index < min(max(next.Index+1, next.SkippedEnd), p.StartedCount); index++ {
		delete(p.Pending, index)
	}
	p.StartedCount = max(p.StartedCount, next.SkippedEnd)
	if next.Version == 0 {
		return
	}
	if p.LastVersion != 0 && p.LastVersion>>wire.RecoveryGenerationNumberShift != next.Version>>wire.RecoveryGenerationNumberShift {
		p.MayHaveLostPuts = true
	}
	if next.Index >= p.lastIndex {
		p.lastIndex, p.LastKey, p.LastVersion = next.Index, next.Key, next.Version
	}
}

// Options locate a checkpoint.
type Options struct {
	// Directory replaces the user's cache directory.
	Directory string
	// Name must identify the tenant and the records, in their order.
	Name string
	// IsRestart discards the progress of earlier runs.
	IsRestart bool
	Messages  io.Writer
}

// Checkpoint is a write-ahead log of puts. It is safe for concurrent use.
//
// No put is sent until a synced snapshot has reserved its record and its attempt has been appended. Appends are not
// synced. They survive the end of the process, which leaves only the puts in flight in doubt, each with its retry token.
// If they may be lost, as after a power loss, every unfinished record within the reservation is in doubt.
type Checkpoint struct {
	// Earlier is the progress of earlier runs. It does not change.
	Earlier Progress

	messages io.Writer
	mutex    sync.Mutex
	file     logFile
	current  Progress
	// reservedCount is the index of the first record that needs another save.
	reservedCount int64
	savedAt       time.Time
	// recentCount is the number of records that have started since savedAt.
	recentCount int64
	// isDisabled means that no file could be created, so the next run is a new one.
	isDisabled bool
}

// Open reads a checkpoint, and excludes other processes from it until Close or Remove.
func Open(options Options) (*Checkpoint, error) {
	if options.Directory == "" {
		cacheDirectory, _ := os.UserCacheDir() // It is empty without a home directory.
		options.Directory = filepath.Join(cmp.Or(cacheDirectory, os.TempDir()), "certkv")
	}
	c := &Checkpoint{messages: options.Messages, file: logFile{path: filepath.Join(options.Directory, options.Name+".json")}}
	if err := c.file.acquireLock(); err != nil {
		return nil, err
	}
	c.Earlier.Pending = map[int64]Attempt{}
	if !options.IsRestart {
		if err := c.file.readProgress(&c.Earlier); err != nil {
			c.file.releaseLock()
			return nil, fmt.Errorf("read the checkpoint %s: %w; --restart puts every record again, also over later writes", c.file.path, err)
		}
	}
	c.current = c.Earlier
	c.current.Pending, c.current.lastIndex = maps.Clone(c.Earlier.Pending), 0
	return c, nil
}

// StartRecord must precede the other calls for index. The indexes of one run must ascend; omitted ones keep their state.
func (c *Checkpoint) StartRecord(index int64) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.current.startRecords(index + 1)
	c.recentCount++
	if c.isDisabled || index < c.reservedCount && time.Since(c.savedAt) < saveInterval {
		return nil
	}
	// Twice the last interval's records make the reservation outlast the next interval.
	reservedCount := c.current.StartedCount + max(minReservedCount, 2*c.recentCount)
	err := c.file.writeSnapshot(&c.current, reservedCount)
	if err != nil && c.file.isAbsent() {
		fmt.Fprintf(c.messages, "after an interruption, this command will start from the beginning: %v\n", err)
		c.isDisabled, err = true, nil
	}
	c.reservedCount, c.savedAt, c.recentCount = reservedCount, time.Now(), 0
	return err
}

// SkipRecords takes the place of StartRecord and FinishRecord for the indexes from start up to end, which need no put.
func (c *Checkpoint) SkipRecords(start, end int64) error {
	err := c.StartRecord(start)
	if err == nil {
		err = c.recordChange(change{Index: start, SkippedEnd: end})
	}
	return err
}

// RecordAttempt must succeed before a put with the given token is sent.
func (c *Checkpoint) RecordAttempt(index int64, retryToken string, isByHash bool) error {
	return c.recordChange(change{Index: index, Attempt: &Attempt{true, retryToken, isByHash}})
}

// RecordRefusal records that this run's puts of a record took no effect, which says nothing about an earlier run's.
func (c *Checkpoint) RecordRefusal(index int64) error {
	if c.Earlier.Pending[index].MayHaveApplied {
		return nil
	}
	return c.recordChange(change{Index: index, Attempt: &Attempt{}})
}

// FinishRecord records an acknowledged put or, with version 0, a record that needs none.
func (c *Checkpoint) FinishRecord(index int64, key string, version uint64) {
	// If the append fails, the record is in doubt until Close, and the next attempt reports the failure.
	_ = c.recordChange(change{Index: index, Key: key, Version: version})
}

func (c *Checkpoint) recordChange(next change) error {
	encoded := encodeLine(next)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.current.applyChange(next)
	if c.isDisabled {
		return nil
	}
	return c.file.appendLine(encoded)
}

// MarkPossibleLoss sets MayHaveLostPuts.
func (c *Checkpoint) MarkPossibleLoss() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.current.MayHaveLostPuts = true
}

// GetProgress returns the current progress. No other call may be in progress while the caller uses it.
func (c *Checkpoint) GetProgress() *Progress { return &c.current }

// Close keeps the checkpoint for the next run, unless no put may have taken effect. No put may be in flight.
func (c *Checkpoint) Close() error {
	hasEffect := c.current.CountFinished() > 0
	for _, attempt := range c.current.Pending {
		hasEffect = hasEffect || attempt.MayHaveApplied
	}
	if !hasEffect {
		return c.Remove()
	}
	defer c.file.releaseLock()
	if c.isDisabled {
		return nil
	}
	return c.file.writeSnapshot(&c.current, 0)
}

// Remove ends a complete run.
func (c *Checkpoint) Remove() error {
	defer c.file.releaseLock()
	if c.file.isAbsent() {
		return nil
	}
	return os.Remove(c.file.path)
}
