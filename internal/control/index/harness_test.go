package index

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/clocks"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/receipt"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/index/state"
)

const (
	// firstGroup owns every key at the start, and secondGroup none.
	firstGroup  = 2
	secondGroup = 3
	testTenant  = 7
	startTimeMs = 1_800_000_000_000
	testEpoch   = 10
	masterKey   = "master key"

	committed          = wire.WriteStatus_WRITE_STATUS_COMMITTED
	preconditionFailed = wire.WriteStatus_WRITE_STATUS_PRECONDITION_FAILED
	staleEpoch         = wire.WriteStatus_WRITE_STATUS_STALE_EPOCH
	notOwned           = wire.WriteStatus_WRITE_STATUS_NOT_OWNED
	deadlineExceeded   = wire.WriteStatus_WRITE_STATUS_DEADLINE_EXCEEDED
	tenantDeleted      = wire.WriteStatus_WRITE_STATUS_TENANT_DELETED
)

type testingT interface {
	require.TestingT
	Cleanup(func())
}

// manualRuntime runs tasks on the test's goroutine, in virtual time.
type manualRuntime struct {
	now   time.Time
	tasks []*manualTask
}

type manualTask struct {
	runtime  *manualRuntime
	name     string
	run      func()
	due      time.Time // zero if idle
	isPaused bool
}

func (r *manualRuntime) Now() time.Time { return r.now }

func (r *manualRuntime) NewTask(name string, run func()) consensus.Task {
	r.tasks = append(r.tasks, &manualTask{runtime: r, name: name, run: run})
	return r.tasks[len(r.tasks)-1]
}

func (r *manualRuntime) runDueTasks() (hasRun bool) {
	for _, task := range r.tasks {
		if !task.isPaused && !task.due.IsZero() && !task.due.After(r.now) {
			task.due, hasRun = time.Time{}, true
			task.run()
		}
	}
	return hasRun
}

func (r *manualRuntime) setPaused(name string, isPaused bool) {
	for _, task := range r.tasks {
		if task.name == name {
			task.isPaused = isPaused
		}
	}
}

func (t *manualTask) Schedule(delay time.Duration) {
	if due := t.runtime.now.Add(delay); t.due.IsZero() || due.Before(t.due) {
		t.due = due
	}
}

func (t *manualTask) Stop() { t.isPaused = true }

// testReplica is a leader whose log commits at once, and is applied by applyLog.
type testReplica struct {
	hasDiverged bool
	t           testingT
	runtime     *manualRuntime
	machine     *state.Machine
	store       *consensus.Store
	status      consensus.Status
	clockOffset time.Duration
	clockSpread time.Duration // between the two medians
	sampleLag   time.Duration
	// minorityClockOffset is that of the voter whose clock is no median.
	minorityClockOffset time.Duration
	independenceErr     error
	hasUnrecordedCopies bool
	// isApplyPaused keeps proposals in flight.
	isApplyPaused bool
	log           []consensus.Entry
	callbacks     []func(any, error) // of the last entries of log, which are not applied
	barrierCount  int
}

func (r *testReplica) Status() *consensus.Status { return &r.status }

func (r *testReplica) CheckIndependence() error { return r.independenceErr }

func (r *testReplica) HasUnrecordedCopies() bool { return r.hasUnrecordedCopies }

func (r *testReplica) HasDiverged() bool { return r.hasDiverged }

func (r *testReplica) ListSuccessors() []uint64 {
	return []uint64{consensus.MakeReplicaID(1, 2), consensus.MakeReplicaID(1, 3)}
}

func (r *testReplica) MedianTime() (lowerMillis, upperMillis int64, ok bool) {
	lower := r.runtime.now.Add(r.clockOffset - r.sampleLag)
	return lower.UnixMilli(), lower.Add(r.clockSpread).UnixMilli(), true
}

func (r *testReplica) GetMedianLagMs() int64 { return r.sampleLag.Milliseconds() }

func (r *testReplica) ReadVoterClocks() map[uint32]int64 {
	lowerMs, upperMs, _ := r.MedianTime()
	return map[uint32]int64{1: lowerMs, 2: upperMs, 3: r.runtime.now.Add(r.minorityClockOffset).UnixMilli()}
}

func (r *testReplica) ReadBarrier(done func(error)) {
	r.barrierCount++
	done(nil)
}

func (r *testReplica) Propose(data []byte, done func(any, error)) {
	r.log = append(r.log, consensus.Entry{Index: uint64(len(r.log) + 1), Data: data})
	r.callbacks = append(r.callbacks, done)
}

