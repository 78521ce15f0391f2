package storage

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/storage/reconcile"
	"github.com/corvane/certkv/internal/storage/segment"
)

const (
	lowGroupID  = 2 // owns the keys before "m"
	highGroupID = 3

	listsPerPass = 2
)

var (
	errUnreachable = errors.New("unreachable")
	replicaIDs     = []uint64{101, 102, 103}
)

// testCluster runs the production Service and Reconciler of several nodes on one goroutine, against a
// scripted root group and two scripted index groups. Nodes 1 to 3 are the initial members.
type testCluster struct {
	t       testing.TB
	now     time.Time
	current *clustermap.Map
	nodes   map[uint32]*testNode
	groups  map[uint32]*testGroup
	// afterSnapshot runs between a group's snapshot and its response.
	afterSnapshot func(groupID uint32)
}

type testHead struct {
	id   body.StorageID
	size uint32
}

type testGroup struct {
	epochFloor    uint64
	spans         []*wire.Span
	heads         map[string]testHead
	isUnreachable bool
	busyCount     int // calls that it has yet to refuse
	callCount     int
	maxPrefixes   int // per response; 0 is unlimited
	editResponse  func(*wire.ListReferencesResponse)

	// commits has the body of each put by the floor under which it was applied. forgetfulNodeIDs have lost them.
	commits          map[uint64][]testHead
	forgetfulNodeIDs []uint32
	// fingerprintKey, unless nil, makes full lists have fingerprints, also of unownedHeads.
	fingerprintKey *body.FingerprintKey
	unownedHeads   []testHead
	fullListCount  int

	damagedNodeID      uint32 // its replica lists no reference
	unreachableNodeIDs []uint32
}

type testNode struct {
	*Service
	cluster        *testCluster
	id             uint32
	maps           *clustermap.Holder
	store          *memoryStore
	history        memoryHistory
	isLagging      bool // it receives no map
	isPaused       bool // fetches from it time out
	fetchCount     int
	matchedBytes   int // of its answers to MatchFingerprints
	busyMatchCount int // the number of MatchFingerprints calls to refuse
	// refusedMatchSizes and refusedAuditMarks have the bytes of fingerprints and IsAudit of each of those calls.
	refusedMatchSizes []int
	refusedAuditMarks []bool
	onFetch           func(attachment []byte)

	damagedRootNodeID uint32 // its root replica has the node's map, whatever that is
}

type nodeLister struct {
	*testCluster
	caller *testNode
}

func (l nodeLister) ListHoldings(_ context.Context, nodeIDs []uint32, _ time.Duration) (*wire.Holdings, uint32, error) {
	current := l.current
	if nodeIDs[0] == l.caller.damagedRootNodeID {
		current = l.caller.maps.Get()
	}
	return current.ListHoldings(l.caller.id), nodeIDs[0], nil
}

// newTestCluster returns groups that list fingerprints, each with its own key, if the test has that word in its name.
func newTestCluster(t testing.TB, nodeCount uint32) *testCluster {
	c := &testCluster{t: t, now: time.Unix(1e9, 0), nodes: map[uint32]*testNode{}, groups: map[uint32]*testGroup{
		lowGroupID:  {epochFloor: 1, spans: []*wire.Span{{End: []byte("m")}}, heads: map[string]testHead{}},
		highGroupID: {epochFloor: 1, spans: []*wire.Span{{Start: []byte("m")}}, heads: map[string]testHead{}},
	}}
	if strings.Contains(t.Name(), "Fingerprint") {
		c.groups[lowGroupID].fingerprintKey, c.groups[highGroupID].fingerprintKey = &body.FingerprintKey{1}, &body.FingerprintKey{2}
	}
	c.current = &clustermap.Map{
		Epoch: 1, EpochFloor: 1, History: newConfirmedHistory(1, 1), Nodes: map[uint32]*wire.Node{},
		Groups:          map[uint32]*wire.Group{lowGroupID: {Id: lowGroupID, ReplicaIds: replicaIDs}, highGroupID: {Id: highGroupID, ReplicaIds: replicaIDs}},
		PlacementGroups: []*wire.PlacementGroup{{Prefix: body.Prefix{}.Encode(), Members: []uint32{1, 2, 3}, ChangedEpoch: 1}},
	}
	c.current.Groups[clustermap.RootGroupID] = &wire.Group{Id: clustermap.RootGroupID, ReplicaIds: replicaIDs}
	for id := uint32(1); id <= nodeCount; id++ {
		c.current.Nodes[id] = &wire.Node{Id: id, Role: wire.Role_ROLE_STORAGE, Domain: string(rune('a' + id))}
	}
	for id := range c.current.Nodes {
		c.nodes[id] = &testNode{cluster: c, id: id, maps: clustermap.NewHolder(), store: &memoryStore{bodies: map[body.StorageID][]byte{}}}
		c.nodes[id].history.point = c.current.GetPoint()
		c.nodes[id].startService()
	}
	return c
}

