package bench

import (
	"fmt"
	"iter"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"

	"github.com/corvane/certkv/internal/cluster/affinity"
)

// dataset holds the tenants of one shard and everything that is known about their keys.
type dataset struct {
	pattern string
	tenants []tenant
	// keys is nil with derived values.
	keys     []preloadedKey
	keyCount int
	// popularity selects an index of keys. Its marginal distribution over tenants is the tenants' Zipf distribution.
	// With derived values, it selects an index of tenants.
	popularity aliasTable
	// trafficShare is the shard's fraction of the workload's requests.
	trafficShare float64
}

// tenant owns keys whose names ascend with their index, so that checking a list page is a merge.
type tenant struct {
	number        int
	token         string
	nameSeed      uint64
	firstKeyIndex int
	keyCount      int
	// Either keys or derived is nil.
	keys       []preloadedKey
	derived    *derivedTenant
	preference affinity.Preference
}

// preloadedKey also holds the new keys that sort between it and the next preloaded key.
type preloadedKey struct {
	history     keyHistory
	tenantIndex int32

	insertedMutex sync.Mutex
	inserted      []*keyHistory
}

// keyReference names a key. An ordinal of 0 is the preloaded key at index; ordinal n is the nth key inserted after it.
type keyReference struct {
	tenant  *tenant
	index   int
	ordinal int
}

// missingOrdinal and all higher ordinals are never inserted.
const missingOrdinal = 1 << 30

func newDataset(workload *Workload, shard Shard) *dataset {
	shares := computeZipfShares(workload.TenantCount, workload.TenantZipf)
	keyCounts := distributeKeys(shares, workload.KeyCount)
	numbers := selectShardTenants(shares, shard)
	data := &dataset{pattern: workload.KeyPattern, tenants: make([]tenant, len(numbers))}
	for tenantIndex, number := range numbers {
		nameSeed := mixBits(mixBits(workload.Seed) + uint64(number))
		data.tenants[tenantIndex] = tenant{number: number, nameSeed: nameSeed, firstKeyIndex: data.keyCount, keyCount: keyCounts[number]}
		data.keyCount += keyCounts[number]
		data.trafficShare += shares[number]
	}
	if workload.HasDerivedValues {
		data.popularity = newAliasTable(data.deriveKeys(workload, shares, keyCounts))
	} else {
		data.popularity = newAliasTable(data.allocateKeys(workload, shares))
	}
	return data
}

// allocateKeys returns the weight of each key.
func (d *dataset) allocateKeys(workload *Workload, shares []float64) []float64 {
	d.keys = make([]preloadedKey, d.keyCount)
	weights := make([]float64, d.keyCount)
	for tenantIndex := range d.tenants {
		owner := &d.tenants[tenantIndex]
		owner.keys = d.keys[owner.firstKeyIndex:][:owner.keyCount]
		// The shuffle scatters popular keys over the tenant's key range.
		keyShares := computeZipfShares(owner.keyCount, workload.KeyZipf)
		for rank, offset := range rand.New(rand.NewPCG(owner.nameSeed, 0)).Perm(owner.keyCount) {
			weights[owner.firstKeyIndex+offset] = shares[owner.number] * keyShares[rank]
			owner.keys[offset].tenantIndex = int32(tenantIndex)
		}
	}
	return weights
}

// distributeKeys gives each tenant one key, and the remaining keys in proportion to shares.
func distributeKeys(shares []float64, keyCount int) []int {
	counts := make([]int, len(shares))
	cumulativeShare, assignedCount := 0.0, 0
	for i, share := range shares {
		cumulativeShare += share
		cumulativeCount := int(math.Round(cumulativeShare * float64(keyCount-len(shares))))
		counts[i] = 1 + cumulativeCount - assignedCount
		assignedCount = cumulativeCount
	}
	return counts
}

