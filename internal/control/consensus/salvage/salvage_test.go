package salvage

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/consensus/protocol"
)

const (
	keyCount  = 2000
	lastIndex = 10
)

// batchMachine takes a Pebble batch as an entry. Unless canReplay, it only invalidates the keys of an entry.
type batchMachine struct {
	canReplay bool
	database  *pebble.DB
	unknown   *UnknownKeys
	values    map[string]string
}

func (m *batchMachine) BuildLossEntry([]uint32) []byte { return []byte("loss") }

func (m *batchMachine) LoadState(database *pebble.DB, unknown *UnknownKeys) error {
	m.database, m.unknown = database, unknown
	return nil
}

func (m *batchMachine) ReplayEntry(batch *pebble.Batch, entry consensus.Entry, commitBatch func() error) error {
	if err := batch.SetRepr(bytes.Clone(entry.Data)); err != nil {
		return err
	}
	if m.canReplay {
		return commitBatch()
	}
	for reader := batch.Reader(); ; {
		switch kind, key, end, hasRecord, err := reader.Next(); {
		case !hasRecord:
			return err
		case kind == pebble.InternalKeyKindRangeDelete:
			m.unknown.AddSpan((&wire.Span{Start: key, End: end}).CloneVT())
		default:
			m.unknown.AddKey(key)
		}
	}
}

func (m *batchMachine) CompleteState() ([]string, error) {
	iterator, err := m.database.NewIter(nil)
	if err != nil {
		return nil, err
	}
	m.values = map[string]string{}
	for iterator.First(); iterator.Valid(); iterator.Next() {
		m.values[string(iterator.Key())] = string(iterator.Value())
	}
	return nil, iterator.Close()
}

// fixture is a log of random puts, deletes and range deletes. Its first entry writes every key.
type fixture struct {
	t        *testing.T
	random   *rand.Rand
	entries  []*pb.Entry // from index 2
	expected map[string]string
}

func makeKey(number int) []byte { return fmt.Appendf(nil, "key-%05d", number) }

func newFixture(t *testing.T, seed uint64) *fixture {
	t.Parallel()
	f := &fixture{t: t, random: rand.New(rand.NewPCG(seed, 0)), expected: map[string]string{}}
	for index := uint64(2); index <= lastIndex; index++ {
		batch := &pebble.Batch{}
		for number := range keyCount {
			key, value := makeKey(number), fmt.Sprintf("%d %x%x", index, f.random.Uint64(), f.random.Uint64())
			switch choice := f.random.IntN(1000); {
			case index == 2 || choice < 80:
				f.expected[string(key)] = value
				require.NoError(t, batch.Set(key, []byte(value), nil))
			case choice < 120:
				delete(f.expected, string(key))
				require.NoError(t, batch.Delete(key, nil))
			case choice == 120:
				end := makeKey(number + 5)
				maps.DeleteFunc(f.expected, func(other, _ string) bool { return other >= string(key) && other < string(end) })
				require.NoError(t, batch.DeleteRange(key, end, nil))
			}
		}
		f.entries = append(f.entries, &pb.Entry{Term: new(uint64(1)), Index: new(index), Data: batch.Repr()})
	}
	return f
}

// writeStore returns a store with a compacted table and one per later entry, and their paths from the oldest on.
func (f *fixture) writeStore(appliedIndex uint64) (storePath string, tablePaths []string) {
	storePath = f.t.TempDir()
	options := &pebble.Options{FormatMajorVersion: pebble.FormatTableFormatV6, DisableWAL: true, DisableAutomaticCompactions: true}
	database, err := pebble.Open(storePath, options)
	require.NoError(f.t, err)
	for _, entry := range f.entries[:appliedIndex-1] {
		batch := database.NewBatch()
		require.NoError(f.t, batch.SetRepr(bytes.Clone(entry.GetData())))
		require.NoError(f.t, batch.Set([]byte(consensus.AppliedKey), protocol.AppendUints(nil, 1, entry.GetIndex()), nil))
		require.NoError(f.t, batch.Commit(pebble.NoSync))
		require.NoError(f.t, database.Flush())
		if entry.GetIndex() == 3 {
			require.NoError(f.t, database.Compact(f.t.Context(), makeKey(0), makeKey(keyCount), false))
		}
	}
	require.NoError(f.t, database.Close())
	tablePaths, err = filepath.Glob(filepath.Join(storePath, "*.sst"))
	require.NoError(f.t, err)
	return storePath, tablePaths
}

