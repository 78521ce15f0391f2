package main

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/corvane/certkv/internal/control/index/state"
	"github.com/corvane/certkv/internal/control/index/store"
	"github.com/corvane/certkv/internal/platform/pace"
)

const readerCount = 8

// writeTable writes the records of generation 0 with the ranks from start to end, as a table of the last level.
func writeTable(fs vfs.FS, path string, encode recordFormat, getIndex func(rank uint64) uint64, start, end uint64) (byteCount uint64) {
	options := makeOptions()
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(must(fs.Create(path, vfs.WriteCategoryUnspecified))),
		options.MakeWriterOptions(6, options.FormatMajorVersion.MaxTableFormat()))
	var key, value []byte
	for rank := start; rank < end; rank++ {
		key, value = encode(key[:0], value[:0], getIndex(rank), 0)
		checkError(writer.Set(key, value))
	}
	checkError(writer.Close())
	return must(writer.Metadata()).Size
}

func getIndexByKey(rank uint64) uint64 { return rank }

func getIndexByHash(rank uint64) uint64 { return rank * rankInverse % *keyCount }

// printSizes writes the first 200,000 records of each format, of a group of 2^27 keys.
func printSizes() {
	const recordCount = 200_000
	*keyCount = 1 << 27
	printFormats := func(formats map[string]recordFormat, getIndex func(rank uint64) uint64) {
		for _, name := range slices.Sorted(maps.Keys(formats)) {
			if encode := formats[name]; encode != nil && name != "product" { // Only build sorts its records.
				fmt.Printf("%s %.1f, ", name, float64(writeTable(vfs.NewMem(), "table", encode, getIndex, 0, recordCount))/recordCount)
			}
		}
	}
	printFormats(headFormats, getIndexByKey)
	printFormats(referenceFormats, getIndexByHash)
	fmt.Println("bytes per record")
}

func buildDatabase(db *pebble.DB) {
	ingestRecords := func(encode recordFormat, getIndex func(rank uint64) uint64) {
		startBytes := db.Metrics().Total().TablesSize
		defer func() { fmt.Printf(" %.1f", float64(db.Metrics().Total().TablesSize-startBytes)/float64(*keyCount)) }()
		pace.SystemRuntime{}.RunAll(int(*keyCount / *tableRecordCount), runtime.GOMAXPROCS(0), func(table int) {
			path, start := filepath.Join(*directory, fmt.Sprintf("input-%d", table)), uint64(table)**tableRecordCount
			writeTable(vfs.Default, path, encode, getIndex, start, start+*tableRecordCount)
			checkError(db.Ingest(context.Background(), []string{path}))
		})
	}
	fmt.Print("build: bytes per record of each kind:")
	ingestRecords(headFormats[*headFormatName], getIndexByKey)
	for _, encode := range listSecondaryFormats() {
		if *isPacked {
			buildPages(db, encode)
		} else {
			ingestRecords(encode, sortIndexes(encode))
		}
	}
}

// overwriteKeys applies batches of overwrites, and waits for the compactions. It reads no previous head.
func overwriteKeys(db *pebble.DB) {
	encodeHead, secondaryFormats := headFormats[*headFormatName], listSecondaryFormats()
	generations, startCPU := make([]uint8, *keyCount), readCPUSeconds()
	var writes store.SortedWrites
	buffer, addSecondary := secondaryBuffer{buckets: make([][]byte, 2<<*bucketBits)}, writes.Add
	if *bufferedCount > 0 {
		addSecondary = buffer.Add
	}
	var key, value []byte
	for count := 1; count <= *writeCount; count++ {
		index := rand.Uint64N(*keyCount) //nolint:gosec // A workload needs no secret numbers.
		for _, encode := range secondaryFormats {
			key, value = encode(key[:0], value[:0], index, generations[index])
			addSecondary(pebble.InternalKeyKindDelete, key, nil)
		}
		if generations[index]++; *isChosen {
			placements[index] = choosePlacement(^uint64(count / 64))
		}
		key, value = encodeHead(key[:0], value[:0], index, generations[index])
		writes.Add(pebble.InternalKeyKindSet, key, value)
		for _, encode := range secondaryFormats {
			key, value = encode(key[:0], value[:0], index, generations[index])
			addSecondary(pebble.InternalKeyKindSet, key, value)
		}
		if count%*batchSize == 0 {
			batch := db.NewBatch()
			if writes.MoveTo(batch); *bufferedCount > 0 {
				buffer.moveTo(batch)
			}
			if *hasJournal {
				writeJournal(batch, uint64(count / *batchSize))
			}
			if *usesSingleDelete {
				batch = convertToSingleDeletes(db, batch)
			}
			checkError(batch.Commit(pebble.NoSync))
			checkError(batch.Close())
		}
	}
	checkError(db.Flush())
	for time.Sleep(200 * time.Millisecond); db.Metrics().Compact.NumInProgress > 0; {
		time.Sleep(200 * time.Millisecond)
	}
	var writtenBytes uint64
	for _, level := range db.Metrics().Levels {
		writtenBytes += level.TableBytesFlushed + level.TableBytesCompacted
	}
	fmt.Printf("overwrite: %.1f µs and %d table bytes each", 1e6*(readCPUSeconds()-startCPU)/float64(*writeCount), writtenBytes/uint64(*writeCount))
	if *isPacked {
		buffer.checkPages(db)
	}
}

