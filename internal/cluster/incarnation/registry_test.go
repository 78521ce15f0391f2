package incarnation

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/platform/eventloop/eventlooptest"
)

var ping = rpc.NewMethod[wire.Empty, wire.Empty](200, "Ping", rpc.LaneControl, rpc.FromAny)

type fixture struct {
	t         *testing.T
	authority *credentials.Authority
	// unreachable has the addresses at which probes fail.
	unreachable sync.Map
}

type process struct {
	*Registry
	fixture      *fixture
	credentials  *credentials.Node
	client       *rpc.Client
	server       *rpc.Server
	handledCount atomic.Int64
}

func newFixture(t *testing.T) *fixture {
	authority, err := credentials.NewAuthority(nil)
	require.NoError(t, err)
	return &fixture{t: t, authority: authority}
}

func (f *fixture) startNode(name string, role credentials.Role) *process {
	issued, err := f.authority.Issue(name, role, name)
	require.NoError(f.t, err)
	return f.startProcess(issued, f.t.TempDir())
}

func (f *fixture) startControlNodes() (a, b, c *process) {
	a, b, c = f.startNode("a", credentials.RoleControl), f.startNode("b", credentials.RoleControl), f.startNode("c", credentials.RoleControl)
	require.NoError(f.t, errors.Join(a.callPeer(b), b.callPeer(c), c.callPeer(a), c.callPeer(b)))
	return a, b, c
}

func (f *fixture) openRegistry(issued *credentials.Node, directory string) (*Registry, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(f.t, err)
	require.NoError(f.t, listener.Close())
	return Open(Options{
		Identity: issued.Identity, Address: listener.Addr().String(), DataDirectory: directory, IsMoveAllowed: true,
		Maps: clustermap.NewHolder(), Logger: slog.New(slog.DiscardHandler),
		Probe: func(target rpc.Target) ([]byte, error) {
			if _, isUnreachable := f.unreachable.Load(target.Address); isUnreachable {
				return nil, errors.New("unreachable")
			}
			return rpc.NewClient(eventlooptest.StartLoop(f.t), issued, nil, nil).Probe(target)
		},
	})
}

func (f *fixture) startProcess(issued *credentials.Node, directory string) *process {
	registry, err := f.openRegistry(issued, directory)
	require.NoError(f.t, err)
	p := &process{Registry: registry, fixture: f, credentials: issued, client: rpc.NewClient(eventlooptest.StartLoop(f.t), issued, nil, registry)}
	p.server, err = rpc.Listen(eventlooptest.StartLoop(f.t), p.self.Address, issued, registry, registry.options.Logger)
	require.NoError(f.t, err)
	ping.HandleInline(p.server, func(_ *credentials.Identity, request *wire.Empty, reply func(*wire.Empty, error)) {
		p.handledCount.Add(1)
		reply(request, nil)
	})
	p.server.Serve()
	f.t.Cleanup(p.server.Close)
	f.t.Cleanup(p.client.Close)
	return p
}

func (p *process) copyDirectory() string {
	directory := p.fixture.t.TempDir()
	require.NoError(p.fixture.t, os.CopyFS(directory, os.DirFS(p.options.DataDirectory)))
	return directory
}

// startCopy makes p fail probes, and starts another process on a copy of its directory.
func (p *process) startCopy() *process {
	p.fixture.unreachable.Store(p.self.Address, true)
	return p.fixture.startProcess(p.credentials, p.copyDirectory())
}

func (p *process) getTarget() rpc.Target {
	return rpc.Target{Address: p.self.Address, NodeID: p.self.NodeId}
}

func (p *process) callPeer(peer *process) error {
	_, err := ping.Call(context.Background(), p.client, peer.getTarget(), &wire.Empty{})
	return err
}

func (p *process) observeRegistration(registered *process, epoch, registeredEpoch uint64) {
	self := registered.self
	p.options.Maps.Publish(&clustermap.Map{Epoch: epoch, Nodes: map[uint32]*wire.Node{
		self.NodeId: {Id: self.NodeId, Incarnation: self.Id, Address: self.Address, RegisteredEpoch: registeredEpoch},
	}})
	p.ObserveMap(p.options.Maps.Get())
}

func requireConflict(t *testing.T, err error, expectedText string) {
	t.Helper()
	require.ErrorContains(t, err, expectedText)
	require.Equal(t, rpc.CodeConflict, rpc.Classify(err).Code)
}

