package main

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/root"
	"github.com/corvane/certkv/internal/storage/segment"
)

const bodySize = 8

// makeBody returns the body of a group's key, so that storage nodes can be filled without the index.
func makeBody(groupID uint32, number int) []byte {
	return binary.BigEndian.AppendUint64(make([]byte, 0, bodySize), uint64(groupID)<<40|uint64(number))
}

func runParallel(count int, task func(index int)) {
	var tasks errgroup.Group
	tasks.SetLimit(runtime.GOMAXPROCS(0))
	for index := range count {
		tasks.Go(func() error { task(index); return nil })
	}
	check(tasks.Wait())
}

func computeHashes(groupID uint32) []body.Hash {
	hashes := make([]body.Hash, *keyCount)
	runParallel(partitionCount, func(partition int) {
		for number := partition * *keyCount / partitionCount; number < (partition+1)**keyCount/partitionCount; number++ {
			hashes[number] = body.Sum(makeBody(groupID, number))
		}
	})
	return hashes
}

func findStores(dataDirectory string, groupID uint32) []string {
	return must(filepath.Glob(filepath.Join(dataDirectory, "*", "replicas", "state", fmt.Sprintf("%d-*", groupID))))
}

// exportClusterMap requires a replica of the root group in dataDirectory.
func exportClusterMap(dataDirectory, path string) {
	database := must(pebble.Open(findStores(dataDirectory, clustermap.RootGroupID)[0], makeOptions()))
	machine := root.NewMachine(func(*root.State) {})
	check(machine.Restore(&consensus.Store{DB: database}))
	check(database.Close())
	check(os.WriteFile(path, must(machine.GetState().Map.BuildDelta(0).MarshalVT()), 0o600))
}

func readClusterMap(path string) *clustermap.Map {
	delta, holder := &wire.MapDelta{}, clustermap.NewHolder()
	check(delta.UnmarshalVT(must(os.ReadFile(path))))
	check(holder.Apply(delta))
	return holder.Get()
}

// fillNodes fills the stopped nodes whose directories are in dataDirectory. The result depends only on the map and on
// the keys that the groups have, so the hosts of a cluster can be filled independently.
func fillNodes(dataDirectory, credentialsDirectory, mapPath string) {
	clusterMap := readClusterMap(mapPath)
	stores := map[uint32]*segment.Store{}
	for _, entry := range must(os.ReadDir(dataDirectory)) {
		identity := must(credentials.LoadNode(filepath.Join(credentialsDirectory, entry.Name()+".json"))).Identity
		if identity.Role == credentials.RoleStorage {
			options := segment.Options{Directory: filepath.Join(dataDirectory, entry.Name()), ClusterID: identity.ClusterID, NodeID: identity.NodeID}
			stores[identity.NodeID] = must(segment.Open(options))
		}
	}
	var nodeIDs []uint32
	for nodeID, store := range stores {
		nodeIDs = append(nodeIDs, nodeID)
		defer func() { check(store.Close()) }()
	}
	for _, groupID := range clusterMap.ListIndexGroups() {
		storePaths := findStores(dataDirectory, groupID)
		if len(storePaths)+len(nodeIDs) == 0 {
			continue
		}
		d := &dataSet{groupID: groupID, hashes: computeHashes(groupID), clusterMap: clusterMap}
		runParallel(len(nodeIDs), func(index int) { d.storeBodies(nodeIDs[index], stores[nodeIDs[index]]) })
		if len(storePaths) > 0 {
			d.fillStores(storePaths)
		}
		runtime.GC()
	}
}

func (d *dataSet) storeBodies(nodeID uint32, store *segment.Store) {
	var bodies []segment.Body
	for number, hash := range d.hashes {
		if slices.Contains(d.clusterMap.FindPlacementGroup(hash.GetDefaultStorageID()).Members, nodeID) {
			bodies = append(bodies, segment.Body{StorageID: hash.GetDefaultStorageID(), Data: makeBody(d.groupID, number)})
		}
		if len(bodies) == 50_000 || number == len(d.hashes)-1 {
			check(store.Put(bodies))
			bodies = bodies[:0]
		}
	}
}
