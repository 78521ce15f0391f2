package bench

import (
	"encoding/binary"
	"errors"
	"sync"

	"github.com/corvane/certkv/internal/cluster/body"
)

// derivedTenant computes each preloaded value from the index of its key, and remembers only the keys that were written
// or have an inserted successor. A key is remembered before its write is sent. So if it is not remembered when an
// answer arrives, only the preloaded value is correct.
type derivedTenant struct {
	// valueSeed plus a key's index is unique among all keys of the workload.
	valueSeed uint64
	ranks     zipfSampler

	mutex      sync.Mutex
	remembered map[int]*preloadedKey
}

// deriveKeys returns the weight of each tenant of the shard. shares and keyCounts describe those of all shards.
func (d *dataset) deriveKeys(workload *Workload, shares []float64, keyCounts []int) (weights []float64) {
	valueSeed, number := mixBits(workload.Seed), 0
	for tenantIndex := range d.tenants {
		owner := &d.tenants[tenantIndex]
		for ; number < owner.number; number++ {
			valueSeed += uint64(keyCounts[number])
		}
		ranks := newZipfSampler(owner.keyCount, workload.KeyZipf)
		owner.derived = &derivedTenant{valueSeed: valueSeed, ranks: ranks, remembered: map[int]*preloadedKey{}}
		weights = append(weights, shares[number])
	}
	return weights
}

func (t *derivedTenant) getValue(index int) value {
	return value{Stamp: mixBits(t.valueSeed + uint64(index)), Size: stampBytes}
}

// buildKey returns a key whose history is one put that settled before every request. Its version is unknown.
func (t *derivedTenant) buildKey(index int) *preloadedKey {
	content := t.getValue(index)
	hash := body.Sum(content.appendStamp(make([]byte, 0, stampBytes)))
	preload := write{
		Value: content, HashPrefix: binary.BigEndian.Uint64(hash[:]), Sequence: 1, SupersededAt: never, ExpiredAt: never,
	}
	return &preloadedKey{history: keyHistory{writes: []write{preload}, lastSequence: 1, firstPresentAt: 1}}
}

func (t *derivedTenant) findKey(index int) *preloadedKey {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.remembered[index]
}

func (t *derivedTenant) rememberKey(index int) *preloadedKey {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	key := t.remembered[index]
	if key == nil {
		key = t.buildKey(index)
		t.remembered[index] = key
	}
	return key
}

// forgetPreloadedKey follows each attempt to preload a key. It keeps a key that has had an attempt with an unknown
// outcome, because that attempt may still take effect.
func (t *derivedTenant) forgetPreloadedKey(index int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if key := t.remembered[index]; key != nil && len(key.history.writes[key.history.supersededCount:]) == 1 && key.history.lastSequence == 2 {
		delete(t.remembered, index)
	}
}

// DerivedKeys describes the preloaded keys of a workload with derived_values, for programs that store them without puts.
// Tenants are numbered from 0, as the lines of Options.TokensPath. It is safe for concurrent use.
type DerivedKeys struct{ data *dataset }

// NewDerivedKeys requires a result of LoadWorkload.
func NewDerivedKeys(workload *Workload) (DerivedKeys, error) {
	if !workload.HasDerivedValues {
		return DerivedKeys{}, errors.New("the workload has derived_values=false; expected true")
	}
	return DerivedKeys{newDataset(workload, Shard{Count: 1})}, nil
}

// CountKeys returns the number of a tenant's keys.
func (k DerivedKeys) CountKeys(tenantNumber int) int { return k.data.tenants[tenantNumber].keyCount }

// AppendName appends the name of a key. A tenant's names ascend with index.
func (k DerivedKeys) AppendName(buffer []byte, tenantNumber, index int) []byte {
	return k.data.appendName(buffer, keyReference{tenant: &k.data.tenants[tenantNumber], index: index})
}

// AppendValue appends the value of a key, which no other key of the workload has.
func (k DerivedKeys) AppendValue(buffer []byte, tenantNumber, index int) []byte {
	return k.data.tenants[tenantNumber].derived.getValue(index).appendStamp(buffer)
}
