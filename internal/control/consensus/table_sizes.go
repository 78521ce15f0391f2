package consensus

import (
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// tableSizes has the size that the MANIFEST records for each table. Pebble compares them only at a start, and another
// table under the name of one would pass every checksum.
type tableSizes struct {
	byFileName sync.Map
}

func (s *tableSizes) addTables(tables ...pebble.TableInfo) {
	for _, table := range tables {
		s.byFileName.Store(table.FileNum.String()+tableSuffix, int64(table.Size))
	}
}

func (s *tableSizes) addExistingTables(db *pebble.DB) {
	levels, _ := db.SSTables() // It fails only with options.
	for _, table := range slices.Concat(levels...) {
		s.addTables(table.TableInfo)
	}
}

// install requires options with defaults. pebble.TeeEventListener would add a handler that exits on corruption.
func (s *tableSizes) install(options *pebble.Options) {
	listener, previous := options.EventListener, *options.EventListener
	listener.FlushEnd = func(info pebble.FlushInfo) {
		s.addTables(info.Output...)
		previous.FlushEnd(info)
	}
	listener.CompactionEnd = func(info pebble.CompactionInfo) {
		s.addTables(info.Output.Tables...)
		previous.CompactionEnd(info)
	}
	listener.TableIngested = func(info pebble.TableIngestInfo) {
		for _, table := range info.Tables {
			s.addTables(table.TableInfo)
		}
	}
	listener.TableDeleted = func(info pebble.TableDeleteInfo) { s.byFileName.Delete(info.FileNum.String() + tableSuffix) }
}

func (s *tableSizes) checkFile(name string, file vfs.File) error {
	expectedBytes, isKnown := s.byFileName.Load(name)
	info, err := file.Stat()
	if err == nil && isKnown && info.Size() != expectedBytes {
		return fmt.Errorf("table=%s has %d bytes, expected %d: %w", name, info.Size(), expectedBytes, errStoreDamaged)
	}
	return err
}