func (r *testReplica) applyLog() (hasApplied bool) {
	if r.isApplyPaused || len(r.callbacks) == 0 {
		return false
	}
	callbacks := r.callbacks
	r.callbacks = nil
	for index, result := range applyEntries(r.t, r.machine, r.store, r.log[len(r.log)-len(callbacks):]) {
		callbacks[index](result, nil)
	}
	return true
}

func applyEntries(t require.TestingT, m *state.Machine, database *consensus.Store, entries []consensus.Entry) (results []any) {
	batch := database.DB.NewBatch()
	for _, entry := range entries {
		result, err := m.Apply(batch, entry)
		require.NoError(t, err)
		results = append(results, result)
	}
	require.NoError(t, m.Commit(func() error { return batch.Commit(pebble.NoSync) }))
	require.NoError(t, batch.Close())
	return results
}

func newMemoryStore(t testingT) *consensus.Store {
	database, err := consensus.NewMemoryStore()
	require.NoError(t, err)
	t.Cleanup(database.Release)
	return database
}

// harness is one node that leads two groups. Storage nodes 1 to 4 are members of the only placement
// group, and 1 and 4 share a domain. Node 5 is no member.
type harness struct {
	// bodySizes has every body that a write has named.
	bodySizes    map[body.StorageID]uint32
	t            testingT
	runtime      *manualRuntime
	maps         *clustermap.Holder
	service      *Service
	replicas     map[uint32]*testReplica
	signers      map[uint32]*receipt.Signer
	requestCount uint64
	// The node's wall clock is localOffset ahead of runtime.now, and its monotonic clock stoppedTime behind.
	localOffset, stoppedTime, suspendedTime time.Duration
}

func newHarness(t testingT) *harness {
	return newHarnessWithStores(t, newMemoryStore(t), newMemoryStore(t))
}

func newHarnessWithStores(t testingT, stores ...*consensus.Store) *harness {
	h := &harness{
		t: t, runtime: &manualRuntime{now: time.UnixMilli(startTimeMs)}, maps: clustermap.NewHolder(),
		replicas: map[uint32]*testReplica{}, signers: map[uint32]*receipt.Signer{},
	}
	first := &clustermap.Map{Epoch: testEpoch, Nodes: map[uint32]*wire.Node{}, PlacementGroups: []*wire.PlacementGroup{{Prefix: 1, Members: []uint32{1, 2, 3, 4}, ChangedEpoch: 5}}}
	for id, domain := range map[uint32]string{1: "a", 2: "b", 3: "c", 4: "a", 5: "d"} {
		first.Nodes[id] = &wire.Node{Id: id, Domain: domain, Incarnation: uint64(id)}
		h.signers[id] = receipt.NewSigner(receipt.DeriveNodeKey([]byte(masterKey), id))
	}
	h.maps.Publish(first)
	h.service = NewService(Options{
		Maps: h.maps, Verifier: receipt.NewVerifier([]byte(masterKey)), Runtime: h.runtime, CoreCount: 1, Logger: slog.New(slog.DiscardHandler),
		ReadLocalClocks: h.readLocalClocks,
	})
	t.Cleanup(h.service.Close)
	for index, database := range stores {
		g := newGroup(h.service, uint32(firstGroup+index))
		replica := &testReplica{t: t, runtime: h.runtime, machine: g.machine, store: database}
		replica.status = consensus.Status{Term: 1, IsServingLeader: true, Membership: consensus.Membership{Voters: []uint64{1, 2, 3}}}
		require.NoError(t, g.machine.Restore(database))
		replica.log = make([]consensus.Entry, g.machine.GetSummary().AppliedIndex)
		for _, data := range BuildGenesisEntries(g.id, []*wire.Route{{GroupId: firstGroup}}) {
			replica.Propose(data, func(any, error) {})
		}
		h.replicas[g.id] = replica
		h.service.addGroup(g, replica)
		_, _ = g.readClock() // The first reading starts the clock.
	}
	h.runUntilIdle()
	return h
}

func (h *harness) readLocalClocks() clocks.Local {
	return clocks.Local{Now: h.runtime.now.Add(-h.stoppedTime), UnixMs: h.runtime.now.Add(h.localOffset).UnixMilli(), Suspended: h.suspendedTime}
}

// restartNodeClocks drops what the process knows of its own and the gateways' clocks.
func (h *harness) restartNodeClocks() {
	h.service.clocks = clocks.NewNode(h.readLocalClocks())
	for _, g := range *h.service.groups.Load() {
		g.clock = newGroupClock(g)
	}
}

