package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/index/state"
	"github.com/corvane/certkv/internal/control/index/store"
)

const (
	headsPerTable  = 1 << 18
	headCacheBytes = 1 << 20
)

// headTable is an interval of key numbers, whose versions count up from firstVersion.
type headTable struct {
	start, end   int
	firstVersion uint64
}

// replicaFill writes the tables of one replica. Heads are generated in order, and the other records go through sorter.
type replicaFill struct {
	*plan
	database           consensus.OfflineStore
	secret             body.FingerprintKey
	temporaryDirectory string
	sorter             *recordSorter

	mutex      sync.Mutex
	tablePaths []string
	usages     map[uint64]state.Usage
}

func (p *plan) listHeadTables(spans keyspan.Set) (tables []headTable, keyCount uint64) {
	for _, span := range spans {
		for start, end := p.findKeyNumbers(span); start < end; start += headsPerTable {
			table := headTable{start, min(start+headsPerTable, end), keyCount + 1}
			tables, keyCount = append(tables, table), keyCount+uint64(table.end-table.start)
		}
	}
	return tables, keyCount
}

// fillReplica writes the usage last, so a replica that has it is complete.
func (p *plan) fillReplica(path string, groupID uint32) (err error) {
	database, err := consensus.OpenOfflineStore(path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, database.DB.Close()) }()
	machine := state.NewMachine(headCacheBytes, prometheus.NewCounter(prometheus.CounterOpts{}))
	if err := machine.Restore(database.Store); err != nil {
		return err
	}
	summary, spans, startedAt := machine.GetSummary(), keyspan.SelectRouted(p.clusterMap.Routes, groupID), time.Now()
	tables, keyCount := p.listHeadTables(spans)
	switch owned := summary.GetOwnedSpans(); {
	case !summary.HasFeatureLevel(release.FeatureLevel3) || summary.Ownership.Migration != nil:
		return fmt.Errorf("feature_level is %d, expected %d without a migration", summary.Ownership.FeatureLevel, release.FeatureLevel3)
	case len(owned.Subtract(spans))+len(spans.Subtract(owned)) > 0 || !state.IsSettled(summary.Ownership.Move):
		return fmt.Errorf("the replica has spans=%v and move=%v, expected the map's spans=%v and no move in progress", owned, summary.Ownership.Move, spans)
	case keyCount == 0 || machine.Tenants.GetUsage(p.findTenant(tables[0].start).id).KeyCount > 0:
		log.Printf("store=%s is already filled", path)
		return nil
	}
	// The directory is on the store's file system, because ingestion links the tables.
	f := &replicaFill{
		plan: p, database: database, secret: summary.GetFingerprintKey(), usages: map[uint64]state.Usage{},
		temporaryDirectory: filepath.Join(filepath.Dir(path), "..", "..", "fill"),
	}
	if err := errors.Join(f.ingestTables(tables), os.RemoveAll(f.temporaryDirectory)); err != nil {
		return err
	}
	batch := database.DB.NewBatch()
	if err := machine.RecordOfflineHeads(batch, f.usages, keyCount); err != nil {
		return err
	}
	if err := database.CommitBatch(batch, machine.ListCheckedKinds()); err != nil {
		return err
	}
	log.Printf("store=%s key_count=%d table_count=%d seconds=%.1f", path, keyCount, len(f.tablePaths), time.Since(startedAt).Seconds())
	return nil
}

func (f *replicaFill) ingestTables(tables []headTable) error {
	if err := errors.Join(os.RemoveAll(f.temporaryDirectory), os.Mkdir(f.temporaryDirectory, 0o700)); err != nil {
		return err
	}
	f.sorter = &recordSorter{directory: f.temporaryDirectory}
	coreCount := runtime.GOMAXPROCS(0)
	if err := runParallel(len(tables), coreCount, func(index int) error { return f.writeHeads(tables[index]) }); err != nil {
		return err
	}
	buckets := f.sorter.listBuckets()
	err := runParallel(len(buckets), coreCount, func(index int) error {
		return f.writeTable(fmt.Sprint("secondary-", index), func(set setFunc) error { return f.sorter.drainBucket(buckets[index], set) })
	})
	if err != nil {
		return err
	}
	return f.database.DB.Ingest(context.Background(), f.tablePaths)
}

type setFunc = func(key, value []byte) error

func (f *replicaFill) writeTable(name string, writeRecords func(setFunc) error) error {
	path := filepath.Join(f.temporaryDirectory, name+".sst")
	writer, err := f.database.CreateTable(path)
	if err != nil {
		return err
	}
	f.mutex.Lock()
	f.tablePaths = append(f.tablePaths, path)
	f.mutex.Unlock()
	return errors.Join(writeRecords(writer.Set), writer.Close())
}

func (f *replicaFill) writeHeads(table headTable) error {
	var codec store.HeadCodec
	var key, databaseKey, value, head []byte
	var hash body.Hash
	encoder, put := store.SecondaryEncoder{Secret: f.secret}, &wire.Put{Body: &wire.BodyRef{Hash: hash[:]}}
	secondaries := recordBatch{}
	err := f.writeTable(fmt.Sprint("heads-", table.start), func(set setFunc) error {
		var usage state.Usage
		for keyNumber := table.start; keyNumber < table.end; keyNumber++ {
			key, value = f.appendIndexKey(key[:0], keyNumber), f.appendValue(value[:0], keyNumber)
			hash = body.Sum(value)
			ref := body.NewRef(hash, uint32(len(value)), choosePlacement(keyNumber))
			put.Body.Size, put.Body.Placement = ref.Size, uint32(ref.GetPlacement())
			head = store.AppendHead(head[:0], table.firstVersion+uint64(keyNumber-table.start), store.Expiry{}, nil)
			head = store.AppendHeadContent(head, key, put, f.listMembers(keyNumber)[:ref.GetRedundancy().DurableCount])
			record, summary := codec.Encode(key, head), store.ParseHeadSummary(head)
			databaseKey = store.AppendHeadKey(databaseKey[:0], key)
			if err := set(databaseKey, record); err != nil {
				return err
			}
			for secondaryKey, secondaryValue := range encoder.ListRecords(key, summary, store.IsCompactHead(record)) {
				secondaries.addRecord(secondaryKey, secondaryValue)
			}
			usage = sumUsages(usage, state.GetHeadUsage(summary))
			if tenantID := store.GetTenantID(key); keyNumber+1 == table.end || f.findTenant(keyNumber+1).id != tenantID {
				f.addUsage(tenantID, usage)
				usage = state.Usage{}
			}
		}
		return nil
	})
	return errors.Join(err, f.sorter.addBatch(secondaries))
}

func (f *replicaFill) addUsage(tenantID uint64, usage state.Usage) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.usages[tenantID] = sumUsages(f.usages[tenantID], usage)
}

func sumUsages(a, b state.Usage) state.Usage {
	return state.Usage{KeyCount: a.KeyCount + b.KeyCount, ValueBytes: a.ValueBytes + b.ValueBytes, AttributeBytes: a.AttributeBytes + b.AttributeBytes}
}