func (n *testNode) startService() {
	n.maps.Publish(n.cluster.current)
	n.Service = NewService(ServiceConfig{
		NodeID: n.id, Incarnation: n.cluster.current.Epoch, ReceiptKey: []byte{byte(n.id)}, Maps: n.maps, Store: n.store, History: &n.history,
		Lister: nodeLister{n.cluster, n}, Source: n.cluster, Runtime: n.cluster, Logger: slog.New(slog.DiscardHandler),
	})
	n.PinAll(n.maps.Get())
}

// restart loses the node's pins, and registers a new incarnation in a new epoch.
func (n *testNode) restart() {
	n.cluster.publishMap(nil)
	n.startService()
}

func (c *testCluster) Now() time.Time { return c.now }

func (c *testCluster) Sleep(ctx context.Context, duration time.Duration) bool {
	c.now = c.now.Add(duration)
	return ctx.Err() == nil
}

func (c *testCluster) RunAll(count, _ int, task func(int)) {
	for index := range count {
		task(index)
	}
}

func (c *testCluster) ListReferences(_ context.Context, nodeIDs []uint32, request *wire.ListReferencesRequest, timeout time.Duration) (reconcile.ReplicaResponse, error) {
	group := c.groups[request.GroupId]
	nodeIDs = slices.DeleteFunc(slices.Clone(nodeIDs), func(nodeID uint32) bool { return slices.Contains(group.unreachableNodeIDs, nodeID) })
	if group.callCount++; group.isUnreachable || len(nodeIDs) == 0 {
		c.now = c.now.Add(timeout)
		return reconcile.ReplicaResponse{}, errUnreachable
	}
	if request.OmitsUnownedKeys && c.groups[lowGroupID].fingerprintKey == nil {
		return reconcile.ReplicaResponse{}, rpc.Errorf(rpc.CodeInvalid, "release 33871786 does not know omits_unowned_keys")
	}
	if group.busyCount > 0 {
		group.busyCount--
		return reconcile.ReplicaResponse{}, rpc.Errorf(rpc.CodeBusy, "queue is full")
	}
	heads := slices.SortedFunc(maps.Values(group.heads), func(a, b testHead) int { return bytes.Compare(a.id[:], b.id[:]) })
	response := &wire.ListReferencesResponse{EpochFloor: group.epochFloor, OwnedSpans: group.spans}
	if request.RecentFloor == 0 {
		group.fullListCount++
	} else {
		heads, response.LacksRecentCommits = nil, slices.Contains(group.forgetfulNodeIDs, nodeIDs[0])
		for floor := request.RecentFloor; floor <= group.epochFloor && !response.LacksRecentCommits; floor++ {
			heads = append(heads, group.commits[floor]...)
		}
	}
	for _, encoded := range request.Prefixes {
		prefix, _ := body.DecodePrefix(encoded)
		listed := slices.DeleteFunc(slices.Compact(slices.Clone(heads)), func(head testHead) bool {
			return !prefix.Contains(head.id) || nodeIDs[0] == group.damagedNodeID
		})
		var references []byte
		if group.fingerprintKey != nil && request.RecentFloor == 0 {
			if !request.OmitsUnownedKeys {
				listed = append(listed, group.unownedHeads...)
			}
			response.FingerprintKey, response.Fingerprints = group.fingerprintKey[:], append(response.Fingerprints, group.encodeFingerprints(listed))
			listed = nil
		}
		for _, head := range listed {
			references = binary.BigEndian.AppendUint32(append(references, head.id[:]...), head.size)
		}
		if response.References = append(response.References, references); len(response.References) == group.maxPrefixes {
			break
		}
	}
	if group.editResponse != nil {
		group.editResponse(response)
	}
	if c.afterSnapshot != nil {
		c.afterSnapshot(request.GroupId)
	}
	return reconcile.ReplicaResponse{ListReferencesResponse: response, NodeID: nodeIDs[0]}, nil
}