func (f *fixture) flipBit(path string, relativeOffset float64) {
	data, err := os.ReadFile(path)
	require.NoError(f.t, err)
	data[int(relativeOffset*float64(len(data)))] ^= 1
	require.NoError(f.t, os.WriteFile(path, data, 0o600))
}

func (f *fixture) getFragment(baseIndex, endIndex uint64) protocol.Log {
	return protocol.Log{Base: protocol.Position{Term: 1, Index: baseIndex}, Entries: f.entries[baseIndex-1 : endIndex-1]}
}

func (f *fixture) makeOptions(canReplay bool, storePaths []string, fragments ...protocol.Log) Options {
	return Options{
		ClusterID: "test", GroupID: 2, OutputPath: f.t.TempDir(), Machine: &batchMachine{canReplay: canReplay},
		Inventories: []*consensus.Inventory{{StorePaths: storePaths, LogFragments: fragments, ReplicaID: 1}},
		GetVoters:   func() []uint64 { return []uint64{1} },
	}
}

// rebuildAndCheck requires that every key is correct or unknown.
func (f *fixture) rebuildAndCheck(options Options) (result *Result, unknownCount int) {
	result, err := RebuildGroup(f.t.Context(), options)
	require.NoError(f.t, err)
	machine := options.Machine.(*batchMachine)
	for number := range keyCount {
		if key := makeKey(number); machine.unknown.Contains(key) {
			unknownCount++
		} else {
			require.Equal(f.t, f.expected[string(key)], machine.values[string(key)], "key=%s", key)
		}
	}
	return result, unknownCount
}

func TestRandomDamageNeverExposesAnOlderValue(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			f := newFixture(t, seed)
			var storePaths []string
			for range 3 {
				storePath, tablePaths := f.writeStore(lastIndex - f.random.Uint64N(4))
				storePaths = append(storePaths, storePath)
				for _, path := range tablePaths[:len(tablePaths)-1] {
					switch f.random.IntN(12) {
					case 0:
						require.NoError(t, os.Remove(path))
					case 1:
						require.NoError(t, os.Truncate(path, 100))
					case 2, 3, 4, 5:
						f.flipBit(path, f.random.Float64())
					}
				}
			}
			_, unknownCount := f.rebuildAndCheck(f.makeOptions(seed%2 == 0, storePaths, f.getFragment(5, lastIndex)))
			require.Less(t, unknownCount, keyCount)
		})
	}
}

func TestStoresAtDifferentIndexesCompleteEachOther(t *testing.T) {
	f := newFixture(t, 1)
	olderPath, olderTables := f.writeStore(6)
	newerPath, newerTables := f.writeStore(9)
	f.flipBit(olderTables[0], 0.2)
	f.flipBit(newerTables[0], 0.4)
	f.flipBit(newerTables[0], 0.7)
	storePaths := []string{newerPath, olderPath}

	result, unknownCount := f.rebuildAndCheck(f.makeOptions(true, storePaths, f.getFragment(6, 8), f.getFragment(8, lastIndex)))
	require.Zero(t, unknownCount)
	require.Empty(t, result.Losses)
	require.Equal(t, []int{1, 2}, []int{result.Stores[0].GapCount, result.Stores[1].GapCount})

	result, unknownCount = f.rebuildAndCheck(f.makeOptions(true, storePaths, f.getFragment(8, lastIndex)))
	require.Contains(t, result.Stores[0].SkipReason, "no log")
	require.InDelta(t, 100, unknownCount, 99, "two blocks have under 200 keys")
}

