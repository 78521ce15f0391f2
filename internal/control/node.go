// Package control runs a control node: the Raft replicas that the cluster map assigns to it, the
// distribution of the map and the tenant directory, and, while it leads the root group, the scheduler.
package control

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/cluster/incarnation"
	"github.com/corvane/certkv/internal/cluster/node"
	"github.com/corvane/certkv/internal/cluster/receipt"
	"github.com/corvane/certkv/internal/cluster/routing"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/cluster/witness"
	"github.com/corvane/certkv/internal/control/admin"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/consensus/rpctransport"
	"github.com/corvane/certkv/internal/control/index"
	"github.com/corvane/certkv/internal/control/root"
	"github.com/corvane/certkv/internal/platform/budget"
	"github.com/corvane/certkv/internal/platform/pace"
)

const (
	defaultCacheBytes = 768 << 20
	shutdownTimeout   = 3 * time.Second
)

// Options configures a control node.
type Options struct {
	DataDirectory string
	// CacheBytes is divided equally among the block cache, the head caches and the value cache. 0 selects a default that grows with the index.
	CacheBytes int64
}

type controlNode struct {
	*node.Base
	*Core
	options  Options
	host     *consensus.Host
	admin    *admin.Server
	replicas *replicaSet
	budget   *budget.Budget

	// tenants, like Base.Maps, has the newest state from the local root replica or from any peer.
	tenants             *clustermap.Tenants
	areTenantsConfirmed atomic.Bool
	gateways            *gatewayReports
	deltas              deltaCache
	fallback            fallbackGate
	requestReports      chan receivedReport
	diskUsage           atomic.Pointer[vfs.DiskUsage]
	fileCreationErr     atomic.Pointer[error]

	root        atomic.Pointer[rootReplica] // nil if the node runs none
	rootChanged node.Signal
	leader      atomic.Pointer[leader] // nil unless the node leads the root group
}

type rootReplica struct {
	*consensus.Replica
	machine *root.Machine
}

// Run serves until ctx ends, and then hands over leadership. A node with an empty directory joins the
// running cluster; only InitializeDirectory creates one.
func Run(ctx context.Context, config node.Config, options Options) error {
	if options.DataDirectory == "" {
		return errors.New("data directory is empty, expected a path")
	}
	config.IncarnationDirectory = options.DataDirectory
	for ctx.Err() == nil {
		err := runIncarnation(ctx, config, options)
		if !errors.Is(err, incarnation.ErrOutdated) {
			return err
		}
		config.Logger.Warn("starting again with a higher incarnation number, unless that process is running", "reason", err)
	}
	return nil
}

func runIncarnation(ctx context.Context, config node.Config, options Options) error {
	base, err := node.Start(config, credentials.RoleControl)
	if err != nil {
		return err
	}
	defer base.Close()
	ctx, cancel := base.Incarnations.BindContext(ctx)
	defer cancel()
	err = base.RunIfMounted(ctx, options.DataDirectory, func(ctx context.Context) error { return runReplicas(ctx, base, options) })
	cause := base.Incarnations.Err()
	if cause != nil && err == nil {
		err = base.Incarnations.SaveVector()
	}
	return cmp.Or(err, cause)
}

func runReplicas(ctx context.Context, base *node.Base, options Options) error {
	n := &controlNode{
		Base: base, options: options, tenants: clustermap.NewTenants(), rootChanged: node.NewSignal(),
		gateways: newGatewayReports(), requestReports: make(chan receivedReport),
	}
	n.admin = admin.NewServer(base.Router, base.Credentials, n.gateways.probeGateways, base.Logger)
	server, err := base.Listen()
	if err != nil {
		return err
	}
	if err := n.openReplicas(); err != nil {
		return err
	}
	err = n.serve(ctx, server)
	n.Index.Close()
	closeCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	return errors.Join(err, n.host.Close(closeCtx))
}

