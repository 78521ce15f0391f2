package simulation

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/problem"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/cluster/witness"
	"github.com/corvane/certkv/internal/control"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/index"
	"github.com/corvane/certkv/internal/control/root"
	"github.com/corvane/certkv/internal/control/supervisor"
)

var (
	watchMapMethod        = newBlockingMethod(serveWatchMap)
	membershipsMethod     = newBlockingMethod(serveMemberships)
	lookupMethod          = newIndexMethod((*index.Service).Lookup)
	readStoredHeadsMethod = newIndexMethod((*index.Service).ReadStoredHeads)
	getTermsMethod        = newIndexMethod((*index.Service).GetTerms)
	listKeysMethod        = newIndexMethod((*index.Service).ListKeys)
	listChangesMethod     = newIndexMethod((*index.Service).ListChanges)
	setHistoryMethod      = newIndexMethod((*index.Service).SetHistory)
	readHistoryMethod     = newIndexMethod((*index.Service).ReadHistory)
	listReferencesMethod  = newIndexMethod((*index.Service).ListReferences)
	findKeysMethod        = newIndexMethod((*index.Service).FindKeys)
	raiseEpochFloorMethod = newIndexMethod((*index.Service).RaiseEpochFloor)
	stepMoveMethod        = newIndexMethod((*index.Service).StepMove)
	exportMoveMethod      = newIndexMethod((*index.Service).ExportMove)
	verifyExportMethod    = newIndexMethod((*index.Service).VerifyExport)
	suggestSpanMethod     = newIndexMethod((*index.Service).SuggestSpan)
	getGroupStatsMethod   = newIndexMethod((*index.Service).GetGroupStats)
	takeTurnMethod        = newIndexMethod((*index.Service).TakeTurn)
	getGroupTimeMethod    = newIndexMethod((*index.Service).GetGroupTime)
	reportClockMethod     = newIndexMethod((*index.Service).ReportClock)
	executeMethod         = method[*wire.ExecuteRequest, *wire.CommitResponse]{serve: serveExecute, isSentOnce: true}
	commitMethod          = method[*wire.CommitRequest, *wire.CommitResponse]{serve: serveCommit, isSentOnce: true}
)

func newIndexMethod[Q message[Q], R message[R]](serve func(*index.Service, Q, func(R, error))) method[Q, R] {
	return method[Q, R]{serve: func(server *process, _ *node, request Q, reply func(R, error)) {
		serve(server.control.core.Index, request, reply)
	}}
}

// controlProcess runs a control.Core. It implements rpc.Transport for the calls to witnesses.
type controlProcess struct {
	*process
	host        *consensus.Host
	core        *control.Core
	supervisor  *supervisor.Supervisor
	rootMachine *root.Machine
	leader      *rootLeader // of the last term in which the node led the root group
	stats       *wire.ControlStats
	// changeCount counts the new maps and statuses. Each is followed by a notification of changed.
	changeCount int
	changed     signal

	admission
}

func startControl(p *process) {
	c := &controlProcess{process: p}
	p.control = c
	p.publishMap(p.node.disk.savedMap)
	if !c.openRegistry() {
		return
	}
	options := p.buildHostOptions(p.node)
	options.Transport = c
	var err error
	c.host, err = consensus.Open(options)
	requireNoError(err)
	c.core = control.NewCore(c.buildCoreConfig())
	hooks := control.ReplicaHooks{RefreshMap: c.refreshMap, StartReplica: c.startReplica, StopGroup: c.core.Index.StopGroup}
	c.supervisor = c.core.NewSupervisor(hooks, p.logger)
	requireNoError(c.supervisor.StartStored())
	p.startCoroutine(c.superviseGroups)
	p.startCoroutine(c.keepMapSaved)
	for _, task := range c.core.ListTasks() {
		p.startCoroutine(func() { task(context.Background()) })
	}
	p.startCoroutine(func() {
		p.keepRegistered(func() *wire.HeartbeatRequest { return &wire.HeartbeatRequest{Control: c.stats} }, c.registry.RecordHeartbeat)
	})
}

// newEndedContext returns a context with which production code does not wait in real time.
func newEndedContext() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}

// requireExplained accepts only the failure that an injected unknown command causes.
func (c *controlProcess) requireExplained(err error) {
	if !c.faults.hasUnknownCommand || !errors.Is(err, errors.ErrUnsupported) {
		requireNoError(err)
	}
}

func (c *controlProcess) closeHost() {
	c.requireExplained(c.host.Err())
	c.core.Index.Close()
	c.requireExplained(c.host.Close(newEndedContext()))
}

func (c *controlProcess) buildCoreConfig() control.CoreConfig {
	return control.CoreConfig{
		Witness: witness.Options{
			NodeID: c.node.id, Incarnation: c.incarnation, Maps: c.maps, Client: rpc.NewClientWithTransport(c), Problems: &problem.Set{},
			Runtime: c.process, Go: c.startCoroutine, DrawIndex: c.random.IntN,
			StartTimer: func(delay time.Duration, run func()) func() {
				c.schedule(delay, run)
				return func() {}
			},
			FetchMap: func(_ context.Context, nodeID uint32) (*wire.WatchMapResponse, error) { return c.fetchMap(nodeID, 0) },
		},
		Index: index.Options{
			MigratedKeysPerSecond: migratedKeysPerSecond,
			Host:                  c.host, Verifier: newReceiptVerifier(c.node.id), Runtime: c.Runtime(c.node.machineID), Logger: c.logger, CoreCount: 1,
			CacheBytes: pickElement(c.world, []int64{1, 1, 256 << 10}), // The first caches no values.
		},
		ReadStoredHeads: c.readStoredHeads,
	}
}