func TestPeerLearnsOfSuccessorBeforeTheNextMessage(t *testing.T) {
	a, b, c := newFixture(t).startControlNodes()
	var replacedNodeID atomic.Uint32
	b.NotifyReplaced(replacedNodeID.Store)
	require.NoError(t, c.startCopy().callPeer(a))
	require.NoError(t, c.callPeer(b), "b has not heard of the successor")

	require.NoError(t, ping.Send(a.client, b.getTarget(), &wire.Empty{}))
	require.NoError(t, a.callPeer(b)) // It follows the message on one connection.
	require.Equal(t, c.self.NodeId, replacedNodeID.Load())
	require.Error(t, c.callPeer(b))
}

func TestSupersededProcessIsRefusedOnOpenConnections(t *testing.T) {
	_, b, c := newFixture(t).startControlNodes()
	successor := c.startCopy()
	require.NoError(t, successor.callPeer(b))
	expectedCount := b.handledCount.Load()
	require.Error(t, c.callPeer(b))
	require.Equal(t, expectedCount, b.handledCount.Load())
	require.ErrorContains(t, b.callPeer(c), "superseded")

	require.Eventually(t, func() bool { return c.callPeer(b) != nil && c.Err() != nil }, time.Minute, time.Millisecond)
	requireConflict(t, c.Err(), "another process is running as node c at "+successor.self.Address)
	require.NoError(t, successor.Err())
}

func TestRestartedPeerStillRefusesSupersededProcess(t *testing.T) {
	f := newFixture(t)
	a, _, c := f.startControlNodes()
	successor := c.startCopy()
	require.NoError(t, successor.callPeer(a))
	successor.server.Close()
	a.server.Close()
	require.ErrorContains(t, c.callPeer(f.startProcess(a.credentials, a.options.DataDirectory)), "superseded")
}

func TestOnlyProcessWithRootContactOutlastsNewerIncarnation(t *testing.T) {
	f := newFixture(t)
	a, _, c := f.startControlNodes()
	duplicate := c.startCopy()
	require.NoError(t, duplicate.callPeer(a))
	greetPeer := func() {
		reply, _, _ := a.AdmitClient(&c.options.Identity, c.BuildGreeting())
		_, err := c.AdmitServer(&a.options.Identity, reply)
		require.Error(t, err)
	}
	c.heartbeatAt.Store(new(time.Now().Add(time.Hour)))
	greetPeer()
	require.NoError(t, c.Err())

	c.heartbeatAt.Store(new(time.Now().Add(-confirmationTimeout)))
	f.unreachable.Store(duplicate.self.Address, true)
	greetPeer()
	requireConflict(t, c.Err(), "superseded")
}

func TestEmptyDirectoryOvertakesTheNumberOfStoppedProcess(t *testing.T) {
	f := newFixture(t)
	a, _, c := f.startControlNodes()
	second := c.startCopy()
	require.NoError(t, second.callPeer(a))
	second.server.Close()

	empty := f.startProcess(c.credentials, t.TempDir())
	require.Error(t, empty.callPeer(a))
	require.ErrorIs(t, empty.Err(), ErrOutdated)
	require.NoError(t, empty.SaveVector())
	require.NoError(t, f.startProcess(c.credentials, empty.options.DataDirectory).callPeer(a))
}

func TestCopyOfNodeDoesNotDisplaceRunningOriginal(t *testing.T) {
	f := newFixture(t)
	a, _, c := f.startControlNodes()
	_, err := f.openRegistry(c.credentials, c.copyDirectory())
	requireConflict(t, err, c.self.Address)

	duplicate := c.startCopy()
	f.unreachable.Clear()
	require.Error(t, duplicate.callPeer(a))
	requireConflict(t, duplicate.Err(), c.self.Address)
	require.NoError(t, c.callPeer(a))
}

func TestRunningCopiesOfClusterRefuseEachOther(t *testing.T) {
	f := newFixture(t)
	a, b, c := f.startControlNodes()
	copyOfA, copyOfB, gateway := a.startCopy(), b.startCopy(), f.startNode("gateway", credentials.RoleGateway)
	require.NoError(t, errors.Join(copyOfA.callPeer(copyOfB), gateway.callPeer(copyOfA)))
	f.unreachable.Clear()

	for _, pair := range [][2]*process{{copyOfA, c}, {c, copyOfA}, {a, copyOfB}, {copyOfB, a}, {gateway, c}} {
		// A new client has no other address of the peer to fall back to.
		_, err := ping.Call(t.Context(), rpc.NewClient(eventlooptest.StartLoop(t), pair[0].credentials, nil, pair[0]), pair[1].getTarget(), &wire.Empty{})
		require.ErrorContains(t, err, "another copy of the cluster")
		require.NoError(t, errors.Join(pair[0].Err(), pair[1].Err()))
	}
	require.NoError(t, errors.Join(a.callPeer(c), copyOfB.callPeer(copyOfA)))
}

