package main

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sort"
	"sync"
	"sync/atomic"
)

type workloadKind int

const (
	getKind workloadKind = iota
	// putKind inserts new keys.
	putKind
	// mixedKind has 93% gets, 6% overwrites, 0.5% deletes and 0.5% lists, with the value sizes of workloads/mixed.json.
	mixedKind
)

type workload struct {
	name string
	kind workloadKind
	// valueSize is 0 for mixedKind. For putKind, keyCount limits the keys of one measurement, and so the disk use.
	valueSize, keyCount, maxWorkerCount int
	// isUncached selects uniform gets, small server caches and eviction from the page cache. Other gets follow Zipf 0.99.
	isUncached bool
}

var workloads = []workload{
	{"mix", mixedKind, 0, 50_000, 1024, false},
	{"get-1k", getKind, 1 << 10, 100_000, 1024, false},
	{"put-1k", putKind, 1 << 10, 500_000, 1024, false},
	{"get-64k", getKind, 64 << 10, 10_000, 1024, false},
	{"put-64k", putKind, 64 << 10, 10_000, 256, false},
	{"get-4m", getKind, 4 << 20, 200, 64, false},
	{"put-4m", putKind, 4 << 20, 160, 16, false},
	{"uncached-64k", getKind, 64 << 10, 32_000, 256, true},
	{"uncached-4m", getKind, 4 << 20, 500, 16, true},
}

func (w workload) hasSmallValues() bool { return w.valueSize <= 1<<10 }

const (
	listLimit    = 100
	maxValueSize = 4 << 20
	// One in this many writes of mixedKind is a delete.
	deletePeriod = 13
	// One in this many inserted keys is read back.
	verificationPeriod = 16
)

var errNotFound = errors.New("key not found")

// A store is used by one worker at a time.
type store interface {
	// getValue returns errNotFound for an absent key. The result may use the memory of buffer.
	getValue(ctx context.Context, key string, buffer *bytes.Buffer) ([]byte, error)
	putValue(ctx context.Context, key string, value []byte) error
}

// An orderedStore also has the other operations of mixedKind.
type orderedStore interface {
	deleteKey(ctx context.Context, key string) error
	// listKeys returns the first listLimit keys after startKey. They are all before endKey, which spares etcd a scan of the rest.
	listKeys(ctx context.Context, startKey, endKey string) ([]string, error)
}

type worker struct {
	store
	response bytes.Buffer
	value    []byte
}

type operation func(context.Context, *worker) error

// A dataSet generates operations and checks their results. A key's index and version determine its value, or its absence.
type dataSet struct {
	workload
	keys              []keyState
	insertCount       atomic.Int64
	cumulativeWeights []float64
	randomBytes       []byte
}

// A read may return any version from the acknowledged one at its start to the started one at its end.
type keyState struct {
	writeMutex                          sync.Mutex
	startedVersion, acknowledgedVersion atomic.Uint64
}

func newDataSet(w workload) *dataSet {
	d := &dataSet{workload: w, keys: make([]keyState, w.keyCount), randomBytes: make([]byte, 2*maxValueSize)}
	cryptorand.Read(d.randomBytes)
	exponent, sum := 0.99, 0.0
	if w.isUncached {
		exponent = 0
	}
	for index := range w.keyCount {
		sum += math.Pow(float64(index+1), -exponent)
		d.cumulativeWeights = append(d.cumulativeWeights, sum)
	}
	return d
}

func formatKey(index int) string { return fmt.Sprintf("key%09d", index) }

func isDeleted(index int, version uint64) bool {
	return version > 0 && (uint64(index)+version)%deletePeriod == 0
}

func (d *dataSet) getValueSize(index int) int {
	if d.kind != mixedKind {
		return d.valueSize
	}
	// Multiples of irrational numbers are evenly distributed, also over the few keys that get most requests.
	_, bucket := math.Modf(float64(index) * math.Phi)
	_, position := math.Modf(float64(index) * math.Sqrt2)
	minSize, maxSize := 200.0, 2048.0
	if bucket >= 0.95 {
		minSize, maxSize = 64<<10, 1<<20
	} else if bucket >= 0.7 {
		minSize, maxSize = 2<<10, 64<<10
	}
	return int(minSize * math.Pow(maxSize/minSize, position))
}

// buildValue returns unique, incompressible bytes in the memory of w.
func (d *dataSet) buildValue(w *worker, index int, version uint64) []byte {
	w.value = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(w.value[:0], uint64(index)), version)
	offset := rand.NewPCG(uint64(index), version).Uint64() % maxValueSize
	w.value = append(w.value, d.randomBytes[offset:][:d.getValueSize(index)-len(w.value)]...)
	return w.value
}