func TestMissingEntryNeedsAcceptanceOfARollback(t *testing.T) {
	f := newFixture(t, 1)
	olderPath, _ := f.writeStore(6)
	newerPath, tablePaths := f.writeStore(lastIndex)
	require.NoError(t, os.Truncate(tablePaths[len(tablePaths)-1], 0))
	options := f.makeOptions(true, []string{olderPath, newerPath}, f.getFragment(8, lastIndex))
	_, err := RebuildGroup(t.Context(), options)
	require.ErrorContains(t, err, "no log has entry 7")
	options.AcceptsRollback = true
	result, err := RebuildGroup(t.Context(), options)
	require.NoError(t, err)
	require.Contains(t, result.Losses[0], "up to entry 10")
}

func TestMinorityOfLogsNeedsAcceptanceOfARollback(t *testing.T) {
	f := newFixture(t, 1)
	options := f.makeOptions(true, nil, f.getFragment(1, lastIndex))
	options.GetVoters = func() []uint64 { return []uint64{1, 2, 3} }
	_, err := RebuildGroup(t.Context(), options)
	require.ErrorContains(t, err, "--accept-rollback")
	options.AcceptsRollback, options.OutputPath = true, t.TempDir()
	result, err := RebuildGroup(t.Context(), options)
	require.NoError(t, err)
	require.Contains(t, result.Losses[0], "only 1 of 3 voters")
}

func TestOverwrittenEntriesAreNotReplayed(t *testing.T) {
	f := newFixture(t, 1)
	overwritten := protocol.Log{Base: protocol.Position{Term: 1, Index: lastIndex - 1}}
	for index := range uint64(3) {
		entry := &pb.Entry{Term: new(uint64(1)), Index: new(lastIndex + index), Data: f.entries[0].GetData()}
		overwritten.Entries = append(overwritten.Entries, entry)
	}
	f.entries[len(f.entries)-1].Term = new(uint64(2))
	_, unknownCount := f.rebuildAndCheck(f.makeOptions(true, nil, f.getFragment(1, lastIndex), overwritten))
	require.Zero(t, unknownCount)
}

func TestStoreWithDamagedManifestIsUsedOnRequestUnlessContradicted(t *testing.T) {
	f := newFixture(t, 1)
	storePath, tablePaths := f.writeStore(lastIndex)
	f.flipBit(filepath.Join(storePath, "MANIFEST-000001"), 0.8)
	options := f.makeOptions(true, []string{storePath})
	_, err := RebuildGroup(t.Context(), options)
	require.ErrorContains(t, err, "no store of the group is usable")
	options.IgnoresManifests, options.AcceptsRollback = true, true
	result, unknownCount := f.rebuildAndCheck(options)
	require.Zero(t, unknownCount)
	require.Contains(t, result.Losses[0], "without its MANIFEST")

	require.NoError(t, os.Remove(tablePaths[4]))
	intactPath, _ := f.writeStore(lastIndex)
	options = f.makeOptions(true, []string{storePath, intactPath})
	options.IgnoresManifests, options.AcceptsRollback = true, true
	_, err = RebuildGroup(t.Context(), options)
	require.ErrorContains(t, err, "contradicts")
	options.OutputPath, options.ExcludedStorePaths = t.TempDir(), []string{storePath}
	f.rebuildAndCheck(options)
}

