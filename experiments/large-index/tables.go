package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/consensus/protocol"
	"github.com/corvane/certkv/internal/control/index/state"
	"github.com/corvane/certkv/internal/control/index/store"
)

const (
	// The heads, and the references, are each divided into this many tables per layer.
	partitionCount = 64
	// Layers are ingested on top of each other. Layer 0 has 87% of the keys, layer 1 has 10%, and the
	// others fill level 0, so every replica starts with its largest ordinary cascade of compactions.
	layerCount = 17
	// A row of the journal is three integers and its kind; see internal/control/index/state/tenants.go.
	journalRowSize, usageRowKind, attributeRowKind = 3*8 + 1, 0, 3
)

func selectLayer(number int) int {
	switch remainder := number % 500; {
	case remainder < layerCount-2:
		return 2 + remainder
	case remainder < 65:
		return 1
	}
	return 0
}

type record struct{ key, value []byte }

// dataSet describes a group's keys by their numbers, which are in key order. The keys that the group already had are
// evenly spaced among them, so that requests for those read from every block. The others extend their predecessor's name.
type dataSet struct {
	groupID        uint32
	hashes         []body.Hash
	clusterMap     *clustermap.Map
	existing       []record
	tableDirectory string
}

func (d *dataSet) findExisting(number int) (existing record, isSameKey bool) {
	index := number * len(d.existing) / *keyCount
	return d.existing[index], number == 0 || index != (number-1)*len(d.existing) / *keyCount
}

func (d *dataSet) appendKey(destination []byte, number int) []byte {
	existing, isSameKey := d.findExisting(number)
	if destination = append(destination, existing.key...); isSameKey {
		return destination
	}
	return fmt.Appendf(destination, "/%07x%x", number, d.hashes[number][28:])
}