func (d *dataSet) newOperation(maxInsertCount int) operation {
	if d.kind == putKind {
		return d.newInserter(maxInsertCount)
	}
	return func(ctx context.Context, w *worker) error {
		switch draw := rand.Float64(); {
		case d.kind == getKind || draw < 0.93:
			return d.readKey(ctx, w, sort.SearchFloat64s(d.cumulativeWeights, rand.Float64()*d.cumulativeWeights[d.keyCount-1]))
		case draw < 0.995:
			return d.writeKey(ctx, w, rand.IntN(d.keyCount))
		default:
			return d.readPage(ctx, w, rand.IntN(d.keyCount))
		}
	}
}

// newInserter returns an operation that puts version 0 of the next count keys.
func (d *dataSet) newInserter(count int) operation {
	var startedCount atomic.Int64
	return func(ctx context.Context, w *worker) error {
		if startedCount.Add(1) > int64(count) {
			return errDone
		}
		index := int(d.insertCount.Add(1) - 1)
		return w.putValue(ctx, formatKey(index), d.buildValue(w, index, 0))
	}
}

// newInsertVerifier returns an operation that reads back a sample of the last count inserted keys.
func (d *dataSet) newInsertVerifier(count int64) operation {
	var nextIndex atomic.Int64
	nextIndex.Store(d.insertCount.Load() - count)
	return func(ctx context.Context, w *worker) error {
		index := nextIndex.Add(verificationPeriod) - verificationPeriod
		if index >= d.insertCount.Load() {
			return errDone
		}
		return d.verifyKey(ctx, w, int(index), &keyState{})
	}
}

func (d *dataSet) readKey(ctx context.Context, w *worker, index int) error {
	return d.verifyKey(ctx, w, index, &d.keys[index])
}

func (d *dataSet) verifyKey(ctx context.Context, w *worker, index int, state *keyState) error {
	minVersion := state.acknowledgedVersion.Load()
	w.response.Reset()
	value, err := w.getValue(ctx, formatKey(index), &w.response)
	isAbsent := errors.Is(err, errNotFound)
	if err != nil && !isAbsent {
		return err
	}
	maxVersion := state.startedVersion.Load()
	for version := minVersion; version <= maxVersion; version++ {
		if isDeleted(index, version) == isAbsent && (isAbsent || bytes.Equal(value, d.buildValue(w, index, version))) {
			return nil
		}
	}
	return fmt.Errorf("wrong answer: get %s returned %d bytes (absent=%t), expected a version from %d to %d",
		formatKey(index), len(value), isAbsent, minVersion, maxVersion)
}

func (d *dataSet) writeKey(ctx context.Context, w *worker, index int) error {
	state := &d.keys[index]
	state.writeMutex.Lock()
	defer state.writeMutex.Unlock()
	version := state.startedVersion.Add(1)
	var err error
	if isDeleted(index, version) {
		err = w.store.(orderedStore).deleteKey(ctx, formatKey(index))
	} else {
		err = w.putValue(ctx, formatKey(index), d.buildValue(w, index, version))
	}
	if err == nil {
		state.acknowledgedVersion.Store(version)
	}
	return err
}

// readPage checks that each listed key may have existed during the request, and that each omitted key may have been absent.
func (d *dataSet) readPage(ctx context.Context, w *worker, startIndex int) error {
	states := d.keys[startIndex+1 : min(startIndex+1+2*listLimit, d.keyCount)]
	minVersions := make([]uint64, len(states))
	for offset := range states {
		minVersions[offset] = states[offset].acknowledgedVersion.Load()
	}
	keys, err := w.store.(orderedStore).listKeys(ctx, formatKey(startIndex), formatKey(startIndex+1+len(states)))
	if err != nil {
		return err
	}
	matchCount := 0
	for offset := 0; offset < len(states) && matchCount < listLimit; offset++ {
		index, version := startIndex+1+offset, minVersions[offset]
		isListed := matchCount < len(keys) && keys[matchCount] == formatKey(index)
		for version <= states[offset].startedVersion.Load() && isDeleted(index, version) == isListed {
			version++
		}
		if version > states[offset].startedVersion.Load() {
			return fmt.Errorf("wrong answer: list after %s: listed=%t for %s", formatKey(startIndex), isListed, formatKey(index))
		}
		if isListed {
			matchCount++
		}
	}
	if matchCount < len(keys) {
		return fmt.Errorf("wrong answer: list after %s: unexpected key %s", formatKey(startIndex), keys[matchCount])
	}
	return nil
}
