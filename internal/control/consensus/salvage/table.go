package salvage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/block/blockkind"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
)

// table is one file of a Pebble store.
type table struct {
	path                     string
	bounds                   *wire.Span
	minSequence, maxSequence pebble.SeqNum
}

func getSuccessor(key []byte) []byte { return append(bytes.Clone(key), 0) }

// missingTablesFS also lists files that do not exist.
type missingTablesFS struct {
	vfs.FS
	names []string
}

func (f missingTablesFS) List(directory string) ([]string, error) {
	names, err := f.FS.List(directory)
	return append(names, f.names...), err
}

// readManifest repeats the read for each missing table, because Pebble describes no table while one is missing.
func readManifest(filesystem missingTablesFS, storePath string) ([][]pebble.SSTableInfo, error) {
	database, err := consensus.OpenOfflineDatabase(filesystem, storePath, false)
	if err != nil {
		return nil, err
	}
	levels, err := database.SSTables()
	if err = errors.Join(err, database.Close()); errors.Is(err, fs.ErrNotExist) {
		var number string
		if _, scanErr := fmt.Sscanf(err.Error(), "file %s", &number); scanErr == nil && !slices.Contains(filesystem.names, number+".sst") {
			filesystem.names = append(filesystem.names, number+".sst")
			return readManifest(filesystem, storePath)
		}
	}
	return levels, err
}

// listTables returns the tables that the MANIFEST of a store names.
func listTables(storePath string) (tables []table, err error) {
	levels, err := readManifest(missingTablesFS{FS: vfs.Default}, storePath)
	for _, info := range slices.Concat(levels...) {
		bounds := &wire.Span{Start: info.Smallest.UserKey, End: info.Largest.UserKey}
		if !info.Largest.IsExclusiveSentinel() {
			bounds.End = getSuccessor(bounds.End)
		}
		path := filepath.Join(storePath, info.BackingSSTNum.String()+".sst")
		tables = append(tables, table{path, bounds, info.SmallestSeqNum, info.LargestSeqNum})
	}
	return tables, err
}

// listTableFiles returns every table in the directory of a store. Some may be obsolete, and others missing.
func listTableFiles(storePath string) (tables []table, err error) {
	entries, err := os.ReadDir(storePath)
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) == ".sst" {
			tables = append(tables, table{filepath.Join(storePath, entry.Name()), &wire.Span{}, 0, math.MaxUint64})
		}
	}
	return tables, err
}

// isEnvironmentError reports errors that say nothing about a file's content, and so must not count as a loss.
func isEnvironmentError(err error) bool {
	_, isSystemError := errors.AsType[syscall.Errno](err)
	return isSystemError && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.EIO)
}

// tableCursor reads the records of a table in key order, and continues after damage.
type tableCursor struct {
	table
	// addSpan receives each gap and range deletion before the cursor returns a record at or after its start.
	addSpan    func(*record)
	reader     *sstable.Reader
	iterator   sstable.Iterator
	position   []byte // all earlier keys were returned, or are in a gap
	needsSeek  bool
	separators [][]byte // read after the first damage
}

// readNext returns nil after the last record.
func (c *tableCursor) readNext() (*record, error) {
	for {
		next, err := c.readIntact()
		if err == nil || isEnvironmentError(err) {
			return next, err
		}
		end := keyspan.MinEnd(c.findNextBlock(), c.bounds.End)
		c.addClippedSpan(kindGap, &wire.Span{Start: c.position, End: end}, c.maxSequence)
		if bytes.Equal(end, c.bounds.End) {
			return nil, nil
		}
		c.position, c.needsSeek = end, true
	}
}

func (c *tableCursor) addClippedSpan(kind recordKind, span *wire.Span, sequence pebble.SeqNum) {
	if keyspan.Overlaps(span, c.bounds) {
		span = keyspan.Intersect(span, c.bounds).CloneVT()
		c.addSpan(&record{kind: kind, key: span.Start, end: span.End, sequence: sequence})
	}
}