func TestInstallRefusesOtherNodeRepetitionAndDamagedOutput(t *testing.T) {
	f := newFixture(t, 1)
	options := f.makeOptions(true, nil, f.getFragment(1, lastIndex))
	f.rebuildAndCheck(options)
	result, err := ReadResult(options.OutputPath)
	require.NoError(t, err)
	installResult := func(directory, clusterID string, nodeID uint32) error {
		return InstallResult(consensus.Options{Directory: directory, ClusterID: clusterID, NodeID: nodeID}, options.OutputPath, result)
	}
	directory := t.TempDir()
	require.ErrorContains(t, installResult(directory, "other", 1), "not among the voters")
	require.ErrorContains(t, installResult(directory, "test", 2), "not among the voters")
	require.NoError(t, installResult(directory, "test", 1))
	require.ErrorContains(t, installResult(directory, "test", 1), "already installed")
	tables, err := listTables(options.OutputPath)
	require.NoError(t, err)
	f.flipBit(tables[0].path, 0.5)
	require.ErrorContains(t, installResult(t.TempDir(), "test", 1), "copy it again")
}

// InvalidateDerived takes every key for a derived one.
func (m *batchMachine) InvalidateDerived() {
	m.unknown.AddSpan(&wire.Span{Start: makeKey(0), End: makeKey(2 * keyCount)})
}

func TestStoreFromAfterARebuildDoesNotContradictTheLog(t *testing.T) {
	f := newFixture(t, 1)
	before, _ := f.writeStore(lastIndex - 1)
	after, _ := f.writeStore(lastIndex)
	f.entries[len(f.entries)-1].Data = []byte("\x00rebuild")
	_, unknownCount := f.rebuildAndCheck(f.makeOptions(true, []string{before, after}, f.getFragment(lastIndex-1, lastIndex)))
	require.Zero(t, unknownCount)
}

func TestStoreWithoutAnAppliedIndexIsUsedAfterAcceptanceOfARollback(t *testing.T) {
	f := newFixture(t, 1)
	storePath, tablePaths := f.writeStore(lastIndex)
	f.flipBit(tablePaths[len(tablePaths)-1], 0.001)
	options := f.makeOptions(false, []string{storePath}, f.getFragment(8, lastIndex))
	_, err := RebuildGroup(t.Context(), options)
	require.ErrorContains(t, err, "--accept-rollback")
	options.AcceptsRollback = true
	result, unknownCount := f.rebuildAndCheck(options)
	require.Contains(t, result.Losses[0], "no store has a readable applied index")
	require.Less(t, unknownCount, keyCount/2)
}

func TestLastResortIsTheStoreOfTheNewestLog(t *testing.T) {
	f := newFixture(t, 1)
	options := f.makeOptions(false, nil)
	options.Inventories, options.AcceptsRollback = nil, true
	for _, appliedIndex := range []uint64{8, lastIndex, 9} {
		storePath, tablePaths := f.writeStore(appliedIndex)
		f.flipBit(tablePaths[len(tablePaths)-1], 0.001)
		options.Inventories = append(options.Inventories, &consensus.Inventory{
			StorePaths: []string{storePath}, LogFragments: []protocol.Log{f.getFragment(6, appliedIndex)}, ReplicaID: 1,
		})
	}
	_, unknownCount := f.rebuildAndCheck(options)
	require.Less(t, unknownCount, keyCount/2)
}

func TestLastResortsWithEqualLogsNeedAnExclusion(t *testing.T) {
	f := newFixture(t, 1)
	options := f.makeOptions(false, nil)
	options.Inventories, options.AcceptsRollback = nil, true
	var storePaths []string
	for _, appliedIndex := range []uint64{8, lastIndex} {
		storePath, tablePaths := f.writeStore(appliedIndex)
		f.flipBit(tablePaths[len(tablePaths)-1], 0.001)
		storePaths = append(storePaths, storePath)
		options.Inventories = append(options.Inventories, &consensus.Inventory{
			StorePaths: []string{storePath}, LogFragments: []protocol.Log{f.getFragment(6, lastIndex)}, ReplicaID: 1,
		})
	}
	_, err := RebuildGroup(t.Context(), options)
	require.ErrorContains(t, err, "--exclude for the others:\n"+storePaths[0]+"\n"+storePaths[1])
	options.ExcludedStorePaths = storePaths[:1]
	_, unknownCount := f.rebuildAndCheck(options)
	require.Less(t, unknownCount, keyCount/2)
}