func (g *testGroup) encodeFingerprints(heads []testHead) (list []byte) {
	for _, head := range heads {
		fingerprint := g.fingerprintKey.ComputeFingerprint(head.id)
		list = append(list, fingerprint[:]...)
	}
	return list
}

func (c *testCluster) MatchFingerprints(_ context.Context, nodeID uint32, request *wire.MatchFingerprintsRequest, timeout time.Duration,
) (*wire.MatchFingerprintsResponse, error) {
	source := c.nodes[nodeID]
	if source.isPaused {
		c.now = c.now.Add(timeout)
		return nil, errUnreachable
	}
	if source.busyMatchCount > 0 {
		source.busyMatchCount--
		source.refusedMatchSizes = append(source.refusedMatchSizes, len(request.Fingerprints))
		source.refusedAuditMarks = append(source.refusedAuditMarks, request.IsAudit)
		return nil, rpc.Errorf(rpc.CodeBusy, "busy")
	}
	response, err := source.Reconciler.MatchFingerprints(request)
	source.matchedBytes += len(response.GetReferences())
	return response, err
}

func (c *testCluster) FetchBodies(ctx context.Context, nodeID uint32, request *wire.FetchBodiesRequest, timeout time.Duration) (*wire.FetchBodiesResponse, []byte, error) {
	source := c.nodes[nodeID]
	if source.fetchCount++; source.isPaused {
		c.now = c.now.Add(timeout)
		return nil, nil, errUnreachable
	}
	deadline := c.now.Add(timeout)
	response, attachments, err := source.FetchBodies(ctx, request)
	defer attachments.Release()
	if c.now.After(deadline) {
		return nil, nil, errUnreachable
	}
	attachment := slices.Concat(attachments.Bodies...)
	if source.onFetch != nil {
		source.onFetch(attachment)
	}
	return response, attachment, err
}

// runAfterNextList runs action once, when both groups have taken both of their snapshots for a pass.
func (c *testCluster) runAfterNextList(action func()) { c.runAfterLists(listsPerPass, action) }

func (c *testCluster) runAfterLists(listCount int, action func()) {
	snapshotCount := 0
	c.afterSnapshot = func(uint32) {
		if snapshotCount++; snapshotCount == listCount*len(c.groups) {
			c.afterSnapshot = nil
			action()
		}
	}
}

// publishMap publishes the next epoch, with the changes of edit if it is not nil.
func (c *testCluster) publishMap(edit func(*clustermap.Map)) uint64 {
	next := *c.current
	next.Epoch++
	if edit != nil {
		edit(&next)
	}
	c.current = &next
	for _, node := range c.nodes {
		if !node.isLagging {
			node.maps.Publish(c.current)
		}
	}
	return next.Epoch
}

func (c *testCluster) publishFloor(epochFloor uint64) {
	c.publishMap(func(next *clustermap.Map) { next.EpochFloor = epochFloor })
}

// fence makes every earlier put unable to commit.
func (c *testCluster) fence() {
	epoch := c.publishMap(nil)
	for _, group := range c.groups {
		group.epochFloor = epoch
	}
	c.publishFloor(epoch)
}

// setPlacement changes every placement group.
func (c *testCluster) setPlacement(members, previousMembers []uint32) {
	c.publishMap(func(next *clustermap.Map) {
		next.PlacementGroups = slices.Clone(next.PlacementGroups)
		for index, group := range next.PlacementGroups {
			changed := &wire.PlacementGroup{Prefix: group.Prefix, Members: members, PreviousMembers: previousMembers, ChangedEpoch: group.ChangedEpoch}
			if !slices.Equal(members, group.Members) {
				changed.ChangedEpoch = next.Epoch
			}
			next.PlacementGroups[index] = changed
		}
	})
}

