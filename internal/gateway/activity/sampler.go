package activity

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/corvane/certkv/internal/gateway/limits"
)

const maxSampleCount = 512

type sample struct {
	tenantID uint64
	draw     uint32
	key      []byte // with a capacity of limits.MaxKeySize
}

// sampler keeps a uniform sample of the requests of an interval: those whose random draw has no bit of mask. The mask
// gains a bit whenever the sample is full, so a request rarely takes the mutex, and it never allocates.
type sampler struct {
	mask atomic.Uint32
	_    [60]byte // Every request reads the cache line of mask.

	mutex   sync.Mutex
	samples [maxSampleCount]sample
	count   int
}

func (s *sampler) allocateKeys() {
	for index := range s.samples {
		s.samples[index].key = make([]byte, 0, limits.MaxKeySize)
	}
}

func (s *sampler) offerKey(tenantID uint64, key []byte) {
	if draw := rand.Uint32(); draw&s.mask.Load() == 0 && len(key) > 0 && len(key) <= limits.MaxKeySize {
		s.addSample(tenantID, key, draw)
	}
}

func (s *sampler) addSample(tenantID uint64, key []byte, draw uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.count == maxSampleCount {
		s.halveRate()
	}
	if draw&s.mask.Load() == 0 && s.count < maxSampleCount {
		added := &s.samples[s.count]
		added.tenantID, added.draw, added.key = tenantID, draw, append(added.key[:0], key...)
		s.count++
	}
}

func (s *sampler) halveRate() {
	mask, keptCount := s.mask.Load()<<1|1, 0
	s.mask.Store(mask)
	for index := range s.count {
		if s.samples[index].draw&mask == 0 {
			s.samples[keptCount], s.samples[index] = s.samples[index], s.samples[keptCount]
			keptCount++
		}
	}
	s.count = keptCount
}

// takeEstimates starts the next interval.
func (s *sampler) takeEstimates() map[tenantKey]estimate {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	estimates, weight := make(map[tenantKey]estimate, s.count), uint64(s.mask.Load())+1
	for _, taken := range s.samples[:s.count] {
		id := tenantKey{taken.tenantID, string(taken.key)}
		estimates[id] = estimates[id].add(estimate{1, weight})
	}
	s.count = 0
	s.mask.Store(0)
	return estimates
}