// selectShardTenants assigns each tenant, busiest first, to the least loaded shard, and returns those of shard.
// One process thus sees every write of its keys, which checking requires.
func selectShardTenants(shares []float64, shard Shard) []int {
	loads := make([]float64, shard.Count)
	var numbers []int
	for number, share := range shares {
		owner := slices.Index(loads, slices.Min(loads))
		loads[owner] += share
		if owner == shard.Index {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

func (d *dataset) getPreloadedKey(keyIndex int) keyReference {
	var owner *tenant
	if d.keys != nil {
		owner = &d.tenants[d.keys[keyIndex].tenantIndex]
	} else {
		owner = &d.tenants[sort.Search(len(d.tenants), func(i int) bool { return d.tenants[i].firstKeyIndex > keyIndex })-1]
	}
	return keyReference{tenant: owner, index: keyIndex - owner.firstKeyIndex}
}

func (d *dataset) drawPopularKey(random *rand.Rand) keyReference {
	index := d.popularity.sample(random.Uint64())
	if d.keys != nil {
		return d.getPreloadedKey(index)
	}
	owner := &d.tenants[index]
	return keyReference{tenant: owner, index: permuteIndex(owner.derived.ranks.sample(random), owner.keyCount)}
}

// drawUniformKey draws a tenant by popularity, and one of its preloaded keys uniformly.
func (d *dataset) drawUniformKey(random *rand.Rand) keyReference {
	key := d.drawPopularKey(random)
	key.index = random.IntN(key.tenant.keyCount)
	return key
}

func (d *dataset) drawMissingKey(random *rand.Rand) keyReference {
	key := d.drawUniformKey(random)
	key.ordinal = missingOrdinal + random.IntN(missingOrdinal)
	return key
}

// insertKey registers a key that was never written.
func (d *dataset) insertKey(random *rand.Rand) keyReference {
	key := d.drawUniformKey(random)
	if d.pattern == patternSequential {
		key.index = key.tenant.keyCount - 1
	}
	predecessor := key.tenant.rememberKey(key.index)
	predecessor.insertedMutex.Lock()
	defer predecessor.insertedMutex.Unlock()
	predecessor.inserted = append(predecessor.inserted, &keyHistory{})
	key.ordinal = len(predecessor.inserted)
	return key
}

// findKey returns nil for a derived key that is not remembered.
func (t *tenant) findKey(index int) *preloadedKey {
	if t.derived != nil {
		return t.derived.findKey(index)
	}
	return &t.keys[index]
}

// rememberKey must precede every write of the key.
func (t *tenant) rememberKey(index int) *preloadedKey {
	if t.derived != nil {
		return t.derived.rememberKey(index)
	}
	return &t.keys[index]
}

// listRememberedKeys yields the keys that have a history in memory, in name order. No request may be in flight.
func (t *tenant) listRememberedKeys() iter.Seq2[keyReference, *keyHistory] {
	return func(yield func(keyReference, *keyHistory) bool) {
		yieldKeys := func(index int) bool {
			for key := (keyReference{tenant: t, index: index}); key.findHistory() != nil; key = key.getSuccessor() {
				if !yield(key, key.findHistory()) {
					return false
				}
			}
			return true
		}
		if t.derived != nil {
			slices.Values(slices.Sorted(maps.Keys(t.derived.remembered)))(yieldKeys)
		}
		for index := range t.keys {
			if !yieldKeys(index) {
				return
			}
		}
	}
}

// getHistory returns nil for a key that was never inserted. For a derived key that was never written, it returns a
// temporary history, which can check only an answer that arrived before the call.
func (k keyReference) getHistory() *keyHistory {
	history := k.findHistory()
	if history == nil && k.ordinal == 0 {
		return &k.tenant.derived.buildKey(k.index).history
	}
	return history
}

// findHistory returns nil unless the key has a history in memory.
func (k keyReference) findHistory() *keyHistory {
	predecessor := k.tenant.findKey(k.index)
	if predecessor == nil {
		return nil
	}
	if k.ordinal == 0 {
		return &predecessor.history
	}
	predecessor.insertedMutex.Lock()
	defer predecessor.insertedMutex.Unlock()
	if k.ordinal > len(predecessor.inserted) {
		return nil
	}
	return predecessor.inserted[k.ordinal-1]
}

// seekKey returns the first key at or after k in name order, or a nil history at the end of the tenant's keys.
func (k keyReference) seekKey() (keyReference, *keyHistory) {
	for ; k.index < k.tenant.keyCount; k.index, k.ordinal = k.index+1, 0 {
		if history := k.getHistory(); history != nil {
			return k, history
		}
	}
	return k, nil
}

// getSuccessor returns the position after k, which need not hold a key.
func (k keyReference) getSuccessor() keyReference {
	k.ordinal++
	return k
}

// appendName appends the key's name, which needs no percent-encoding.
func (d *dataset) appendName(buffer []byte, key keyReference) []byte {
	noise := mixBits(key.tenant.nameSeed + uint64(key.index))
	stride := math.MaxUint64 / uint64(key.tenant.keyCount)
	position := uint64(key.index)*stride + noise%stride
	switch d.pattern {
	case patternSequential:
		buffer = appendHex(append(buffer, "event-"...), uint64(key.index), 16)
	case patternPath:
		buffer = appendHex(append(buffer, "assets/"...), position>>56, 2)
		buffer = appendHex(append(buffer, '/'), position>>48, 2)
		buffer = appendHex(append(buffer, '/'), position, 12)
		buffer = appendHex(append(buffer, '-'), mixBits(noise), 12)
	default:
		buffer = appendHex(appendHex(buffer, position, 16), mixBits(noise), 16)
	}
	if key.ordinal > 0 {
		buffer = appendHex(append(buffer, '.'), uint64(key.ordinal), 8)
	}
	return buffer
}

func (d *dataset) describeKey(key keyReference) string {
	return fmt.Sprintf("tenant %d, key %q", key.tenant.number, d.appendName(nil, key))
}

func appendHex(buffer []byte, number uint64, digitCount int) []byte {
	for shift := 4 * (digitCount - 1); shift >= 0; shift -= 4 {
		buffer = append(buffer, "0123456789abcdef"[number>>shift&15])
	}
	return buffer
}
