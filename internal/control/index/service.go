package index

import (
	"cmp"
	"log/slog"
	"maps"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/proto"

	"github.com/corvane/certkv/internal/cluster/clocks"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/receipt"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/index/state"
	"github.com/corvane/certkv/internal/platform/bootclock"
	"github.com/corvane/certkv/internal/platform/budget"
	"github.com/corvane/certkv/internal/platform/fairshare"
	"github.com/corvane/certkv/internal/platform/pace"
)

const (
	defaultCacheBytes = 256 << 20
	// More workers than cores keep the cores busy while some wait for the disk.
	minReadWorkerCount = 4
	// A new leader's caches are empty, so nearly each of its lookups waits for the disk.
	lookupWorkerFactor = 8
	// The scan of a large index mostly waits for the disk. The throttle bounds the CPU time of all scan workers together.
	coresPerScanWorker = 2
	minScanWorkerCount = 2
)

// Options configures a Service. The fields after Verifier are optional.
type Options struct {
	Host     *consensus.Host
	Maps     *clustermap.Holder
	Verifier *receipt.Verifier

	Runtime    consensus.Runtime
	Logger     *slog.Logger
	Registerer prometheus.Registerer
	// ReadLocalClocks has the monotonic time of Runtime. The default also takes the wall clock from there.
	ReadLocalClocks func() clocks.Local
	// IsHistoryVerified reports whether the node has the evidence against an older copy of the group.
	IsHistoryVerified func(groupID uint32) bool
	// RecordCommit saves position outside the control nodes without blocking, and then calls done, which does not block.
	RecordCommit func(groupID uint32, position *wire.CommitPosition, done func())
	// Budget learns the latency of lookups and commits, and slows sweeps, moves and the migration.
	Budget *budget.Budget
	// ScanThrottle slows scans, and StandbyThrottle the warming of caches.
	ScanThrottle, StandbyThrottle *pace.Throttle
	// SendWarmHeads sends wire.WarmHeads without blocking.
	SendWarmHeads func(nodeID uint32, request *wire.LookupRequest)
	// FetchPeerHeads calls wire.ReadStoredHeads on another replica of the group without blocking, and then calls done.
	FetchPeerHeads func(request *wire.LookupRequest, done func(*wire.LookupResponse, error))
	// CacheBytes bounds the value cache, and likewise the head caches. The groups that this node leads get equal shares, and its standbys
	// share a quarter more. The list caches take up to half as much again. The default is 256 MiB.
	CacheBytes int64
	// CoreCount sizes the worker pools. The default is GOMAXPROCS.
	CoreCount int
	// MigratedKeysPerSecond limits each group's migration. The default is 2,000 to 20,000, by the group's size.
	MigratedKeysPerSecond int
}

// Service serves the index groups of one control node.
type Service struct {
	clocks  *clocks.Node
	values  *valueCache
	grant   roundGrant
	options Options
	metrics *metrics
	// Separate pools keep slow requests from delaying fast ones.
	lookupWorkers, commitWorkers, listWorkers, standbyWorkers, scanWorkers *workerPool
	standbyThrottle                                                        *pace.Throttle
	listShares                                                             *fairshare.Pool // of listWorkers
	sharedLists                                                            *sharedLists

	mutex  sync.Mutex // serializes changes of groups
	groups atomic.Pointer[map[uint32]*group]
}

// NewService returns a Service with no groups.
func NewService(options Options) *Service {
	if options.Runtime == nil {
		options.Runtime = consensus.SystemRuntime{}
	}
	if options.ReadLocalClocks == nil {
		options.ReadLocalClocks = func() clocks.Local { return bootclock.ReadAt(options.Runtime.Now()) }
	}
	options.Logger = cmp.Or(options.Logger, slog.Default())
	options.CacheBytes = cmp.Or(options.CacheBytes, defaultCacheBytes)
	options.CoreCount = cmp.Or(options.CoreCount, runtime.GOMAXPROCS(0))
	readWorkerCount := max(minReadWorkerCount, options.CoreCount)
	service := &Service{
		values: newValueCache(options.CacheBytes), clocks: clocks.NewNode(options.ReadLocalClocks()),
		options: options, metrics: newMetrics(options.Registerer),
		lookupWorkers:   newWorkerPool(options.Runtime, "index lookup", lookupWorkerFactor*readWorkerCount, false),
		commitWorkers:   newWorkerPool(options.Runtime, "index entry", readWorkerCount, false),
		standbyThrottle: options.StandbyThrottle.DivideShare(standbyShareDivisor),
		standbyWorkers:  newWorkerPool(options.Runtime, "index standby", 1, true),
		listWorkers:     newWorkerPool(options.Runtime, "index list", readWorkerCount, false),
		listShares:      fairshare.NewPool(int64(readWorkerCount)),
		scanWorkers:     newWorkerPool(options.Runtime, "index scan", max(minScanWorkerCount, options.CoreCount/coresPerScanWorker), true),
		sharedLists:     newSharedLists(options.Runtime),
	}
	service.grant.maxRate = maxRoundsPerCoreSecond * float64(options.CoreCount)
	service.groups.Store(&map[uint32]*group{})
	return service
}

