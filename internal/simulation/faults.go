package simulation

import (
	"maps"
	"slices"
	"time"

	"github.com/corvane/certkv/internal/cluster/wire"
)

const (
	diskTask             = "disk"
	healthyDelay         = 2 * time.Millisecond
	maxTaskStall         = 2 * time.Second
	maxPause             = 8 * time.Second
	maxOutage            = 25 * time.Second
	maxClockOffset       = time.Hour
	maxClockJumpCount    = 3
	maxClockJumpDuration = 8 * time.Second
)

type link struct{ from, to uint32 }

// faultState is the faults in effect.
type faultState struct {
	// enabled is this run's mix of faults. A run that omits some kinds reaches states that they would disturb.
	enabled                                                     []func(*world)
	moveRate, commitStallRate, commitReplyLossRate, triggerRate float64

	lossRate     float64
	maxDelay     time.Duration
	blockedLinks map[link]bool
	slowTasks    map[uint32]string

	// In a run with hasClockJumps, all clocks jump for a few seconds. Otherwise those of one domain are wrong.
	hasClockJumps    bool
	clockJumpCount   int
	wrongClockDomain string
	clockOffset      time.Duration

	wasClockAhead, wasClockSlightlyAhead bool

	// faultyDisks are in one domain, and have not all caught up or been replaced.
	faultyDisks []*node
	// corruptedNodeIDs have had a corrupt store at some time.
	corruptedNodeIDs []uint32
	// groupsWithoutReferences may lack references on the first control node, its backups and the receivers of its snapshots.
	groupsWithoutReferences []uint32
	// wrongSnapshotGroups has, by node id, the groups of which the node was sent such a snapshot.
	wrongSnapshotGroups map[uint32][]uint32
	duplicateCount      uint32
	// lastCommandPrefix is the latest typed command up to the end of its key.
	lastCommandPrefix []byte
	// isMemberPowerLossDue applies to the next acknowledged put with a chosen placement.
	isMemberPowerLossDue bool

	// hasLostHistory reports that the control layer may run without entries that it had committed.
	hasLostHistory      bool
	mayHaveDivergedMaps bool
	hasUnknownCommand   bool
}

func (w *world) initializeFaults() {
	w.faults = faultState{
		wrongSnapshotGroups: map[uint32][]uint32{},

		enabled:  []func(*world){(*world).healAll, (*world).healNetwork, (*world).healNetwork},
		moveRate: pickElement(w, []float64{0, 0.02, 0.2}), commitStallRate: pickElement(w, []float64{0, 0.03, 0.15}), commitReplyLossRate: pickElement(w, []float64{0, 0.02, 0.1}),
		triggerRate: pickElement(w, []float64{0, 0.05, 0.2}), maxDelay: healthyDelay, wrongClockDomain: pickElement(w, w.domains),
	}
	w.faults.hasClockJumps = w.drawChance(0.4)
	for _, inject := range []func(*world){
		(*world).degradeNetwork, (*world).partitionNetwork, (*world).isolateNode, (*world).pauseNode, (*world).slowDownTasks, (*world).shiftClocks,
		(*world).restartNode, (*world).stopNode, (*world).stopDomain, (*world).restartCluster, (*world).replaceDisks, (*world).replaceDisks,
		(*world).toggleDraining, (*world).growCluster, (*world).transferLeadership, (*world).corruptCopy, (*world).deposeLeader,
		(*world).requestScrubs, (*world).corruptManifest, (*world).removeReferences, (*world).startDuplicate,
		(*world).failReads, (*world).removeDataFiles, (*world).stopTenantGateway, (*world).corruptLogEntries, (*world).scheduleMemberPowerLoss,
	} {
		for range w.random.IntN(3) {
			w.faults.enabled = append(w.faults.enabled, inject)
		}
	}
}

func (w *world) injectFault() {
	w.updateDisks()
	pickElement(w, w.faults.enabled)(w)
}

// triggerFault may add a fault right after a step of a protocol, where one at a random time seldom falls.
func (w *world) triggerFault() {
	if w.drawChance(w.faults.triggerRate) {
		w.After(0, w.drawDuration(w.pickMillis(3, 20, 200)), func() {
			if w.history.isLoadEnabled {
				w.injectFault()
			}
		})
	}
}

func (w *world) drawTaskDelay(nodeID uint32, name string) time.Duration {
	if w.faults.slowTasks[nodeID] == name {
		return w.drawDuration(maxTaskStall)
	}
	return w.drawDuration(healthyDelay)
}

func (w *world) readWallClock(n *node) time.Time {
	if w.faults.hasClockJumps || n.domain == w.faults.wrongClockDomain {
		w.faults.wasClockAhead = w.faults.wasClockAhead || w.faults.clockOffset > 0
		w.faults.wasClockSlightlyAhead = w.faults.wasClockSlightlyAhead || w.faults.clockOffset > 0 && w.faults.clockOffset < maxClockOffset
		return w.Now().Add(w.faults.clockOffset)
	}
	return w.Now()
}

// pickNode prefers leaders, whose faults have the most consequences.
func (w *world) pickNode() *node {
	if w.drawChance(0.4) {
		if leader := w.findLeader(w.pickGroup()); leader != nil {
			return leader
		}
	}
	return pickElement(w, w.nodes)
}

func (w *world) pickGroup() uint32 {
	return pickElement(w, slices.Sorted(maps.Keys(w.oracle.root.Map.Groups)))
}