func (n *controlNode) openReplicas() (err error) {
	if err := loadMap(n.options.DataDirectory, n.Identity.ClusterID, n.Maps); errors.Is(err, errDamagedMap) {
		n.Logger.Warn("ignoring the saved map", "error", err)
	} else if err != nil {
		return err
	}
	options := newHostOptions(n.options.DataDirectory, n.Identity, n.Logger)
	cacheBytes := cmp.Or(n.options.CacheBytes, defaultCacheBytes)
	options.Registerer, options.BlockCacheBytes, options.IsBlockCacheGrowing = n.Registry, cacheBytes/3, n.options.CacheBytes == 0
	coreCount := runtime.GOMAXPROCS(0)
	n.budget = &budget.Budget{ReadCoreTimes: budget.ReadCoreTimes}
	options.Loop, options.Budget, options.Throttle = n.Loop, n.budget, pace.NewScaledThrottle(coreCount, n.budget.ObserveSaturationFactor)
	options.RunAtLowPriority = budget.NewLowPriorityThreads().RunJob
	options.BackgroundThrottle, options.UrgentThrottle = n.budget.NewThrottle(budget.Normal, coreCount), n.budget.NewThrottle(budget.Urgent, coreCount)
	options.RecoveryThrottle, options.ScanWorkerCount = n.budget.NewRecoveryThrottle(coreCount), (3*coreCount+3)/4
	options.Transport = rpctransport.New(n.Client, func(nodeID uint32) (string, bool) {
		address := n.Maps.Get().Nodes[nodeID].GetAddress()
		if address == "" { // The map of an old disk lacks the voters that were added since.
			address = n.Incarnations.GetControlAddress(nodeID)
		}
		return address, address != ""
	})
	if n.host, err = consensus.Open(options); err != nil {
		return err
	}
	n.Incarnations.NotifyReplaced(n.host.ForgetReports)
	n.Core = NewCore(n.buildCoreConfig(cacheBytes/3, options.UrgentThrottle))
	return nil
}

func (n *controlNode) buildCoreConfig(cacheBytes int64, scanThrottle *pace.Throttle) CoreConfig {
	return CoreConfig{
		Witness: witness.Options{
			NodeID: n.Identity.NodeID, Incarnation: n.Incarnation, Maps: n.Maps, Client: n.Client, Problems: n.Router.Problems,
			Runtime: pace.SystemRuntime{}, Go: func(task func()) { go task() }, DrawIndex: rand.IntN,
			StartTimer: func(delay time.Duration, run func()) func() {
				timer := time.AfterFunc(delay, run)
				return func() { timer.Stop() }
			},
			FetchMap: func(ctx context.Context, nodeID uint32) (*wire.WatchMapResponse, error) {
				return n.Router.FetchMap(ctx, n.Maps.Get().GetTarget(nodeID), 0)
			},
		},
		Index: index.Options{
			Host: n.host, Verifier: receipt.NewVerifier(n.Credentials.ListReceiptKeys()...),
			Logger: n.Logger, Registerer: n.Registry, CacheBytes: cacheBytes,
			Budget: n.budget, ScanThrottle: scanThrottle, StandbyThrottle: pace.NewThrottle(runtime.GOMAXPROCS(0)),
			SendWarmHeads: func(nodeID uint32, request *wire.LookupRequest) {
				_ = wire.WarmHeads.Send(n.Client, n.Maps.Get().GetTarget(nodeID), request) // A loss only leaves a cache colder.
			},
		},
		ReadStoredHeads: func(nodeIDs []uint32, request *wire.LookupRequest) (*wire.LookupResponse, error) {
			response, _, err := routing.CallAny(context.Background(), n.Client, n.Maps.Get(), nodeIDs, wire.ReadStoredHeads, request, readBarrierTimeout)
			return response, err
		},
	}
}

func (n *controlNode) serve(ctx context.Context, server *rpc.Server) error {
	n.replicas = newReplicaSet(n)
	if err := n.replicas.StartStored(); err != nil {
		return err
	}
	n.Registry.MustRegister(clusterCollector{n})
	n.registerMethods(server)
	server.Serve()
	n.Logger.Info("control node started", "address", n.AdvertiseAddress, "replica_count", len(n.host.ListReplicas()))

	ctx, cancel := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	for _, task := range append(n.ListTasks(), n.replicas.run, n.leadWhenElected, n.keepMapSaved, n.sendHeartbeats, n.followTenants, n.confirmTenants) {
		tasks.Go(func() { task(ctx) })
	}
	tasks.Go(func() { n.monitorIntegrity(ctx) })
	tasks.Go(func() { n.checkStorageNodes(ctx) })
	tasks.Go(func() { n.Maps.Follow(ctx, n.raiseFormatVersion) })
	tasks.Go(func() { n.announceGenerations(ctx) })
	tasks.Go(func() { n.commitRequestReports(ctx) })
	tasks.Go(func() { n.RepeatErasure(ctx, n.host.Erase) })
	tasks.Go(func() { n.logBlockedRejoins(ctx) })
	tasks.Go(func() { n.replicas.surveyConflicts(ctx) })
	select {
	case <-ctx.Done():
	case <-n.host.Failed():
	}
	cancel()
	tasks.Wait()
	return n.host.Err()
}