func (d *dataSet) summarizeHead(number int) store.HeadSummary {
	if existing, isSameKey := d.findExisting(number); isSameKey {
		return store.ParseHeadSummary(existing.value)
	}
	return store.HeadSummary{Hash: d.hashes[number][:], Size: bodySize}
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

func makeOptions() *pebble.Options {
	options := &pebble.Options{FormatMajorVersion: pebble.FormatTableFormatV6, DisableAutomaticCompactions: true, L0StopWritesThreshold: 64, LBaseMaxBytes: 512 << 20}
	options.Logger = quietLogger{pebble.DefaultLogger}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.EnsureDefaults()
	return options
}

func scanRecords(database *pebble.DB, prefix byte) (records []record) {
	iterator := must(database.NewIter(nil))
	check(store.ScanBounds(iterator, store.GetPrefixBounds(prefix), func(key, value []byte) bool {
		records = append(records, record{bytes.Clone(key[1:]), bytes.Clone(value)})
		return true
	}))
	check(iterator.Close())
	return records
}

// fillStores requires replicas with equal heads: no key may have changed or expired shortly before they stopped.
func (d *dataSet) fillStores(storePaths []string) {
	database := must(pebble.Open(storePaths[0], makeOptions()))
	d.existing = scanRecords(database, store.HeadPrefix)
	check(database.Close())
	for index, existing := range d.existing {
		d.existing[index].value = new(store.HeadCodec).Decode(existing.key, existing.value)
	}
	if len(d.existing) == 0 || len(d.existing) > *keyCount {
		panic(fmt.Sprintf("group %d has %d keys, expected 1 to %d", d.groupID, len(d.existing), *keyCount))
	}
	for number := range d.hashes {
		d.hashes[number] = body.Hash(d.summarizeHead(number).Hash)
	}
	d.tableDirectory = must(os.MkdirTemp(filepath.Dir(storePaths[0]), "fill"))
	runParallel(partitionCount, d.writeHeads)
	runParallel(partitionCount, d.writeReferences)
	rows := d.buildJournalRows()
	runParallel(len(storePaths), func(index int) { d.ingestTables(storePaths[index], rows) })
	check(os.RemoveAll(d.tableDirectory))
}

// writeTables writes one table per layer. numbers must be in the order of their records.
func (d *dataSet) writeTables(name string, numbers []int, makeRecord func(number int) (key, value []byte)) {
	var writers [layerCount]*sstable.Writer
	for layer := range writers {
		file := must(vfs.Default.Create(filepath.Join(d.tableDirectory, fmt.Sprintf("%d-%s.sst", layer, name)), vfs.WriteCategoryUnspecified))
		writers[layer] = sstable.NewWriter(objstorageprovider.NewFileWritable(file), makeOptions().MakeWriterOptions(0, pebble.FormatTableFormatV6.MaxTableFormat()))
	}
	for _, number := range numbers {
		check(writers[selectLayer(number)].Set(makeRecord(number)))
	}
	for _, writer := range writers {
		check(writer.Close())
	}
}

func (d *dataSet) writeHeads(partition int) {
	var numbers []int
	for number := partition * *keyCount / partitionCount; number < (partition+1)**keyCount/partitionCount; number++ {
		numbers = append(numbers, number)
	}
	var codec store.HeadCodec
	d.writeTables(fmt.Sprint("heads", partition), numbers, func(number int) (key, value []byte) {
		key = d.appendKey([]byte{store.HeadPrefix}, number)
		if existing, isSameKey := d.findExisting(number); isSameKey {
			return key, codec.Encode(key[1:], existing.value)
		}
		witnesses := d.clusterMap.FindPlacementGroup(d.hashes[number].GetDefaultStorageID()).Members[:body.Replication.DurableCount]
		head := &wire.Head{Version: uint64(number + 1), Hash: d.hashes[number][:], Size: bodySize, ContentType: "application/json", ReceiptNodeIds: witnesses}
		return key, codec.Encode(key[1:], must(head.MarshalVT()))
	})
}

func (d *dataSet) writeReferences(partition int) {
	var numbers []int
	for number := range d.hashes {
		if int(d.hashes[number][0])*partitionCount/256 == partition {
			numbers = append(numbers, number)
		}
	}
	slices.SortFunc(numbers, func(a, b int) int { return cmp.Or(bytes.Compare(d.hashes[a][:], d.hashes[b][:]), cmp.Compare(a, b)) })
	d.writeTables(fmt.Sprint("references", partition), numbers, func(number int) (key, value []byte) {
		return d.appendKey(store.AppendReferenceKey(nil, d.hashes[number].GetDefaultStorageID(), nil), number), binary.BigEndian.AppendUint32(nil, d.summarizeHead(number).Size)
	})
}

func (d *dataSet) buildJournalRows() (rows []byte) {
	usages := map[uint64]state.Usage{}
	for number := range d.hashes {
		existing, _ := d.findExisting(number)
		tenantID, head := store.GetTenantID(existing.key), d.summarizeHead(number)
		usage := usages[tenantID]
		usage.KeyCount++
		usage.ValueBytes += uint64(head.Size)
		usage.AttributeBytes += uint64(head.AttributeBytes)
		usages[tenantID] = usage
	}
	for _, tenantID := range slices.Sorted(maps.Keys(usages)) {
		usage := usages[tenantID]
		rows = append(must(binary.Append(rows, binary.LittleEndian, []uint64{tenantID, usage.KeyCount, usage.ValueBytes})), usageRowKind)
		rows = append(must(binary.Append(rows, binary.LittleEndian, []uint64{tenantID, usage.AttributeBytes, 0})), attributeRowKind)
	}
	return rows
}

// removeChecksum leaves only the applied position, as in a store of format 1. The replica then computes a new checksum.
func removeChecksum(database *pebble.DB) {
	value, closer, err := database.Get([]byte(consensus.AppliedKey))
	check(err)
	position := must(consensus.DecodeApplied(value))
	check(closer.Close())
	check(database.Set([]byte(consensus.AppliedKey), protocol.AppendUints(nil, position.Term, position.Index), pebble.NoSync))
}

func (d *dataSet) ingestTables(storePath string, journalRows []byte) {
	database := must(pebble.Open(storePath, makeOptions()))
	// Replicas stop at different entries, but agree on the last one that changed a tenant.
	for _, entry := range slices.Backward(scanRecords(database, store.JournalPrefix)) {
		if len(entry.value) >= state.CountersSize+journalRowSize {
			check(database.Set(append([]byte{store.JournalPrefix}, entry.key...), append(entry.value, journalRows...), pebble.NoSync))
			break
		}
	}
	removeChecksum(database)
	check(database.DeleteRange([]byte{store.HeadPrefix}, []byte{store.ReferencePrefix + 1}, pebble.NoSync))
	check(database.Flush())
	check(database.Compact(context.Background(), []byte{0}, []byte{0xff}, false))
	for layer := range layerCount {
		var links []string
		for _, path := range must(filepath.Glob(filepath.Join(d.tableDirectory, fmt.Sprintf("%d-*.sst", layer)))) {
			links = append(links, storePath+"-"+filepath.Base(path))
			check(os.Link(path, links[len(links)-1]))
		}
		check(database.Ingest(context.Background(), links))
	}
	check(database.Close())
}
