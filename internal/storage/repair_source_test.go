package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/wire"
)

const roundBodyCount = 64

// roundsOnDisk has the bodies in the order of their seeds, and needs one read for each round of puts that a batch touches.
type roundsOnDisk struct {
	AsyncStore
	store                 *memoryStore
	positions             map[body.StorageID]uint64
	readCount, queryCount int
}

func (d *roundsOnDisk) FindCopies(count int, getID func(idIndex int) *body.StorageID, visit func(idIndex int, position uint64)) {
	d.queryCount++
	d.store.FindCopies(count, getID, func(idIndex int, _ uint64) { visit(idIndex, d.positions[*getID(idIndex)]) })
}

func (d *roundsOnDisk) ReadBatch(ids []body.StorageID, _ func() bool, visit func(body.StorageID, []byte)) (readCount int) {
	rounds := map[uint64]bool{}
	for _, id := range ids {
		data, _ := d.store.Read(id)
		visit(id, data)
		rounds[d.positions[id]/roundBodyCount] = true
	}
	d.readCount += len(rounds)
	return len(rounds)
}

func TestPullOfALargeGroupFollowsTheSourcesDisk(t *testing.T) {
	const roundCount, bodySize = 160, 16
	pullBodies := func(featureLevel uint32) *roundsOnDisk {
		c := newTestCluster(t, 3)
		c.putBodies(roundCount*roundBodyCount, bodySize, 2, 3)
		c.setSettings(&wire.Settings{FeatureLevel: featureLevel})
		disk := &roundsOnDisk{store: c.nodes[2].store, positions: map[body.StorageID]uint64{}}
		for seed := range roundCount * roundBodyCount {
			disk.positions[newBody(seed, bodySize).StorageID] = uint64(seed)
		}
		c.nodes[2].config.AsyncStore, c.nodes[3].config.AsyncStore = disk, disk
		require.True(t, isDone(c.nodes[1].reconcileOne()))
		require.Equal(t, disk.store.bodies, c.nodes[1].store.bodies)
		return disk
	}
	require.Less(t, pullBodies(release.FeatureLevel3).readCount, roundCount*11/10)
	beforeLevel := pullBodies(release.FeatureLevel2)
	require.Greater(t, beforeLevel.readCount, 8*roundCount)
	require.Zero(t, beforeLevel.queryCount)
}