// Register adds the methods of index groups to server.
func (s *Service) Register(server *rpc.Server) {
	handle(server, wire.Lookup, s.Lookup)
	handle(server, wire.ReadStoredHeads, s.ReadStoredHeads)
	handle(server, wire.GetTerms, s.GetTerms)
	handle(server, wire.WarmHeads, s.WarmHeads)
	handle(server, wire.Execute, s.Execute)
	handle(server, wire.TakeTurn, s.TakeTurn)
	handle(server, wire.GetGroupTime, s.GetGroupTime)
	handle(server, wire.ReportClock, s.ReportClock)
	handle(server, wire.Commit, s.Commit)
	handle(server, wire.ListKeys, s.ListKeys)
	handle(server, wire.ListChanges, s.ListChanges)
	handle(server, wire.ReadHistory, s.ReadHistory)
	handle(server, wire.SetHistory, s.SetHistory)
	handle(server, wire.ListReferences, func(request *wire.ListReferencesRequest, reply func(*wire.ListReferencesResponse, error)) {
		if err := server.CheckBacklog(); err != nil {
			reply(nil, err)
			return
		}
		s.ListReferences(request, reply)
	})
	handle(server, wire.RaiseEpochFloor, s.RaiseEpochFloor)
	handle(server, wire.FindKeys, s.FindKeys)
	handle(server, wire.PurgeTenant, s.PurgeTenant)
	handle(server, wire.FindPurgedTenants, s.FindPurgedTenants)
	handle(server, wire.GetUsage, s.GetUsage)
	handle(server, wire.GetGroupStats, s.GetGroupStats)
	handle(server, wire.RepairGroup, s.RepairGroup)
	handle(server, wire.FindStrayHeads, s.FindStrayHeads)
	handle(server, wire.StepMove, s.StepMove)
	handle(server, wire.ExportMove, s.ExportMove)
	handle(server, wire.VerifyExport, s.VerifyExport)
	handle(server, wire.SuggestSpan, s.SuggestSpan)
	handle(server, wire.ConfirmTime, s.ConfirmTime)
}

type requestMessage[Q any] interface {
	rpc.Message[Q]
	proto.Message
}

func handle[Q, R any, PQ requestMessage[Q], PR rpc.Message[R]](server *rpc.Server, method rpc.Method[Q, R, PQ, PR], serve func(PQ, func(PR, error))) {
	method.HandleInline(server, func(_ *credentials.Identity, request PQ, reply func(PR, error)) {
		if err := wire.CheckRequest(request); err != nil {
			reply(nil, err)
			return
		}
		serve(request, reply)
	})
}

// StartReplica starts the host's replica of an index group. It sets the options that describe the machine.
func (s *Service) StartReplica(options consensus.ReplicaOptions) (*consensus.Replica, error) {
	started := newGroup(s, options.GroupID)
	started.readGate = s.options.Host.GetReadGate(options.GroupID)
	notifyCaller := options.OnStatusChange
	options.Machine, options.IsBatchUnindexed = started.machine, true
	options.Derived = started.machine
	options.OnStatusChange = func() {
		if s.getGroup(options.GroupID) == started {
			started.maintainer.task.Schedule(0)
		}
		if notifyCaller != nil {
			notifyCaller()
		}
	}
	replica, err := s.options.Host.StartReplica(options)
	if err != nil {
		started.stop()
		return nil, err
	}
	s.addGroup(started, replica)
	return replica, nil
}

func (s *Service) addGroup(added *group, replica replica) {
	added.replica = replica
	s.replaceGroup(added.id, added)
	added.maintainer.task.Schedule(0)
}

// StopGroup stops serving a group. The caller then removes the replica from the host.
func (s *Service) StopGroup(groupID uint32) { s.replaceGroup(groupID, nil) }

func (s *Service) replaceGroup(groupID uint32, replacement *group) {
	s.mutex.Lock()
	groups := maps.Clone(*s.groups.Load())
	previous := groups[groupID]
	groups[groupID] = replacement
	if replacement == nil {
		delete(groups, groupID)
	}
	s.groups.Store(&groups)
	s.mutex.Unlock()
	if previous != nil {
		previous.stop()
	}
}

// Close stops serving all groups. The caller then closes the host.
func (s *Service) Close() {
	for groupID := range *s.groups.Load() {
		s.StopGroup(groupID)
	}
	s.lookupWorkers.close()
	s.commitWorkers.close()
	s.listWorkers.close()
	s.standbyWorkers.close()
	s.scanWorkers.close()
	s.sharedLists.expiryTask.Stop()
}

func (s *Service) getGroup(groupID uint32) *group { return (*s.groups.Load())[groupID] }

func (s *Service) countCachingGroups() (ledCount, standbyCount int) {
	for _, g := range *s.groups.Load() {
		if g.replica.Status().IsServingLeader {
			ledCount++
		} else if g.maintainer.isStandby() {
			standbyCount++
		}
	}
	return ledCount, standbyCount
}

// getLedGroup is getLedGroupUnchecked for a group that is not suspected of a rollback.
func (s *Service) getLedGroup(groupID uint32) (*group, *consensus.Status, error) {
	g, status, err := s.getLedGroupUnchecked(groupID)
	if err != nil {
		return nil, nil, err
	}
	return g, status, cmp.Or(s.checkControlHistory(groupID), g.checkEvidence(g.getEvidence()), g.checkOwnership())
}

// getLedGroupUnchecked returns a group whose replica on this node is a serving leader, and that status.
func (s *Service) getLedGroupUnchecked(groupID uint32) (*group, *consensus.Status, error) {
	found := s.getGroup(groupID)
	if found == nil {
		return nil, nil, rpc.NewNotLeaderError(groupID, 0)
	}
	status, err := found.checkLeadership()
	return found, status, err
}

// BuildGenesisEntries returns consensus.Genesis.Entries for a group that owns what routes assigns to it.
// A group that is added to a running cluster needs no entries.
func BuildGenesisEntries(groupID uint32, routes []*wire.Route) [][]byte {
	spans := keyspan.SelectRouted(routes, groupID)
	if len(spans) == 0 {
		return nil
	}
	return [][]byte{state.EncodeEntry(&wire.IndexEntry{InitialSpans: spans})}
}