func (n *controlNode) raiseFormatVersion(current *clustermap.Map) {
	if err := n.host.RaiseFormatVersion(current.GetEntryFeatureLevel()); err != nil {
		n.Logger.Warn("cannot raise the directory's format version; retrying with the next map", "error", err)
	}
}

func (n *controlNode) registerMethods(server *rpc.Server) {
	server.LimitResponses(rpc.FromStorage) // Maps and reference lists must not displace Raft and lookups.
	server.ServeRelays(n.SourceIP, func(nodeID uint32) string {
		if destination := n.Maps.Get().Nodes[nodeID]; destination.GetRole() == wire.Role_ROLE_CONTROL {
			return destination.Address
		}
		return ""
	})
	rpctransport.Register(server, n.host)
	n.Index.Register(server)
	wire.WatchMap.Handle(server, n.watchMap)
	wire.ListHoldings.Handle(server, n.listHoldings)
	wire.ConfirmPurge.Handle(server, n.confirmPurge)
	wire.WatchTenants.Handle(server, n.watchTenants)
	wire.CreateTokenSecret.Handle(server, n.createTokenSecret)
	wire.Register.Handle(server, n.registerNode)
	wire.Heartbeat.Handle(server, n.receiveHeartbeat)
	wire.ReportRequests.Handle(server, n.receiveRequestReport)
	wire.GetRequestTotals.Handle(server, n.getRequestTotals)
	wire.ShareRateLimits.Handle(server, n.shareRateLimits)
	wire.CallAdmin.Handle(server, n.callAdmin)
	wire.RecordLoss.Handle(server, n.recordLoss)
	wire.RequestScrub.Handle(server, n.requestScrub)
	wire.ReportCommits.Handle(server, n.receiveCommits)
	wire.ListCommits.Handle(server, n.listCommits)
	wire.SkipWitnesses.Handle(server, n.skipWitnesses)
	wire.SummarizeLog.Handle(server, n.summarizeLog)
	wire.DeclareLost.Handle(server, n.declareLost)
	wire.ListMemberships.Handle(server, n.listMemberships)
	wire.FinishHandover.Handle(server, n.finishHandover)
}

func (n *controlNode) sendHeartbeats(ctx context.Context) {
	n.Router.KeepRegistered(ctx, n.NewRegistration(0), func(request *wire.HeartbeatRequest) func() {
		n.reportDiskProblem()
		n.budget.ObserveShare(time.Now())
		request.Control = n.replicas.stats.Load()
		return n.Incarnations.RecordHeartbeat
	})
}

func (n *controlNode) followTenants(ctx context.Context) {
	n.Router.FollowTenants(ctx, n.Logger, n.tenants, func() {})
}

func (n *controlNode) startRootReplica(options consensus.ReplicaOptions) (*consensus.Replica, error) {
	machine := root.NewMachine(func(state *root.State) {
		n.Maps.Publish(state.Map)
		n.publishTenants()
	})
	notifyCaller := options.OnStatusChange
	options.Machine, options.IsEager, options.IsBatchUnindexed = machine, true, true
	options.OnStatusChange = func() {
		n.rootChanged.Notify()
		notifyCaller()
	}
	replica, err := n.host.StartReplica(options)
	if err == nil {
		n.setRootReplica(&rootReplica{replica, machine})
	}
	return replica, err
}

func (n *controlNode) setRootReplica(replica *rootReplica) {
	n.root.Store(replica)
	n.rootChanged.Notify()
}

// publishTenants skips a replica that has not caught up: an old map costs a retry, but an old
// directory would accept revoked tokens.
func (n *controlNode) publishTenants() {
	replica := n.root.Load()
	if replica == nil || !replica.Status().IsCaughtUp {
		return
	}
	version, _ := n.tenants.Watch()
	if err := n.tenants.Apply(replica.machine.GetState().Tenants.BuildDelta(version)); err != nil {
		n.Logger.Error("cannot publish the tenant directory", "error", err)
	}
}