func (c *controlProcess) readStoredHeads(nodeIDs []uint32, request *wire.LookupRequest) (*wire.LookupResponse, error) {
	for _, nodeID := range nodeIDs {
		if response, err := readStoredHeadsMethod.call(c.process, nodeID, request, attemptTimeout); err == nil {
			c.recordEvent("second voter read heads")
			return response, nil
		}
	}
	return nil, rpc.Errorf(rpc.CodeUnavailable, "none of the nodes %v answered", nodeIDs)
}

func (c *controlProcess) notifyChange() {
	c.changeCount++
	c.changed.notify()
}

func (c *controlProcess) superviseGroups() {
	for {
		if c.host.Err() != nil {
			c.exitProcess()
			return
		}
		seenCount := c.changeCount
		c.stats = c.supervisor.SuperviseGroups(context.Background(), c.maps.Get(), c.Now())
		c.waitUntil(&c.changed, supervisor.Interval, func() bool { return c.changeCount != seenCount })
	}
}

func (c *controlProcess) keepMapSaved() {
	hasSameReplicas := func(a, b *wire.Group) bool { return slices.Equal(a.ReplicaIds, b.ReplicaIds) }
	for {
		if current := c.maps.Get(); !maps.EqualFunc(current.Groups, c.node.disk.savedMap.Groups, hasSameReplicas) {
			c.node.disk.savedMap = current
		}
		requireNoError(c.host.RaiseFormatVersion(c.maps.Get().GetEntryFeatureLevel()))
		c.notifyChange()
		c.waitForSignal(&c.mapChanged, noTimeout)
	}
}

func (c *controlProcess) refreshMap(context.Context) error {
	request := &wire.WatchMapRequest{KnownEpoch: c.maps.Get().Epoch, IsLinearizable: true}
	response, err := watchMapMethod.callLeaderWithin(c.process, clustermap.RootGroupID, request, rootCallTimeout)
	if err == nil {
		err = c.applyMapDelta(response.Delta)
	}
	return err
}

func (c *controlProcess) startReplica(options consensus.ReplicaOptions) (*consensus.Replica, error) {
	options.OnStatusChange = func() {
		c.observeReplica(c.host.Replica(options.GroupID))
		c.notifyChange()
		c.schedule(0, c.followLeadership)
	}
	if options.GroupID != clustermap.RootGroupID {
		return c.core.Index.StartReplica(options)
	}
	c.rootMachine = root.NewMachine(func(state *root.State) {
		c.observeRootState(state)
		c.publishMap(state.Map)
	})
	options.Machine, options.IsEager, options.IsBatchUnindexed = c.rootMachine, true, true
	return c.host.StartReplica(options)
}

// getRootStatus returns the zero status if the node has no replica of the root group.
func (c *controlProcess) getRootStatus() *consensus.Status {
	if replica := c.host.Replica(clustermap.RootGroupID); replica != nil {
		return replica.Status()
	}
	return &consensus.Status{}
}

func (c *controlProcess) waitForRootBarrier() error {
	if c.getRootStatus().LeaderNode == 0 {
		return rpc.NewNotLeaderError(clustermap.RootGroupID, 0)
	}
	return c.waitForBarrier(c.host.Replica(clustermap.RootGroupID))
}

func serveMemberships(server *process, _ *node, _ *wire.Empty) (*wire.ListMembershipsResponse, error) {
	waitForBarrier := func(replica *consensus.Replica, _ context.Context) error {
		return server.control.waitForBarrier(replica)
	}
	return control.ListMemberships(context.Background(), server, server.control.host, server.control.supervisor.GetSupervisedEpoch(), waitForBarrier), nil
}

func (c *controlProcess) waitForBarrier(replica *consensus.Replica) (err error) {
	c.waitForCallback(noTimeout, func(wake func()) {
		replica.ReadBarrier(func(failure error) {
			err = failure
			wake()
		})
	})
	return err
}

func serveWatchMap(server *process, _ *node, request *wire.WatchMapRequest) (*wire.WatchMapResponse, error) {
	hasRootContact := func() bool {
		status := server.control.getRootStatus()
		return status.IsCaughtUp && status.LeaderNode != 0 && !status.IsRemoved
	}
	if request.IsLinearizable {
		if err := server.control.waitForRootBarrier(); err != nil {
			return nil, err
		}
	} else if hasRootContact() {
		server.waitForEpoch(request.KnownEpoch+1, time.Duration(request.WaitMs)*time.Millisecond)
	}
	delta, err := server.maps.Get().BuildDelta(request.KnownEpoch).MarshalVT()
	return &wire.WatchMapResponse{Delta: delta, HasRootContact: hasRootContact(), IsHistoryVerified: server.control.core.Verifier.IsVerified()}, err
}

func serveExecute(server *process, _ *node, request *wire.ExecuteRequest, reply func(*wire.CommitResponse, error)) {
	server.rememberCommand(request)
	server.control.core.Index.Execute(request, observeCommit(server, flattenExecuteRequest(request), reply))
}

func serveCommit(server *process, _ *node, request *wire.CommitRequest, reply func(*wire.CommitResponse, error)) {
	server.control.core.Index.Commit(request, observeCommit(server, flattenCommitRequest(request), reply))
}
