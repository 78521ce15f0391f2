package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/corvane/certkv/internal/body"
	"github.com/corvane/certkv/internal/clustermap"
	"github.com/corvane/certkv/internal/consensus"
	"github.com/corvane/certkv/internal/control/root"
	"github.com/corvane/certkv/internal/credentials"
	"github.com/corvane/certkv/internal/localcluster"
	"github.com/corvane/certkv/internal/storage/segment"
	"github.com/corvane/certkv/internal/wire"
)

// The layout of format version 1; see internal/control/index/layout.go.
const (
	journalPrefix   = 2
	headPrefix      = 3
	referencePrefix = 4
)

const (
	indexGroupID = 2
	tenantCount  = 40_000
	bodySize     = 8
	// The heads, and the references, are each divided into this many tables per layer.
	partitionCount = 64
	// Layers are ingested on top of each other. Layer 0 has 87% of the keys, layer 1 has 10%, and the
	// others fill level 0, so every replica starts with its largest ordinary cascade of compactions.
	layerCount = 17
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

// dataSet describes the keys by their numbers, which are in key order. The body of a key is its number.
type dataSet struct {
	hashes     []body.Hash
	clusterMap *clustermap.Map
}

func makeBody(number int) []byte { return binary.BigEndian.AppendUint64(nil, uint64(number)) }

func getTenantID(number int) uint64 {
	return 1 + uint64(number*tenantCount / *keyCount)*(math.MaxUint64/tenantCount)
}

func (d *dataSet) appendKey(destination []byte, number int) []byte {
	return fmt.Appendf(wire.AppendIndexKey(destination, getTenantID(number), nil), "assets/%08d/%x.json", number, d.hashes[number][26:])
}

func runParallel(count int, task func(index int)) {
	var tasks errgroup.Group
	tasks.SetLimit(runtime.GOMAXPROCS(0))
	for index := range count {
		tasks.Go(func() error { task(index); return nil })
	}
	check(tasks.Wait())
}

func findStores(groupID int) []string {
	return must(filepath.Glob(filepath.Join(*clusterDirectory, "data", "*", "replicas", "state", fmt.Sprintf("%d-*", groupID))))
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

func readClusterMap() *clustermap.Map {
	database := must(pebble.Open(findStores(clustermap.RootGroupID)[0], makeOptions()))
	machine := root.NewMachine(func(*root.State) {})
	check(machine.Restore(&consensus.Store{DB: database}))
	check(database.Close())
	return machine.GetState().Map
}

func fillCluster() {
	d := &dataSet{make([]body.Hash, *keyCount), readClusterMap()}
	runParallel(partitionCount, func(partition int) {
		for number := partition * *keyCount / partitionCount; number < (partition+1)**keyCount/partitionCount; number++ {
			d.hashes[number] = body.Sum(makeBody(number))
		}
	})
	nodes := must(localcluster.LoadDescription(*clusterDirectory)).SelectRole(credentials.RoleStorage)
	runParallel(len(nodes), func(index int) { d.storeBodies(nodes[index]) })
	runParallel(partitionCount, d.writeHeads)
	runParallel(partitionCount, d.writeReferences)
	stores := findStores(indexGroupID)
	runParallel(len(stores), func(index int) { ingestTables(stores[index]) })
	for _, path := range findTables("*") {
		check(os.Remove(path))
	}
}

func (d *dataSet) storeBodies(node localcluster.Node) {
	identity := must(credentials.LoadNode(node.CredentialsFile)).Identity
	store := must(segment.Open(segment.Options{Directory: node.DataDirectory, ClusterID: identity.ClusterID, NodeID: identity.NodeID}))
	var bodies []segment.Body
	for number, hash := range d.hashes {
		if slices.Contains(d.clusterMap.FindPlacementGroup(hash).Members, identity.NodeID) {
			bodies = append(bodies, segment.Body{Hash: hash, Data: makeBody(number)})
		}
		if len(bodies) == 50_000 || number == len(d.hashes)-1 {
			check(store.Put(bodies))
			bodies = bodies[:0]
		}
	}
	check(store.Close())
}

func findTables(layer any) []string {
	return must(filepath.Glob(filepath.Join(*clusterDirectory, fmt.Sprintf("%v-*.sst", layer))))
}

// writeTables writes one table per layer. numbers must be in the order of their records.
func writeTables(name string, numbers []int, makeRecord func(number int) (key, value []byte)) {
	var writers [layerCount]*sstable.Writer
	for layer := range writers {
		file := must(vfs.Default.Create(filepath.Join(*clusterDirectory, fmt.Sprintf("%d-%s.sst", layer, name)), vfs.WriteCategoryUnspecified))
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
	writeTables(fmt.Sprint("heads", partition), numbers, func(number int) (key, value []byte) {
		witnesses := d.clusterMap.FindPlacementGroup(d.hashes[number]).Members[:clustermap.MinDomainCount]
		head := &wire.Head{Version: uint64(number + 1), Hash: d.hashes[number][:], Size: bodySize, ContentType: "application/json", Witnesses: witnesses}
		return d.appendKey([]byte{headPrefix}, number), must(head.MarshalVT())
	})
}

func (d *dataSet) writeReferences(partition int) {
	var numbers []int
	for number := range d.hashes {
		if int(d.hashes[number][0])*partitionCount/256 == partition {
			numbers = append(numbers, number)
		}
	}
	slices.SortFunc(numbers, func(a, b int) int { return bytes.Compare(d.hashes[a][:], d.hashes[b][:]) })
	writeTables(fmt.Sprint("references", partition), numbers, func(number int) (key, value []byte) {
		return d.appendKey(append([]byte{referencePrefix}, d.hashes[number][:]...), number), binary.BigEndian.AppendUint32(nil, bodySize)
	})
}

func ingestTables(storePath string) {
	database := must(pebble.Open(storePath, makeOptions()))
	addTenantRows(database)
	check(database.Flush())
	check(database.Compact(context.Background(), []byte{0}, []byte{0xff}, false))
	for layer := range layerCount {
		var links []string
		for _, path := range findTables(layer) {
			links = append(links, storePath+"-"+filepath.Base(path))
			check(os.Link(path, links[len(links)-1]))
		}
		check(database.Ingest(context.Background(), links))
	}
	check(database.Close())
}

// addTenantRows appends the usage of the new tenants to the last journal record.
func addTenantRows(database *pebble.DB) {
	iterator := must(database.NewIter(&pebble.IterOptions{LowerBound: []byte{journalPrefix}, UpperBound: []byte{journalPrefix + 1}}))
	iterator.Last()
	key, value := bytes.Clone(iterator.Key()), bytes.Clone(iterator.Value())
	check(iterator.Close())
	for first, end := 0, 1; first < *keyCount; end++ {
		if end == *keyCount || getTenantID(end) != getTenantID(first) {
			for _, field := range []uint64{getTenantID(first), uint64(end - first), uint64(end-first) * bodySize} {
				value = binary.LittleEndian.AppendUint64(value, field)
			}
			value, first = append(value, 0), end
		}
	}
	check(database.Set(key, value, pebble.NoSync))
}
