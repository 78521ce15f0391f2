package simulation

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/consensus/consensustest"
)

const (
	dataDirectory = "/data"
	receiptKey    = "the receipt key of the simulation"
	gatewayCount  = 3
)

// node is a machine with one role. It outlives its processes.
type node struct {
	id      uint32
	name    string
	role    wire.Role
	domain  string
	disk    disk
	backups []disk
	process *process // nil while the node is down
	// machineID names the machine to the network and the event loop. It differs from id for a duplicate.
	machineID uint32
	// duplicate is a second machine with the node's identity, or nil.
	duplicate *node
	// isRetired prevents further starts.
	isRetired bool
	// copies has the bodies that the disk of a storage node holds durably.
	copies map[body.StorageID]bool
	// corruptCopies have a flipped bit or a removed file, and have not been written again.
	corruptCopies map[body.StorageID]bool
}

func (n *node) getAddress() string { return fmt.Sprintf("machine-%d", n.machineID) }

func (n *node) getControlIdentity() *credentials.Identity {
	return &credentials.Identity{NodeID: n.id, Name: n.name, Role: credentials.RoleControl, Domain: n.domain}
}

type disk struct {
	files        *vfs.MemFS
	savedMap     *clustermap.Map // of a control node
	incarnations incarnationFile
}

func newDisk() disk { return disk{vfs.NewCrashableMem(), &clustermap.Map{}, nil} }

// copyDisk returns what a power loss leaves of the disk, or else what a killed process leaves. MemFS
// can also keep a part of the unsynced data, but chooses that part in the order of a Go map.
func (d disk) copyDisk(isPowerLoss bool) disk {
	if isPowerLoss {
		return disk{d.files.CrashClone(vfs.CrashCloneCfg{}), d.savedMap, d.incarnations}
	}
	return disk{d.files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))}), d.savedMap, d.incarnations}
}

type topology struct {
	nodes          []*node // indexed by id minus 1
	domains        []string
	controlNodeIDs []uint32
	hasSmallLog    bool
	gateways       []*gatewayProcess // including the crashed ones
	client         *clientProcess
}

func (t *topology) getNode(nodeID uint32) *node { return t.nodes[nodeID-1] }

func (t *topology) listNodes(role wire.Role) (nodes []*node) {
	for _, n := range t.nodes {
		if n.role == role {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

func (t *topology) addNodes(role wire.Role, name string, count int) {
	for index := range count {
		id := uint32(len(t.nodes) + 1)
		t.nodes = append(t.nodes, &node{
			id: id, machineID: id, name: fmt.Sprintf("%s-%d", name, id), role: role, domain: t.domains[index%len(t.domains)], disk: newDisk(),
			copies: map[body.StorageID]bool{}, corruptCopies: map[body.StorageID]bool{},
		})
	}
}

// createCluster draws the shape and the settings of the cluster, and starts every node.
func (w *world) createCluster() {
	for index := range pickElement(w, []int{3, 4, 5, 6}) {
		w.domains = append(w.domains, fmt.Sprintf("domain-%d", index))
	}
	// Two nodes in each domain form two cells, between which ranges and voters move.
	w.addNodes(wire.Role_ROLE_CONTROL, "control", len(w.domains)+pickElement(w, []int{0, 1, len(w.domains)}))
	w.addNodes(wire.Role_ROLE_STORAGE, "storage", len(w.domains)+1+w.random.IntN(4))
	w.addNodes(wire.Role_ROLE_GATEWAY, "gateway", gatewayCount)
	w.hasSmallLog = w.drawChance(0.7)
	w.createWorkload()
	w.initializeFaults()
	w.initializeControlNodes()
	w.startClients()
	for _, n := range w.nodes {
		w.startNode(n)
	}
}

func (w *world) initializeControlNodes() {
	options := control.GenesisOptions{
		AdminTokenHash: clustermap.TokenHash{1}, IndexGroupCount: 2 + w.random.IntN(3), PlacementGroupCount: 2 << w.random.IntN(3),
		StorageNodeCount: len(w.listNodes(wire.Role_ROLE_STORAGE)), RepairDelay: w.pickMillis(1, 1000, 5000), ReconcileInterval: w.pickMillis(1000, 2000, 6000),
	}
	for _, n := range w.listNodes(wire.Role_ROLE_CONTROL) {
		options.ControlNodes, w.controlNodeIDs = append(options.ControlNodes, control.GenesisNode{Identity: *n.getControlIdentity(), Address: n.getAddress()}), append(w.controlNodeIDs, n.id)
	}
	genesis, err := control.NewGenesis(options)
	requireNoError(err)
	genesis.CreatedAt = w.Now()
	first := genesis.BuildMap()
	groups, err := genesis.BuildGroups(first)
	requireNoError(err)
	for _, n := range w.listNodes(wire.Role_ROLE_CONTROL) {
		requireNoError(consensus.Initialize(w.buildHostOptions(n), groups))
		n.disk.savedMap = first
	}
}

func (w *world) buildHostOptions(n *node) consensus.Options {
	options := consensus.Options{
		Directory: dataDirectory, ClusterID: "simulation", NodeID: n.id, FS: n.disk.files, Transport: w.Transport(n.id), Runtime: consensustest.ReplayableRuntime{Runtime: w.Runtime(n.machineID)},
		WallClock: func() time.Time { return w.readWallClock(n) }, Logger: w.newLogger(n.name),
		BlockCacheBytes: 1 << 20, MemTableBytes: 4 << 20, LogFileBytes: 64 << 10, FileChunkCount: 6, ScanWorkerCount: 2, GetLookupKind: control.GetLookupKind,
	}
	if w.hasSmallLog {
		// A few kilobytes then cause log rotation, truncation and snapshots of several chunks.
		options.LogFileBytes, options.RetainedLogBytes, options.SnapshotChunkBytes = 16<<10, 4<<10, 4<<10
	}
	return options
}

func (w *world) startNode(n *node) {
	if n.process != nil || n.isRetired {
		return
	}
	p := &process{world: w, node: n, incarnation: w.random.Uint64(), logger: w.newLogger(n.name), maps: clustermap.NewHolder(), leaders: map[uint32]uint32{}}
	n.process = p
	p.startCoroutine(p.followMap)
	switch n.role {
	case wire.Role_ROLE_CONTROL:
		startControl(p)
	case wire.Role_ROLE_STORAGE:
		startStorage(p)
	default:
		startGateway(p)
	}
}

// crashNode copies the disk before it closes anything, so that no shutdown code changes the files.
func (w *world) crashNode(n *node, isPowerLoss bool) {
	p := n.process
	if p == nil {
		return
	}
	for groupID := range w.oracle.root.Map.Groups {
		w.observeAppliedIndexes(groupID)
	}
	n.disk, n.process = n.disk.copyDisk(isPowerLoss), nil
	w.Pause(n.machineID, 0)
	p.stopCoroutines()
	if p.control != nil {
		p.control.closeHost()
	}
	if p.storage != nil {
		requireNoError(p.storage.store.Close())
	}
}