func (c *testCluster) doublePlacementGroups() {
	c.publishMap(func(next *clustermap.Map) {
		parents := next.PlacementGroups
		next.PrefixLength, next.PlacementGroups = next.PrefixLength+1, nil
		for index := range 2 * len(parents) {
			child := parents[index/2].CloneVT()
			child.Prefix = body.Prefix{Value: uint32(index), Length: next.PrefixLength}.Encode()
			next.PlacementGroups = append(next.PlacementGroups, child)
		}
	})
}

func (c *testCluster) setSettings(settings *wire.Settings) {
	c.publishMap(func(next *clustermap.Map) { next.Settings = settings })
}

func (c *testCluster) findGroup(key string) *testGroup {
	if key < "m" {
		return c.groups[lowGroupID]
	}
	return c.groups[highGroupID]
}

// commitHead reports false if the key's group refuses the epoch.
func (c *testCluster) commitHead(key string, value segment.Body, epoch uint64) bool {
	group := c.findGroup(key)
	if epoch < group.epochFloor {
		return false
	}
	group.heads[key] = testHead{value.StorageID, uint32(len(value.Data))}
	if group.commits == nil {
		group.commits = map[uint64][]testHead{}
	}
	group.commits[group.epochFloor] = append(group.commits[group.epochFloor], group.heads[key])
	return true
}

func (c *testCluster) deleteKey(key string) { delete(c.findGroup(key).heads, key) }

// storeCopies requires a receipt from each node.
func (c *testCluster) storeCopies(value segment.Body, epoch uint64, nodeIDs ...uint32) {
	c.t.Helper()
	for _, id := range nodeIDs {
		require.Equal(c.t, wire.StoreStatus_STORE_STATUS_STORED, c.nodes[id].storeBody(value, epoch))
	}
}

func (c *testCluster) putKey(key string, value segment.Body, nodeIDs ...uint32) {
	c.t.Helper()
	c.storeCopies(value, c.current.Epoch, nodeIDs...)
	require.True(c.t, c.commitHead(key, value, c.current.Epoch))
}

func newItem(value segment.Body, epoch uint64) *wire.StoreItem {
	return &wire.StoreItem{StorageId: value.StorageID[:], Size: uint32(len(value.Data)), Epoch: epoch}
}

func (n *testNode) storeBody(value segment.Body, epoch uint64) wire.StoreStatus {
	return n.storeItem(newItem(value, epoch), value.Data)
}

func (n *testNode) renewReceipt(value segment.Body, epoch uint64) wire.StoreStatus {
	item := newItem(value, epoch)
	item.IsReverification = true
	return n.storeItem(item, nil)
}

func (n *testNode) serveStore(ctx context.Context, request *wire.StoreBodiesRequest, attachment []byte) (*wire.StoreBodiesResponse, error) {
	uploads, err := n.ReadUploads(request, bytes.NewReader(attachment))
	if err != nil {
		return nil, err
	}
	defer ReleaseUploads(uploads)
	return n.StoreBodies(ctx, uploads), nil
}

func (n *testNode) storeItem(item *wire.StoreItem, data []byte) wire.StoreStatus {
	response, err := n.serveStore(context.Background(), &wire.StoreBodiesRequest{Items: []*wire.StoreItem{item}}, data)
	if err != nil {
		panic(err)
	}
	return response.Results[0].Status
}

// exchangeHeartbeat delivers the node's reports, and answers with orders.
func (n *testNode) exchangeHeartbeat(orders ...*wire.ReconcileOrder) *wire.HeartbeatRequest {
	request := &wire.HeartbeatRequest{}
	n.Reconciler.FillHeartbeat(request)
	n.Reconciler.ApplyHeartbeat(request, &wire.HeartbeatResponse{Orders: orders})
	return request
}

// buildOrders orders a repair of every placement group.
func (c *testCluster) buildOrders(minEpochFloor uint64) (orders []*wire.ReconcileOrder) {
	for _, group := range c.current.PlacementGroups {
		orders = append(orders, &wire.ReconcileOrder{Prefix: group.Prefix, MinEpochFloor: minEpochFloor, IsRepair: true})
	}
	return orders
}

// runDueBatches runs as many batches as are due now, and returns their number.
func (n *testNode) runDueBatches() (batchCount int) {
	for range n.maps.Get().PlacementGroups { // so that a failing pass is not retried
		batch := n.Reconciler.ClaimBatch()
		if batch == nil {
			break
		}
		batch.Run(context.Background())
		batchCount++
	}
	return batchCount
}