func TestProcessesReplacedTogetherEnd(t *testing.T) {
	f := newFixture(t)
	a, b, c := f.startControlNodes()
	d, e := f.startNode("d", credentials.RoleControl), f.startNode("e", credentials.RoleControl)
	require.NoError(t, errors.Join(d.callPeer(a), e.callPeer(d), e.callPeer(b), e.callPeer(c)))
	require.NoError(t, errors.Join(d.startCopy().callPeer(c), e.startCopy().callPeer(c)))
	f.unreachable.Clear()

	for _, replaced := range []*process{d, e} {
		reply, _, _ := c.AdmitClient(&replaced.options.Identity, replaced.BuildGreeting())
		_, err := replaced.AdmitServer(&c.options.Identity, reply)
		require.Error(t, err)
		requireConflict(t, replaced.Err(), "another process is running")
	}
}

func TestFirstNodeOfRestartingOriginalDoesNotJoinCopy(t *testing.T) {
	f := newFixture(t)
	a, b, c := f.startControlNodes()
	copyOfA, copyOfB := a.startCopy(), b.startCopy()
	require.NoError(t, copyOfA.callPeer(copyOfB))
	for _, original := range []*process{a, b} {
		original.server.Close()
		restarted := f.startProcess(original.credentials, original.options.DataDirectory)
		require.NoError(t, restarted.callPeer(c))
		restarted.server.Close()
	}
	require.ErrorContains(t, copyOfA.callPeer(c), "another copy of the cluster")
}

func TestReplacedRegistrationEndsProcess(t *testing.T) {
	f := newFixture(t)
	control, storage := f.startNode("control", credentials.RoleControl), f.startNode("storage", credentials.RoleStorage)
	successor := storage.startCopy()
	control.observeRegistration(storage, 1, 1)
	require.NoError(t, successor.callPeer(control), "it must be able to register")
	control.observeRegistration(successor, 2, 2)
	require.Error(t, storage.callPeer(control))
	requireConflict(t, storage.Err(), "superseded")

	successor.observeRegistration(successor, 2, 2)
	successor.observeRegistration(storage, 3, 1)
	require.NoError(t, successor.Err(), "a root group that has lost a registration supersedes nothing")
}

func TestRemovedControlNodeEnds(t *testing.T) {
	a, b, _ := newFixture(t).startControlNodes()
	a.options.Maps.Publish(&clustermap.Map{Epoch: 1, Nodes: map[uint32]*wire.Node{b.self.NodeId: {State: wire.NodeState_NODE_STATE_REMOVED}}})
	require.Error(t, b.callPeer(a))
	requireConflict(t, b.Err(), "was removed")
}

func TestForeignFileIsRefusedAndDamagedFileIsIgnored(t *testing.T) {
	f := newFixture(t)
	a, b, _ := f.startControlNodes()
	directory := a.copyDirectory()
	_, err := f.openRegistry(b.credentials, directory)
	require.ErrorContains(t, err, "belongs to another node")

	require.NoError(t, os.Truncate(filepath.Join(directory, FileName), 30))
	registry, err := f.openRegistry(a.credentials, directory)
	require.NoError(t, err)
	require.EqualValues(t, 1, registry.self.Number)
}

func TestRunningProcessOfFeatureLevel1IsRefused(t *testing.T) {
	f := newFixture(t)
	current, old := f.startNode("c", credentials.RoleControl), f.startNode("s", credentials.RoleStorage)
	record := &wire.Node{Id: old.self.NodeId, Incarnation: old.self.Id, Release: "old", MaxFeatureLevel: 1}
	current.options.Maps.Publish(&clustermap.Map{Epoch: 1, Nodes: map[uint32]*wire.Node{record.Id: record}})
	require.ErrorContains(t, current.callPeer(old), "upgrade every node to release 33871786 first")
	require.ErrorContains(t, old.callPeer(current), "upgrade every node to release 33871786 first")

	upgraded := f.startProcess(old.credentials, t.TempDir())
	require.NoError(t, upgraded.callPeer(current), "the record describes an earlier process")

	previous := f.startNode("g", credentials.RoleGateway)
	nodes := map[uint32]*wire.Node{record.Id: record}
	nodes[previous.self.NodeId] = &wire.Node{Id: previous.self.NodeId, Incarnation: previous.self.Id, MaxFeatureLevel: 2}
	current.options.Maps.Publish(&clustermap.Map{Epoch: 2, Nodes: nodes})
	require.ErrorContains(t, current.callPeer(previous), "until `certkv status` shows feature level 2")
	current.options.Maps.Publish(&clustermap.Map{Epoch: 3, Nodes: nodes, Settings: &wire.Settings{FeatureLevel: 2}})
	require.NoError(t, previous.callPeer(current))
}