func (h *harness) runUntilIdle() {
	for hasRun := true; hasRun; {
		hasRun = h.runtime.runDueTasks()
		for id := uint32(firstGroup); h.replicas[id] != nil; id++ {
			hasRun = h.replicas[id].applyLog() || hasRun
		}
	}
}

// advanceClock runs each task that becomes due at its time.
func (h *harness) advanceClock(duration time.Duration) {
	end := h.runtime.now.Add(duration)
	for h.runUntilIdle(); h.runtime.now.Before(end); h.runUntilIdle() {
		next := end
		for _, task := range h.runtime.tasks {
			if !task.isPaused && !task.due.IsZero() && task.due.Before(next) {
				next = task.due
			}
		}
		h.runtime.now = next
	}
}

// restart drops the group's memory, as a restart or a snapshot does.
func (h *harness) restart(groupID uint32) {
	replica := h.replicas[groupID]
	require.NoError(h.t, replica.machine.Restore(replica.store))
}

func (h *harness) publishMap(edit func(*clustermap.Map)) {
	next := *h.maps.Get()
	next.Epoch++
	edit(&next)
	h.maps.Publish(&next)
}

type future[R any] struct {
	h        *harness
	isDone   bool
	response *R
	err      error
}

func startCall[Q, R any](h *harness, method func(*Q, func(*R, error)), request *Q) *future[R] {
	f := &future[R]{h: h}
	method(request, func(response *R, err error) {
		require.False(h.t, f.isDone, "second reply")
		if page, isPage := any(response).(*wire.ListKeysResponse); isPage { // Its entries are recycled.
			response = any(page.CloneVT()).(*R)
		}
		f.isDone, f.response, f.err = true, response, err
	})
	return f
}

func (f *future[R]) waitForError() error {
	f.h.runUntilIdle()
	for attempt := 0; !f.isDone; attempt++ {
		require.Less(f.h.t, attempt, 1000, "no reply")
		f.h.advanceClock(time.Millisecond)
	}
	return f.err
}

func (f *future[R]) waitForResponse() *R {
	require.NoError(f.h.t, f.waitForError())
	return f.response
}

func call[Q, R any](h *harness, method func(*Q, func(*R, error)), request *Q) *R {
	return startCall(h, method, request).waitForResponse()
}

func makeKey(name string) []byte { return wire.AppendIndexKey(nil, testTenant, []byte(name)) }

func makeKeyNames(count int) (names []string) {
	for index := range count {
		names = append(names, fmt.Sprintf("key-%05d", index))
	}
	return names
}

func (h *harness) newDelete(name string) *wire.Write {
	h.requestCount++
	id := binary.BigEndian.AppendUint64(make([]byte, 8, state.RequestIDSize), h.requestCount)
	return &wire.Write{Key: makeKey(name), RequestId: id, DeadlineMs: h.getElapsedMs() + 10_000}
}

// GetElapsedMs returns the elapsed time of a group that has had one leader.
func (h *harness) getElapsedMs() int64 { return h.runtime.now.UnixMilli() - startTimeMs + 1 }

func (h *harness) newPut(name, value string) *wire.Write {
	if h.bodySizes == nil {
		h.bodySizes = map[body.StorageID]uint32{}
	}
	h.bodySizes[body.ComputeStorageID([]byte(value))] = uint32(len(value))
	write, hash := h.newDelete(name), body.Sum([]byte(value))
	write.Hash, write.Size = hash[:], uint32(len(value))
	return h.signWrite(write, h.maps.Get().Epoch, 1, 2)
}

func (h *harness) newExpiringPut(name string, ttl time.Duration) *wire.Write {
	write := h.newPut(name, name)
	write.TtlMs = ttl.Milliseconds()
	return write
}

func (h *harness) signWrite(write *wire.Write, epoch uint64, nodeIDs ...uint32) *wire.Write {
	write.Epoch, write.Receipts = epoch, nil
	for _, id := range nodeIDs {
		signature := h.signers[id].Sign(receipt.Claim{Incarnation: uint64(id), StorageID: body.StorageID(write.Hash), Size: write.Size, Epoch: epoch})
		write.Receipts = append(write.Receipts, &wire.Receipt{NodeId: id, Signature: signature[:]})
	}
	return write
}

