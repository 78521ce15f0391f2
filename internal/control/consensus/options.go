package consensus

import (
	"cmp"
	"fmt"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/corvane/certkv/internal/platform/budget"
	"github.com/corvane/certkv/internal/platform/eventloop"
	"github.com/corvane/certkv/internal/platform/pace"
)

// Transport carries frames to other control nodes, which pass them to Host.Deliver. Frames may be
// lost, duplicated and reordered. Both methods must return without blocking, must not retain frame,
// and must not call the sending or the receiving host synchronously.
type Transport interface {
	// Send sends a latency-sensitive frame.
	Send(nodeID uint32, frame []byte)
	// SendBulk sends a snapshot chunk on a path that does not delay Send.
	SendBulk(nodeID uint32, frame []byte)
}

// Options configures a Host. The fields after Transport are optional.
type Options struct {
	Directory string
	ClusterID string
	NodeID    uint32
	Transport Transport

	FS         vfs.FS           // default: the operating system's
	Runtime    Runtime          // default: goroutines and the monotonic clock
	WallClock  func() time.Time // the source of MedianTime samples; default: Runtime.Now
	Logger     *slog.Logger
	Registerer prometheus.Registerer
	// Throttle slows compactions. They must keep up with the writes, so only a saturation of the cores reduces it. Default: none.
	Throttle *pace.Throttle
	// BackgroundThrottle slows periodic scrubs, and follows Budget. Default: none.
	BackgroundThrottle *pace.Throttle
	// RecoveryThrottle slows snapshots and the scrubs that they wait for. Default: none.
	RecoveryThrottle *pace.Throttle
	// UrgentThrottle replaces both while a group refuses requests until its scrub ends. Default: none.
	UrgentThrottle *pace.Throttle
	Budget         *budget.Budget
	// RunAtLowPriority runs a job on a thread that yields to requests, and waits for it. Default: none.
	RunAtLowPriority func(job func())
	// Loop runs the jobs of GetReadGate. Default: none.
	Loop *eventloop.Loop

	// TickInterval is the heartbeat interval (default 100 ms). An election starts after 5 ticks.
	TickInterval       time.Duration
	BlockCacheBytes    int64 // shared by all replicas, besides their memtables; default 256 MiB
	MemTableBytes      int   // per replica; default about 32 MiB
	LogFileBytes       int   // size of one write-ahead log file; default about 16 MiB
	RetainedLogBytes   int   // applied entries kept in memory per replica for slow followers; default 16 MiB
	SnapshotChunkBytes int   // default 1 MiB
	// FileChunkCount replaces SnapshotChunkBytes for snapshots of files. Their sizes depend on the timing of
	// compactions, so a simulation replays only with a fixed number of chunks.
	FileChunkCount int
	// ScanWorkerCount goroutines share a scrub that a snapshot or a request waits for. Default: 1.
	ScanWorkerCount int
	// IsBlockCacheGrowing adds room for the filters and index blocks of large stores to BlockCacheBytes.
	IsBlockCacheGrowing bool
	// GetLookupKind returns the first byte of a group's keys that get tables of their own, or 0. A lookup opens the range
	// deletions of each table that it passes, also those of other kinds (journal/lookup-misses.md). Default: none.
	GetLookupKind func(groupID uint32) byte
}

// ReplicaOptions configures Host.StartReplica.
type ReplicaOptions struct {
	GroupID   uint32
	ReplicaID uint64
	Machine   StateMachine

	// Peers lists nodes that probably host the group. A replica with an old or empty disk asks them
	// for the current membership. See also Replica.SetPeers.
	Peers []uint32

	// Genesis creates the group on a running cluster, and is ignored if the directory has ever held
	// this replica. Every voter of the new group passes the same value. The caller must
	// record durably that creation has completed (the group has had a leader) before it stores
	// anything in the group, and must pass nil from then on, judged by a linearizable read.
	Genesis *Genesis

	// IsEager makes all followers receive and apply entries at once, at three times the frames per
	// entry. Otherwise a follower lags by up to three ticks, except for read barriers. Set it for a group
	// with few writes whose followers serve reads. See journal/consensus-replication-cost.md.
	IsEager bool

	// IsBatchUnindexed gives Apply a cheaper batch that cannot be read.
	IsBatchUnindexed bool

	// Derived is set if Machine has records that it can compute from its others.
	Derived DerivedRecords

	// OnStatusChange is called after a field of Status other than AppliedIndex has changed. Calls may
	// be concurrent, so it reads Replica.Status for the current value. Optional.
	OnStatusChange func()
}

func (o Options) withDefaults() (Options, error) {
	if o.Directory == "" || o.ClusterID == "" || o.NodeID == 0 {
		return o, fmt.Errorf("directory=%q, cluster_id=%q and node_id=%d must all be set", o.Directory, o.ClusterID, o.NodeID)
	}
	if o.FS == nil {
		o.FS = vfs.Default
	}
	if o.Runtime == nil {
		o.Runtime = SystemRuntime{}
	}
	if o.WallClock == nil {
		o.WallClock = o.Runtime.Now
	}
	o.Logger = cmp.Or(o.Logger, slog.Default())
	o.TickInterval = cmp.Or(o.TickInterval, 100*time.Millisecond)
	if o.GetLookupKind == nil {
		o.GetLookupKind = func(uint32) byte { return 0 }
	}
	o.BlockCacheBytes = cmp.Or(o.BlockCacheBytes, 256<<20)
	o.MemTableBytes = cmp.Or(o.MemTableBytes, varyByNode(32<<20, o.NodeID))
	o.LogFileBytes = cmp.Or(o.LogFileBytes, varyByNode(16<<20, o.NodeID))
	o.RetainedLogBytes = cmp.Or(o.RetainedLogBytes, 16<<20)
	o.SnapshotChunkBytes = cmp.Or(o.SnapshotChunkBytes, 1<<20)
	o.ScanWorkerCount = max(o.ScanWorkerCount, 1)
	return o, nil
}

// varyByNode returns 13/16 to 19/16 of byteCount, and different sizes for neighboring node ids. With equal sizes, all replicas
// of a group would flush and compact at the same time, so that no quorum is undisturbed and shared cores are full.
func varyByNode(byteCount int, nodeID uint32) int {
	const stepCount, minSixteenths = 7, 13
	return byteCount / 16 * (minSixteenths + int((nodeID-1)%stepCount))
}
