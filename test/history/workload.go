package history

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	// MaxValueSize is the API's limit on a value.
	MaxValueSize = 25 << 20

	defaultMaxActiveTasks = 512
	hotKeysPerTenant      = 3
	// These two bound the cost of the linearizability search, which is exponential in the first and
	// quadratic in the second. A hot key is replaced by a new one after maxOperationsPerHotKey.
	maxConcurrencyPerHotKey = 6
	maxOperationsPerHotKey  = 1500
	// Keys are created under a prefix that changes every keysPerPrefix keys, which bounds a scan.
	keysPerPrefix = 120
	valuePoolSize = 8
)

// Workload is a skewed, open-loop mix of short tasks, each a few requests on one key.
type Workload struct {
	// HasPartialGets makes a quarter of the gets HEAD or Range requests. It needs NativeDriver.
	HasPartialGets bool
	// HasNativeTasks adds copies, puts by hash, renewals, prefix deletes and streams, which only the native API has.
	HasNativeTasks bool
	// CachedGetPercent is the share of the whole gets that permit staleness. It needs edge processes.
	CachedGetPercent int
	// WideSizePercent is the share of values whose size is log-uniform from 2 KiB to 8 MiB, 1 MiB on average.
	WideSizePercent int
	// MaxActiveTasks bounds the tasks that have started and do not sleep.
	MaxActiveTasks int

	recorder *Recorder
	seed     uint64
	tenants  []*tenantState
	// poolValueIDs identify the values that many keys share, for the race between deduplication and collection.
	poolValueIDs    [valuePoolSize]atomic.Uint64
	lastValueID     atomic.Uint64
	running         sync.WaitGroup
	activeTaskCount atomic.Int64
}

type tenantState struct {
	name  string
	mutex sync.Mutex
	// keyCount counts the keys created; writeOnceKeys are those that later tasks read or delete.
	keyCount       int
	writeOnceKeys  []string
	hotKeys        [hotKeysPerTenant]*hotKey
	incrementCount atomic.Int64
	streamKeys     [streamKeysPerTenant]atomic.Pointer[streamKey]
}

type hotKey struct {
	name           string
	operationCount int
	concurrency    atomic.Int32
	// lastVersion is the version in the latest reply, which conditional writes expect.
	lastVersion atomic.Uint64
}

// NewWorkload returns a workload whose tasks and values are determined by seed.
func NewWorkload(recorder *Recorder, seed uint64) *Workload {
	workload := &Workload{MaxActiveTasks: defaultMaxActiveTasks, recorder: recorder, seed: seed}
	for _, name := range recorder.GetTenants() {
		workload.tenants = append(workload.tenants, &tenantState{name: name})
	}
	for i := range workload.poolValueIDs {
		workload.poolValueIDs[i].Store(workload.lastValueID.Add(1))
	}
	return workload
}

// Run starts tasksPerSecond tasks until ctx ends, and returns when the last request has completed.
// Tasks start on schedule whether or not earlier ones are blocked by a fault, and are dropped beyond MaxActiveTasks.
func (w *Workload) Run(ctx context.Context, tasksPerSecond int) (startedCount, droppedCount int) {
	defer w.running.Wait()
	limiter := rate.NewLimiter(rate.Limit(tasksPerSecond), 1+tasksPerSecond/20)
	for limiter.Wait(ctx) == nil {
		if w.tryStartTask(ctx, startedCount+droppedCount) {
			startedCount++
		} else {
			droppedCount++
		}
	}
	return startedCount, droppedCount
}

// MeasureSaturation keeps MaxActiveTasks active, and returns the rates of tasks and of answered requests after warmUp.
func (w *Workload) MeasureSaturation(ctx context.Context, warmUp, duration time.Duration) (tasksPerSecond, requestsPerSecond int) {
	start := w.recorder.GetTime() + warmUp
	ctx, cancel := context.WithTimeout(ctx, warmUp+duration)
	defer cancel()
	var taskCount, requestCount float64
	for taskID := 0; ctx.Err() == nil; {
		if !w.tryStartTask(ctx, taskID) {
			time.Sleep(time.Millisecond)
		} else if taskID++; w.recorder.GetTime() >= start {
			taskCount++
		}
	}
	w.running.Wait()
	for _, operation := range w.recorder.GetHistory().Operations {
		for _, attempt := range operation.Attempts {
			if attempt.Outcome.isDefinite() && attempt.Return >= start && attempt.Return < start+duration {
				requestCount++
			}
		}
	}
	return int(taskCount / duration.Seconds()), int(requestCount / duration.Seconds())
}