func (h *harness) startCommit(groupID uint32, writes ...*wire.Write) *future[wire.CommitResponse] {
	return startCall(h, h.service.Commit, &wire.CommitRequest{GroupId: groupID, Writes: writes})
}

func (h *harness) requireStatus(expected wire.WriteStatus, groupID uint32, write *wire.Write) *wire.WriteResult {
	result := h.startCommit(groupID, write).waitForResponse().Results[0]
	require.Equal(h.t, expected.String(), result.Status.String())
	return result
}

// putKeys stores each name as its own value, in firstGroup.
func (h *harness) putKeys(names ...string) {
	var writes []*wire.Write
	for _, name := range names {
		writes = append(writes, h.newPut(name, name))
	}
	h.commitAll(writes)
}

func (h *harness) commitAll(writes []*wire.Write) {
	for chunk := range slices.Chunk(writes, maxRequestWriteCount) {
		for _, result := range h.startCommit(firstGroup, chunk...).waitForResponse().Results {
			require.Equal(h.t, committed, result.Status)
		}
	}
}

func (h *harness) startLookup(groupID uint32, name string) *future[wire.LookupResponse] {
	return startCall(h, h.service.Lookup, &wire.LookupRequest{GroupId: groupID, Keys: [][]byte{makeKey(name)}, CallerConfirmsTerm: true})
}

// getHead requires the group to own the key, and returns nil if the key is absent.
func (h *harness) getHead(groupID uint32, name string) *wire.Head {
	response := h.startLookup(groupID, name).waitForResponse()
	require.Empty(h.t, response.UnownedIndexes)
	return decodeHead(h.t, response.Heads[0])
}

func decodeHead(t require.TestingT, encoded []byte) *wire.Head {
	if len(encoded) == 0 {
		return nil
	}
	head := &wire.Head{}
	require.NoError(t, head.UnmarshalVT(encoded))
	return head
}

// listPage asks whichever group owns start.
func (h *harness) listPage(start []byte, limit uint32) (names []string, nextStart []byte) {
	for _, groupID := range []uint32{firstGroup, secondGroup} {
		response := call(h, h.service.ListKeys, &wire.ListKeysRequest{GroupId: groupID, Start: start, End: getTenantEnd(), Limit: limit})
		for entry, rest := wire.UnpackListEntry(nil, response.Entries); entry != nil; entry, rest = wire.UnpackListEntry(entry, rest) {
			names = append(names, string(entry.GetKey()))
		}
		if nextStart = response.NextStart; !slices.Equal(nextStart, start) {
			break
		}
	}
	require.NotEqual(h.t, start, nextStart, "no group owns start")
	return names, nextStart
}

func getTenantEnd() []byte { return wire.AppendIndexKey(nil, testTenant+1, nil) }

func (h *harness) listNames(start string, limit uint32) (names []string) {
	for next := makeKey(start); !slices.Equal(next, getTenantEnd()); {
		var page []string
		page, next = h.listPage(next, limit)
		require.LessOrEqual(h.t, len(page), int(limit))
		names = append(names, page...)
	}
	require.Equal(h.t, names, h.listInOrder(&wire.ListKeysRequest{Start: makeKey(start), End: getTenantEnd(), Limit: limit, IsReverse: true}))
	return names
}

func (h *harness) listReferences(groupID uint32) *wire.ListReferencesResponse {
	request := &wire.ListReferencesRequest{GroupId: groupID, Prefixes: []uint32{body.Prefix{}.Encode()}}
	return h.expandFingerprints(call(h, h.service.ListReferences, request))
}

func (h *harness) getFingerprintKey() *body.FingerprintKey {
	return new(body.FingerprintKey(h.service.options.Verifier.DeriveFingerprintKey()))
}

// expandFingerprints merges the bodies behind each list of fingerprints into its references, as a storage node does.
func (h *harness) expandFingerprints(response *wire.ListReferencesResponse) *wire.ListReferencesResponse {
	for index, fingerprints := range response.Fingerprints {
		response.References[index] = h.mergeFingerprints(response.References[index], fingerprints, body.FingerprintKey(response.FingerprintKey))
	}
	return response
}