// writeJournal adds the records of one log entry that are not secondary, and at times deletes the earlier ones.
func writeJournal(batch *pebble.Batch, logIndex uint64) {
	const entriesPerDeletion = 128
	results := make([]byte, *batchSize*state.ResultRecordSize)
	must(cryptorand.Read(results))
	for prefix, value := range map[byte][]byte{store.JournalPrefix: results[:len(results)/4], store.ResultPrefix: results} {
		checkError(batch.Set(store.AppendNumberedKey(nil, prefix, logIndex), value, nil))
		if logIndex%entriesPerDeletion == 0 {
			checkError(batch.DeleteRange(store.AppendNumberedKey(nil, prefix, logIndex-entriesPerDeletion), store.AppendNumberedKey(nil, prefix, logIndex), nil))
		}
	}
}

// convertToSingleDeletes closes batch.
func convertToSingleDeletes(db *pebble.DB, batch *pebble.Batch) *pebble.Batch {
	converted := db.NewBatch()
	for reader := batch.Reader(); len(reader) > 0; {
		kind, key, value, _, err := reader.Next()
		if checkError(err); kind == pebble.InternalKeyKindDelete {
			checkError(converted.SingleDelete(key, nil))
		} else {
			checkError(converted.Set(key, value, nil))
		}
	}
	checkError(batch.Close())
	return converted
}

func measureLookups(db *pebble.DB) {
	lookUpKeys := func(int) {
		keys := make([][]byte, *lookupBatchSize)
		for index := range keys {
			keys[index] = appendIndexKey(append(make([]byte, 0, 64), store.HeadPrefix), rand.Uint64N(*keyCount)) //nolint:gosec // As above.
			if *isAbsent {
				keys[index] = append(keys[index], '-')
			}
		}
		slices.SortFunc(keys, bytes.Compare)
		iterator := must(db.NewIter(&pebble.IterOptions{UseL6Filters: *hasLastLevelFilter}))
		for _, key := range keys {
			if isFound := iterator.SeekPrefixGE(key); isFound == *isAbsent || isFound && len(iterator.Value()) < 32 {
				panic(fmt.Sprintf("lookup of key %q: found=%t, error %v", key, isFound, iterator.Error()))
			}
		}
		checkError(iterator.Close())
	}
	pace.SystemRuntime{}.RunAll(*lookupCount / *lookupBatchSize, readerCount, lookUpKeys)
	diskReadCount.Store(0)
	diskReadBytes.Store(0)
	startCPU, count := readCPUSeconds(), float64(*lookupCount)
	pace.SystemRuntime{}.RunAll(*lookupCount / *lookupBatchSize, readerCount, lookUpKeys)
	fmt.Printf("lookup: %.2f reads, %.1f KiB, %.1f µs of CPU",
		float64(diskReadCount.Load())/count, float64(diskReadBytes.Load())/count/1024, 1e6*(readCPUSeconds()-startCPU)/count)
}

// scanHeads derives the reference lists of all 16,384 placement groups from protobuf heads, as 8-byte fingerprints.
func scanHeads(db *pebble.DB) {
	lists := make([][]uint64, 1<<14)
	measureScan(db, store.HeadPrefix, func(_, head []byte) {
		hash := store.ParseHeadSummary(head).Hash
		list := &lists[binary.BigEndian.Uint16(hash)>>2]
		*list = append(*list, mixBits(binary.LittleEndian.Uint64(hash[2:])))
	})
}

// listReferences reads the stored references, and copies as much of each as scanHeads derives.
func listReferences(db *pebble.DB) {
	var list []uint64
	measureScan(db, store.ReferencePrefix, func(key, _ []byte) { list = append(list[:len(list)%8192], binary.LittleEndian.Uint64(key[3:])) })
}

func measureScan(db *pebble.DB, prefix byte, visit func(key, value []byte)) {
	iterator, startCPU, count := must(db.NewIter(nil)), readCPUSeconds(), uint64(0)
	checkError(store.ScanBounds(iterator, store.GetPrefixBounds(prefix), func(key, value []byte) bool {
		visit(key, value)
		count++
		return true
	}))
	checkError(iterator.Close())
	fmt.Printf("scan of %d records: %.3f µs each", count, 1e6*(readCPUSeconds()-startCPU)/float64(count))
}
