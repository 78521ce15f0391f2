package bench

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/corvane/certkv/internal/cluster/affinity"
)

// dataset holds the tenants of one shard and everything that is known about their keys.
type dataset struct {
	pattern string
	tenants []tenant
	keys    []preloadedKey
	// popularity selects an index of keys. Its marginal distribution over tenants is the tenants' Zipf distribution.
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
	keys          []preloadedKey
	preference    affinity.Preference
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
	keyCount := 0
	for _, number := range numbers {
		keyCount += keyCounts[number]
	}
	data := &dataset{pattern: workload.KeyPattern, tenants: make([]tenant, len(numbers)), keys: make([]preloadedKey, keyCount)}
	weights := make([]float64, keyCount)
	first := 0
	for tenantIndex, number := range numbers {
		end := first + keyCounts[number]
		nameSeed := mixBits(mixBits(workload.Seed) + uint64(number))
		data.tenants[tenantIndex] = tenant{number: number, nameSeed: nameSeed, firstKeyIndex: first, keys: data.keys[first:end]}
		// The shuffle scatters popular keys over the tenant's key range.
		keyShares := computeZipfShares(end-first, workload.KeyZipf)
		for rank, offset := range rand.New(rand.NewPCG(nameSeed, 0)).Perm(end - first) {
			weights[first+offset] = shares[number] * keyShares[rank]
			data.keys[first+offset].tenantIndex = int32(tenantIndex)
		}
		data.trafficShare += shares[number]
		first = end
	}
	data.popularity = newAliasTable(weights)
	return data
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
	owner := &d.tenants[d.keys[keyIndex].tenantIndex]
	return keyReference{tenant: owner, index: keyIndex - owner.firstKeyIndex}
}

func (d *dataset) drawPopularKey(random *rand.Rand) keyReference {
	return d.getPreloadedKey(d.popularity.sample(random.Uint64()))
}

// drawUniformKey draws a tenant by popularity, and one of its preloaded keys uniformly.
func (d *dataset) drawUniformKey(random *rand.Rand) keyReference {
	key := d.drawPopularKey(random)
	key.index = random.IntN(len(key.tenant.keys))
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
		key.index = len(key.tenant.keys) - 1
	}
	predecessor := &key.tenant.keys[key.index]
	predecessor.insertedMutex.Lock()
	defer predecessor.insertedMutex.Unlock()
	predecessor.inserted = append(predecessor.inserted, &keyHistory{})
	key.ordinal = len(predecessor.inserted)
	return key
}

// getHistory returns nil for a key that was never inserted.
func (k keyReference) getHistory() *keyHistory {
	predecessor := &k.tenant.keys[k.index]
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
	for ; k.index < len(k.tenant.keys); k.index, k.ordinal = k.index+1, 0 {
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
	stride := math.MaxUint64 / uint64(len(key.tenant.keys))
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
