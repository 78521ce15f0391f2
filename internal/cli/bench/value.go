package bench

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"sync"
)

const (
	stampBytes       = 8
	poolOffsetCount  = 8 << 20
	recentValueCount = 1 << 16
)

// value identifies the bytes of a value: its stamp, followed by the slice of the pool that the stamp selects.
// A value shorter than stampBytes holds only the low bytes of a stamp, and the others are zero.
type value struct {
	Stamp uint64
	Size  int32
}

func (v value) appendStamp(buffer []byte) []byte {
	return binary.LittleEndian.AppendUint64(buffer, v.Stamp)[:len(buffer)+min(int(v.Size), stampBytes)]
}

// valueSource draws the values of a workload. It is safe for concurrent use.
type valueSource struct {
	workload *Workload
	pool     []byte
	buckets  aliasTable
	// nonce differs in each run, so that the store cannot deduplicate against an earlier run with the same seed.
	nonce uint64

	mutex  sync.Mutex
	recent []value
}

func newValueSource(workload *Workload) *valueSource {
	weights := make([]float64, len(workload.ValueSizes))
	maxBytes := 0
	for i, bucket := range workload.ValueSizes {
		weights[i] = bucket.Weight
		maxBytes = max(maxBytes, bucket.MaxBytes)
	}
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], workload.Seed)
	pool := make([]byte, poolOffsetCount+maxBytes)
	_, _ = rand.NewChaCha8(seed).Read(pool) // Read never fails.
	return &valueSource{workload: workload, pool: pool, buckets: newAliasTable(weights), nonce: rand.Uint64()}
}

// getTail returns the bytes of v after its stamp, or nil if no value has v's size.
func (s *valueSource) getTail(v value) []byte {
	length := int(v.Size) - stampBytes
	if length <= 0 || length > len(s.pool)-poolOffsetCount {
		return nil
	}
	offset := int(v.Stamp % poolOffsetCount)
	return s.pool[offset : offset+length]
}

// drawValue returns a new value, or an earlier one with probability duplicate_fraction.
func (s *valueSource) drawValue(random *rand.Rand) value {
	if random.Float64() < s.workload.DuplicateFraction {
		if earlier, found := s.drawEarlierValue(random.Uint64()); found {
			return earlier
		}
	}
	return s.drawUniqueValue(random)
}

func (s *valueSource) drawUniqueValue(random *rand.Rand) value {
	bucket := s.workload.ValueSizes[s.buckets.sample(random.Uint64())]
	// Both bounds are shifted by 1, so that min_bytes may be 0.
	low, high := float64(bucket.MinBytes+1), float64(bucket.MaxBytes+1)
	size := int(math.Round(low*math.Pow(high/low, random.Float64()))) - 1
	drawn := value{Stamp: mixBits(random.Uint64() ^ s.nonce), Size: int32(size)}
	if size < stampBytes {
		drawn.Stamp &= 1<<(8*size) - 1
	}
	s.rememberValue(drawn)
	return drawn
}

func (s *valueSource) drawEarlierValue(random uint64) (earlier value, found bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.recent) == 0 {
		return value{}, false
	}
	return s.recent[random%uint64(len(s.recent))], true
}

// rememberValue makes v a candidate for duplicates. It evicts at random, so that some candidates are old.
func (s *valueSource) rememberValue(v value) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.recent) < recentValueCount {
		s.recent = append(s.recent, v)
	} else {
		s.recent[rand.IntN(recentValueCount)] = v
	}
}

// drawTTLSeconds returns 0 for a put without a TTL.
func (s *valueSource) drawTTLSeconds(random *rand.Rand) int32 {
	if random.Float64() >= s.workload.TTLFraction {
		return 0
	}
	low, high := s.workload.TTLSeconds[0], s.workload.TTLSeconds[1]
	return int32(low + random.IntN(high-low+1))
}