// reconcileAll runs one pass of every placement group, and returns the reports.
func (n *testNode) reconcileAll() []*wire.ReconcileReport {
	n.exchangeHeartbeat()
	n.exchangeHeartbeat(n.cluster.buildOrders(1)...)
	n.runDueBatches()
	return n.exchangeHeartbeat().Reports
}

func (n *testNode) reconcileOne() *wire.ReconcileReport {
	n.cluster.t.Helper()
	reports := n.reconcileAll()
	require.Len(n.cluster.t, reports, 1)
	return reports[0]
}

func isDone(report *wire.ReconcileReport) bool { return report.IsComplete && report.MissingCount == 0 }

func newBody(seed, size int) segment.Body {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], uint64(seed))
	data := make([]byte, size)
	_, _ = rand.NewChaCha8(key).Read(data)
	return segment.Body{StorageID: body.ComputeStorageID(data), Data: data}
}

// memoryStore is a BodyStore that calls onStep, if it is set, around the operations that can race.
type memoryStore struct {
	bodies map[body.StorageID][]byte
	putErr error
	onStep func(step string)
	onRead func()
}

func (m *memoryStore) runStep(step string) {
	if m.onStep != nil {
		m.onStep(step)
	}
}

// runAtNextStep runs action once, at the named step.
func (m *memoryStore) runAtNextStep(expected string, action func()) {
	m.onStep = func(step string) {
		if step == expected {
			m.onStep = nil
			action()
		}
	}
}

func (m *memoryStore) Has(id body.StorageID) bool {
	_, isFound := m.bodies[id]
	return isFound
}

func (m *memoryStore) FindCopies(count int, getID func(idIndex int) *body.StorageID, visit func(idIndex int, position uint64)) {
	for idIndex := range count {
		if m.Has(*getID(idIndex)) {
			visit(idIndex, 0)
		}
	}
}

func (m *memoryStore) Size(id body.StorageID) (int, bool) { return len(m.bodies[id]), m.Has(id) }

func (m *memoryStore) Read(id body.StorageID) ([]byte, error) {
	if m.onRead != nil {
		m.onRead()
	}
	if !m.Has(id) {
		return nil, segment.ErrNotFound
	}
	return slices.Clone(m.bodies[id]), nil
}

func (m *memoryStore) ReadForRepair(id body.StorageID) ([]byte, error) { return m.Read(id) }

func (m *memoryStore) PutForRepair(bodies []segment.Body) error { return m.Put(bodies) }

func (m *memoryStore) Verify(id body.StorageID) (int, error) {
	data, err := m.Read(id)
	return len(data), err
}

func (m *memoryStore) List(prefix body.Prefix) []body.StorageID {
	m.runStep("before list")
	ids := slices.SortedFunc(maps.Keys(m.bodies), func(a, b body.StorageID) int { return bytes.Compare(a[:], b[:]) })
	return slices.DeleteFunc(ids, func(id body.StorageID) bool { return !prefix.Contains(id) })
}

func (m *memoryStore) VisitCopies(prefix body.Prefix, visit func([]segment.Copy)) {
	for _, id := range slices.Backward(m.List(prefix)) {
		visit([]segment.Copy{{StorageID: id, Size: uint32(len(m.bodies[id]))}})
	}
}

func (*memoryStore) ReceiveBody(source io.Reader, size int, expected body.StorageID) (segment.Body, error) {
	data := make([]byte, size)
	_, err := io.ReadFull(source, data)
	if err := errors.Join(err, expected.Verify(data)); err != nil {
		return segment.Body{}, err
	}
	return segment.Body{StorageID: expected, Data: data}, nil
}

func (m *memoryStore) Put(bodies []segment.Body) error {
	m.runStep("before put")
	if m.putErr != nil {
		return m.putErr
	}
	for _, value := range bodies {
		m.bodies[value.StorageID] = slices.Clone(value.Data)
	}
	m.runStep("after put")
	return nil
}

func (m *memoryStore) Delete(ids []body.StorageID) (int, error) {
	m.runStep("before delete")
	previousCount := len(m.bodies)
	for _, id := range ids {
		delete(m.bodies, id)
	}
	return previousCount - len(m.bodies), nil
}
