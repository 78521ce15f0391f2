package index

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane/certkv/internal/cluster/wire"
)

const (
	// WriteCost is the load of a write, in reads: it is applied on every replica.
	WriteCost         = 32
	listedKeysPerRead = 16
	// One key is sampled per sampledLoad reads or their equivalent in writes, so samples weigh the same.
	sampledLoad    = 4 * WriteCost
	maxSampleCount = 2048
	// rateSmoothing is the time constant of the measured rates.
	rateSmoothing = 5 * time.Second
)

type loadSample struct {
	key     []byte
	isWrite bool
}

// loadSampler measures a leader's request rates, and keeps a sample of its recent keys.
type loadSampler struct {
	readCount, writeCount atomic.Uint64

	mutex                           sync.Mutex
	samples                         []loadSample // oldest first
	updated                         time.Time
	lastReadCount, lastWriteCount   uint64
	readsPerSecond, writesPerSecond float64
}

func (l *loadSampler) recordReads(keys [][]byte) { l.record(&l.readCount, sampledLoad, keys, false) }

// recordList counts a page as one read per listedKeysPerRead keys, all at its first key.
func (l *loadSampler) recordList(entries []byte, keyCount int) {
	if first, _ := wire.UnpackListEntry(nil, entries); first != nil {
		l.recordReads(slices.Repeat([][]byte{first.GetIndexKey()}, 1+keyCount/listedKeysPerRead))
	}
}

func (l *loadSampler) recordWrites(keys [][]byte) {
	l.record(&l.writeCount, sampledLoad/WriteCost, keys, true)
}

func (l *loadSampler) record(counter *atomic.Uint64, period uint64, keys [][]byte, isWrite bool) {
	count := uint64(len(keys))
	previous := counter.Add(count) - count
	for index := period - 1 - previous%period; index < count; index += period {
		l.mutex.Lock()
		if len(l.samples) == maxSampleCount {
			l.samples = l.samples[1:]
		}
		l.samples = append(l.samples, loadSample{bytes.Clone(keys[index]), isWrite})
		l.mutex.Unlock()
	}
}

func (l *loadSampler) reset(now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.samples, l.updated, l.readsPerSecond, l.writesPerSecond = nil, now, 0, 0
	l.lastReadCount, l.lastWriteCount = l.readCount.Load(), l.writeCount.Load()
}

func (l *loadSampler) updateRates(now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	readCount, writeCount := l.readCount.Load(), l.writeCount.Load()
	smooth := func(rate float64, count uint64) float64 {
		return (rate*rateSmoothing.Seconds() + float64(count)) / (rateSmoothing + now.Sub(l.updated)).Seconds()
	}
	l.readsPerSecond, l.writesPerSecond = smooth(l.readsPerSecond, readCount-l.lastReadCount), smooth(l.writesPerSecond, writeCount-l.lastWriteCount)
	l.updated, l.lastReadCount, l.lastWriteCount = now, readCount, writeCount
}

func (l *loadSampler) getRates() (readsPerSecond, writesPerSecond float64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.readsPerSecond, l.writesPerSecond
}

func (l *loadSampler) listSamples() []loadSample {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.samples)
}