func (h *harness) mergeFingerprints(references, fingerprints []byte, key body.FingerprintKey) []byte {
	known := map[body.Fingerprint][]byte{}
	for id, size := range h.bodySizes {
		known[key.ComputeFingerprint(id)] = binary.BigEndian.AppendUint32(id[:], size)
	}
	merged := slices.Collect(slices.Chunk(references, state.ReferenceSize))
	var previous []byte
	for fingerprint := range slices.Chunk(fingerprints, body.FingerprintSize) {
		require.Positive(h.t, slices.Compare(fingerprint, previous), "fingerprints must be distinct and in order")
		require.NotNil(h.t, known[body.Fingerprint(fingerprint)], "fingerprint %x", fingerprint)
		merged, previous = append(merged, known[body.Fingerprint(fingerprint)]), fingerprint
	}
	slices.SortFunc(merged, slices.Compare)
	return slices.Concat(slices.CompactFunc(merged, slices.Equal)...)
}

// readReferences is listReferences for one snapshot.
func (h *harness) readReferences(read *state.Snapshot) []byte {
	references, err := read.AppendReferences(nil, body.Prefix{})
	require.NoError(h.t, err)
	fingerprints, err := read.AppendFingerprints(nil, body.Prefix{}, nil)
	require.NoError(h.t, err)
	return h.mergeFingerprints(references, fingerprints, read.GetFingerprintKey())
}

// encodeReferences returns the reference list for the given distinct values.
func encodeReferences(values ...string) (references []byte) {
	var encoded [][]byte
	for _, value := range values {
		hash := body.Sum([]byte(value))
		encoded = append(encoded, binary.BigEndian.AppendUint32(hash[:], uint32(len(value))))
	}
	slices.SortFunc(encoded, slices.Compare)
	for _, reference := range encoded {
		references = append(references, reference...)
	}
	return references
}

func (h *harness) raiseFloor(groupID uint32, epoch uint64) {
	call(h, h.service.RaiseEpochFloor, &wire.RaiseEpochFloorRequest{GroupId: groupID, EpochFloor: epoch})
}

func (h *harness) getKeyCount(groupID uint32) uint64 {
	return call(h, h.service.GetGroupStats, &wire.GetGroupStatsRequest{GroupId: groupID}).KeyCount
}

// testMove sends the steps of a move, and records them so that a test can deliver them again.
type testMove struct {
	h              *harness
	number         uint64
	span           *wire.Span
	source, target uint32
	steps          []*wire.StepMoveRequest
	handover       *wire.Handover
}

func (h *harness) beginMove(number uint64, source, target uint32, start, end string) *testMove {
	move := &testMove{h: h, number: number, span: &wire.Span{Start: makeKey(start), End: makeKey(end)}, source: source, target: target}
	move.requirePhase(source, state.PhaseExporting)
	move.requirePhase(target, state.PhaseImporting)
	return move
}

func (m *testMove) sendStep(groupID uint32, phase wire.MovePhase, chunk *wire.MoveChunk) *wire.MoveProgress {
	step := &wire.StepMoveRequest{GroupId: groupID, Number: m.number, Span: m.span, Phase: phase, Chunk: chunk, Handover: m.handover}
	m.steps = append(m.steps, step)
	response := call(m.h, m.h.service.StepMove, step)
	if response.Handover != nil {
		m.handover = response.Handover
	}
	return response.Progress
}

func (m *testMove) requirePhase(groupID uint32, phase wire.MovePhase) {
	require.Equal(m.h.t, phase.String(), m.sendStep(groupID, phase, nil).Phase.String())
}

func (m *testMove) copyChunk() *wire.MoveChunk {
	cursor := m.sendStep(m.target, state.PhaseImporting, nil).Cursor
	chunk := call(m.h, m.h.service.ExportMove, &wire.ExportMoveRequest{GroupId: m.source, Number: m.number, Cursor: cursor})
	m.sendStep(m.target, state.PhaseImporting, chunk)
	return chunk
}

func (m *testMove) freezeAndCopy() {
	m.requirePhase(m.source, state.PhaseFrozen)
	for isFinal := false; !isFinal; {
		isFinal = m.copyChunk().IsFinal
	}
}

func (m *testMove) waitUntilSettled() {
	for attempt := 0; !state.IsSettled(m.h.getMove(m.source)) || !state.IsSettled(m.h.getMove(m.target)); attempt++ {
		require.Less(m.h.t, attempt, 1000, "the move does not settle")
		m.h.advanceClock(10 * time.Millisecond)
	}
}

func (m *testMove) finish() {
	m.freezeAndCopy()
	m.requirePhase(m.source, state.PhaseReleased)
	m.requirePhase(m.target, state.PhaseActive)
	m.waitUntilSettled()
}

func (h *harness) getMove(groupID uint32) *wire.MoveProgress {
	return h.replicas[groupID].machine.GetSummary().Ownership.Move
}