func (c *tableCursor) readIntact() (*record, error) {
	if c.reader == nil {
		if err := c.openTable(); err != nil {
			return nil, err
		}
	}
	// The iterator's type of a pair is internal to Pebble, so only inference can name it.
	pair := seekOrStep(c, c.iterator.SeekGE, c.iterator.Next)
	if pair == nil || !keyspan.IsBeforeEnd(pair.K.UserKey, c.bounds.End) {
		return nil, c.iterator.Error()
	}
	value, _, err := pair.Value(nil)
	if err != nil {
		return nil, err
	}
	// An ingested table has its sequence number only in the MANIFEST.
	next := &record{key: bytes.Clone(pair.K.UserKey), sequence: max(pair.SeqNum(), c.minSequence), cursor: c}
	switch pair.Kind() {
	case pebble.InternalKeyKindSet, pebble.InternalKeyKindSetWithDelete:
		next.kind, next.value = kindValue, bytes.Clone(value)
	case pebble.InternalKeyKindDelete, pebble.InternalKeyKindSingleDelete, pebble.InternalKeyKindDeleteSized:
		next.kind = kindDeletion
	default:
		return nil, fmt.Errorf("key %x has kind %s", next.key, pair.Kind())
	}
	c.position = append(append(c.position[:0:0], next.key...), 0)
	return next, nil
}

func seekOrStep[Pair any, Flags ~uint8](c *tableCursor, seek func([]byte, Flags) Pair, step func() Pair) Pair {
	if c.needsSeek {
		c.needsSeek = false
		return seek(c.position, 0)
	}
	return step()
}

func (c *tableCursor) openTable() error {
	c.position, c.needsSeek = c.bounds.Start, true
	file, err := consensus.OpenDamagedTable(vfs.Default, c.path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err == nil {
		options := &pebble.Options{}
		options.EnsureDefaults()
		c.reader, err = sstable.NewReader(context.Background(), readable, options.MakeReaderOptions())
	}
	if err != nil {
		_ = file.Close()
		return err
	}
	if err := c.readRangeDeletions(); err != nil {
		return err
	}
	c.iterator, err = c.reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	return err
}

func (c *tableCursor) readRangeDeletions() error {
	iterator, err := c.reader.NewRawRangeDelIter(context.Background(), sstable.NoFragmentTransforms, sstable.NoReadEnv)
	if err != nil || iterator == nil {
		return err
	}
	defer iterator.Close()
	span, err := iterator.First()
	for ; span != nil; span, err = iterator.Next() {
		c.addClippedSpan(kindRangeDeletion, &wire.Span{Start: span.Start, End: span.End}, span.LargestSeqNum())
	}
	return err
}

// findNextBlock returns the first key after the block that holds c.position, or nil if there is none or the index is damaged.
func (c *tableCursor) findNextBlock() []byte {
	if c.separators == nil && c.iterator != nil {
		c.separators = readSeparators(c.reader)
	}
	if index, _ := slices.BinarySearchFunc(c.separators, c.position, bytes.Compare); index < len(c.separators) {
		return getSuccessor(c.separators[index])
	}
	return nil
}

// readSeparators returns an inclusive upper bound for the keys of each block, up to the first damage of the index.
func readSeparators(reader *sstable.Reader) (separators [][]byte) {
	layout, err := reader.Layout()
	if err != nil {
		return nil
	}
	skipMetadata := func(*block.Metadata, []byte) error { return nil }
	for _, handle := range layout.Index {
		buffer, err := reader.BlockReader().Read(context.Background(), block.NoReadEnv, nil, handle, blockkind.Index, skipMetadata)
		if err != nil {
			break
		}
		var index colblk.IndexIter
		err = index.Init(pebble.DefaultComparer, buffer.BlockData(), sstable.NoTransforms)
		for isValid := err == nil && index.First(); isValid; isValid = index.Next() {
			separators = append(separators, bytes.Clone(index.Separator()))
		}
		buffer.Release()
	}
	return separators
}

// closeTable ignores errors, which repeat those of reads.
func (c *tableCursor) closeTable() {
	if c.iterator != nil {
		_ = c.iterator.Close()
	}
	if c.reader != nil {
		_ = c.reader.Close()
	}
	c.iterator, c.reader = nil, nil
}