func (w *Workload) tryStartTask(ctx context.Context, taskID int) bool {
	if w.activeTaskCount.Load() >= int64(w.MaxActiveTasks) {
		return false
	}
	w.activeTaskCount.Add(1)
	w.running.Go(func() {
		defer w.activeTaskCount.Add(-1)
		random := rand.New(rand.NewPCG(w.seed, uint64(taskID)))
		// The smaller of two draws: the first tenant is the busiest, and none is idle.
		tenant := w.tenants[min(random.IntN(len(w.tenants)), random.IntN(2*len(w.tenants)))]
		(&task{workload: w, recorder: w.recorder, tenant: tenant, random: random}).runTask(ctx)
	})
	return true
}

// MakeValue returns size pseudorandom bytes determined by seed and valueID.
func MakeValue(seed, valueID uint64, size int) []byte {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], seed)
	binary.LittleEndian.PutUint64(key[8:], valueID)
	value := make([]byte, size)
	_, _ = rand.NewChaCha8(key).Read(value) // Never fails.
	return value
}

// makePoolValue makes every second value large enough for its puts to share one body.
func (w *Workload) makePoolValue(valueID uint64) []byte {
	const maxUnsharedSize = 8 << 10
	value := w.makeValueByID(valueID)
	if valueID%2 == 0 && len(value) <= maxUnsharedSize {
		return MakeValue(w.seed, valueID, len(value)+maxUnsharedSize)
	}
	return value
}

// makeValueByID derives the size from valueID too, so that a pool value is the same each time.
func (w *Workload) makeValueByID(valueID uint64) []byte {
	random := rand.New(rand.NewPCG(^w.seed, valueID))
	size := 200 + random.IntN(2000)
	switch draw := random.IntN(10000); {
	case draw < 1:
		size = MaxValueSize
	case draw < 15:
		size = 1<<20 + random.IntN(2<<20)
	case draw < 300:
		size = 16<<10 + random.IntN(128<<10)
	case draw < 300+100*w.WideSizePercent:
		size = int(math.Exp2(11 + 12*random.Float64()))
	}
	return MakeValue(w.seed, valueID, size)
}

func formatPrefix(keyIndex int) string {
	return fmt.Sprintf("%s%05d/", workloadPrefix, keyIndex/keysPerPrefix)
}

func isHotKey(key string) bool { return strings.Contains(key, "-hot-") }

// createKeyLocked puts a random part first, so that new keys appear before and after a scan's cursor.
func (s *tenantState) createKeyLocked(random *rand.Rand, purpose string) string {
	s.keyCount++
	return fmt.Sprintf("%s%03x-%s-%d", formatPrefix(s.keyCount), random.IntN(1<<12), purpose, s.keyCount)
}

func (s *tenantState) createKey(random *rand.Rand, purpose string) string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.createKeyLocked(random, purpose)
}

func (s *tenantState) addWriteOnceKey(key string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.writeOnceKeys = append(s.writeOnceKeys, key)
}

// chooseRecentIndex returns an index below count, half the time one of the last keysPerPrefix.
func chooseRecentIndex(random *rand.Rand, count int) int {
	if random.IntN(2) == 0 {
		return count - 1 - random.IntN(min(count, keysPerPrefix))
	}
	return random.IntN(count)
}

func (s *tenantState) chooseWriteOnceKey(random *rand.Rand) string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.writeOnceKeys) == 0 {
		return workloadPrefix + "-unwritten"
	}
	return s.writeOnceKeys[chooseRecentIndex(random, len(s.writeOnceKeys))]
}

func (s *tenantState) choosePrefix(random *rand.Rand) string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return formatPrefix(chooseRecentIndex(random, s.keyCount+1))
}

// acquireHotKey returns nil if the chosen key is at its concurrency limit. The caller decrements concurrency.
func (s *tenantState) acquireHotKey(random *rand.Rand) *hotKey {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := random.IntN(1 + random.IntN(hotKeysPerTenant))
	key := s.hotKeys[index]
	if key == nil || key.operationCount >= maxOperationsPerHotKey {
		key = &hotKey{name: s.createKeyLocked(random, "hot")}
		s.hotKeys[index] = key
	}
	if key.concurrency.Load() >= maxConcurrencyPerHotKey {
		return nil
	}
	key.operationCount++
	key.concurrency.Add(1)
	return key
}