// findLeader returns one of the nodes that are not paused and believe that they lead the group, or nil.
func (w *world) findLeader(groupID uint32) *node {
	var leaders []*node
	for _, n := range w.listNodes(wire.Role_ROLE_CONTROL) {
		if n.process == nil || w.IsPaused(n.machineID) {
			continue
		}
		if replica := n.process.control.host.Replica(groupID); replica != nil && replica.Status().IsServingLeader {
			leaders = append(leaders, n)
		}
	}
	if len(leaders) == 0 {
		return nil
	}
	return pickElement(w, leaders)
}

func (w *world) healNetwork() {
	w.recordEvent("fault: heal network")
	w.faults.lossRate, w.faults.maxDelay, w.faults.blockedLinks, w.faults.slowTasks = 0, healthyDelay, nil, nil
}

func (w *world) healAll() {
	w.healNetwork()
	w.recordEvent("fault: start all nodes")
	for _, n := range w.nodes {
		w.startNode(n)
	}
}

func (w *world) degradeNetwork() {
	w.faults.lossRate, w.faults.maxDelay = 0.25*w.random.Float64(), w.pickMillis(2, 20, 150)
	w.recordEvent("fault: lossy network", "loss_rate", w.faults.lossRate, "max_delay", w.faults.maxDelay)
}

func (w *world) partitionNetwork() {
	w.splitNetwork(slices.DeleteFunc(slices.Clone(w.nodes), func(*node) bool { return w.drawChance(0.65) }), w.nodes)
}

// isolateNode cuts a node off from the control nodes only, so that gateways still reach a deposed leader.
func (w *world) isolateNode() {
	w.splitNetwork([]*node{w.pickNode()}, w.listNodes(wire.Role_ROLE_CONTROL))
}

// deposeLeader isolates a leader and stalls its timer, so that it still answers while its successor commits.
func (w *world) deposeLeader() {
	if n := w.findLeader(w.pickGroup()); n != nil {
		w.splitNetwork([]*node{n}, w.listNodes(wire.Role_ROLE_CONTROL))
		w.faults.slowTasks = map[uint32]string{n.machineID: "tick"}
	}
}

// splitNetwork blocks the links between side and the other nodes of others, in one or both directions.
func (w *world) splitNetwork(side, others []*node) {
	direction := pickElement(w, []string{"both", "both", "outbound", "inbound"})
	w.faults.blockedLinks = map[link]bool{}
	var names []string
	for _, inside := range side {
		names = append(names, inside.name)
		for _, outside := range others {
			if !slices.Contains(side, outside) {
				w.faults.blockedLinks[link{inside.machineID, outside.machineID}], w.faults.blockedLinks[link{outside.machineID, inside.machineID}] = direction != "inbound", direction != "outbound"
			}
		}
	}
	w.recordEvent("fault: partition", "side", names, "other_count", len(others), "direction", direction)
}

func (w *world) pauseNode() {
	n, duration := w.pickNode(), w.drawDuration(maxPause)
	w.recordEvent("fault: pause", "name", n.name, "duration", duration)
	w.Pause(n.machineID, duration)
}

func (w *world) slowDownTasks() {
	w.faults.slowTasks = map[uint32]string{}
	for range 4 {
		n, task := w.pickNode(), diskTask
		if n.role == wire.Role_ROLE_CONTROL {
			task = pickElement(w, []string{"log", "apply", "apply", "snapshot", "checkpoint", "index commit", "index lookup", "index list", "index scan"})
		}
		w.faults.slowTasks[n.machineID] = task
	}
	w.recordEvent("fault: slow tasks", "tasks", w.faults.slowTasks)
}

// jumpClocks keeps the sum of all jumps below the time after which a group would accept one as downtime.
func (w *world) jumpClocks() {
	if w.faults.clockOffset != 0 || w.faults.clockJumpCount == maxClockJumpCount {
		return
	}
	w.faults.clockJumpCount++
	w.faults.clockOffset = pickElement(w, []time.Duration{-maxClockOffset, maxClockOffset})
	w.recordEvent("fault: clock jump", "offset", w.faults.clockOffset)
	w.After(0, w.drawDuration(maxClockJumpDuration), func() { w.faults.clockOffset = 0 })
}

func (w *world) shiftClocks() {
	if w.faults.hasClockJumps {
		w.jumpClocks()
		return
	}
	w.faults.clockOffset = pickElement(w, []time.Duration{-maxClockOffset, -3 * time.Second, 0, 3 * time.Second, maxClockOffset})
	w.recordEvent("fault: wrong clock", "domain", w.faults.wrongClockDomain, "offset", w.faults.clockOffset)
}

func (w *world) interruptNode(n *node, outage time.Duration) {
	isPowerLoss := w.drawChance(0.7)
	w.recordEvent("fault: crash", "name", n.name, "is_power_loss", isPowerLoss, "outage", outage)
	w.crashNode(n, isPowerLoss)
	w.After(0, outage, func() { w.startNode(n) })
}

func (w *world) restartNode() { w.interruptNode(w.pickNode(), w.pickMillis(0, 20, 700)) }

func (w *world) stopNode() { w.interruptNode(w.pickNode(), w.drawDuration(maxOutage)) }

func (w *world) stopTenantGateway() {
	w.interruptNode(w.getPreferredGateway(w.pickKey()), w.drawDuration(maxOutage))
}

func (w *world) stopDomain() {
	domain, outage := pickElement(w, w.domains), w.drawDuration(maxOutage)
	for _, n := range w.nodes {
		if n.domain == domain {
			w.interruptNode(n, outage)
		}
	}
}

func (w *world) restartCluster() {
	if w.drawChance(0.7) {
		return // It would otherwise dominate the run.
	}
	for _, n := range w.nodes {
		w.interruptNode(n, w.drawDuration(time.Second))
	}
}
