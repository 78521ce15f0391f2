package reconcile

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/wire"
)

var errHistoryUnverified = errors.New("the control layer's history is not known to extend the one that this node acted on")

// HistoryRecord is the node's durable point in the root group's history. *historyfile.File implements it.
type HistoryRecord interface {
	// GetPoint returns nil if the node is new or has lost its record.
	GetPoint() *wire.HistoryPoint
	// SavePoint returns nil only when point is fsynced.
	SavePoint(point *wire.HistoryPoint) error
}

// historyState tracks the node's entry into a history that started after its recorded point.
type historyState struct {
	saveMutex sync.Mutex
	inventory atomic.Pointer[inventory]
}

// inventory lists the placement groups of which the node has copies without the map's knowledge. They may be the only
// copies, if the root group has forgotten a change of members, or an index group has lost the entries that replaced
// their heads. It is immutable.
type inventory struct {
	historyStartEpoch uint64
	prefixLength      uint8
	unassigned        []body.Prefix
}

// GetHistoryPoint returns the newest point that the node has acted on, or nil.
func (r *Reconciler) GetHistoryPoint() *wire.HistoryPoint {
	recorded := r.config.History.GetPoint()
	if current := r.config.GetMap(); current.IsTrusted() && current.Extends(recorded) {
		return current.GetPoint()
	}
	return recorded
}

// GetSavedEpoch returns the epoch of the point in the node's directory, or 0.
func (r *Reconciler) GetSavedEpoch() uint64 { return r.config.History.GetPoint().GetEpoch() }

// getHistoryStartEpoch returns an epoch that separates current from the maps before the last loss of entries in any
// group. A loss in an index group keeps the root group's branches, but every loss starts a generation.
func getHistoryStartEpoch(current *clustermap.Map) uint64 {
	epoch := wire.GetRecoveryGenerationStart(current.Epoch)
	if branches := current.History.GetBranches(); len(branches) > 0 {
		return max(epoch, branches[0].StartEpoch)
	}
	return epoch
}

// updateInventory takes the inventory once per history, and then removes the groups that current assigns to the node.
func (r *Reconciler) updateInventory(current *clustermap.Map) {
	if !current.IsTrusted() || r.config.History.GetPoint().GetEpoch() >= getHistoryStartEpoch(current) {
		r.history.inventory.Store(nil)
		return
	}
	previous := r.history.inventory.Load()
	next := &inventory{historyStartEpoch: getHistoryStartEpoch(current), prefixLength: current.PrefixLength}
	if previous.describes(current) {
		isAssigned := func(prefix body.Prefix) bool { return r.isHolder(current.PlacementGroups[prefix.Value]) }
		next.unassigned = slices.DeleteFunc(slices.Clone(previous.unassigned), isAssigned)
	} else {
		for index, group := range current.PlacementGroups {
			if prefix := (body.Prefix{Value: uint32(index), Length: current.PrefixLength}); !r.isHolder(group) && len(r.config.Store.List(prefix)) > 0 {
				next.unassigned = append(next.unassigned, prefix)
			}
		}
	}
	r.history.inventory.Store(next)
}

func (i *inventory) describes(current *clustermap.Map) bool {
	return i != nil && i.prefixLength == current.PrefixLength && i.historyStartEpoch >= getHistoryStartEpoch(current)
}

// isInventoryAssigned reports whether the root group knows of all copies that the node kept from an earlier history.
func (r *Reconciler) isInventoryAssigned(current *clustermap.Map, recorded *wire.HistoryPoint) bool {
	taken := r.history.inventory.Load()
	return recorded.GetEpoch() >= getHistoryStartEpoch(current) || taken.describes(current) && len(taken.unassigned) == 0
}

// RecordHistory makes the newest map's point durable. The node deletes, or reports done(F), only after it has returned nil.
func (r *Reconciler) RecordHistory() error {
	r.history.saveMutex.Lock()
	defer r.history.saveMutex.Unlock()
	current, recorded := r.config.GetMap(), r.config.History.GetPoint()
	point := current.GetPoint()
	switch {
	case !current.IsTrusted() || !current.Extends(recorded):
		return errHistoryUnverified
	case point.EqualVT(recorded):
		return nil
	case point.BranchId != recorded.GetBranchId() && !hasTwoStorageDomains(current):
		return errHistoryUnverified // The nodes of one domain may all have lost their records.
	case !r.isInventoryAssigned(current, recorded):
		return errHistoryUnverified
	}
	if err := r.config.History.SavePoint(point); err != nil {
		r.config.Logger.Warn("cannot save the history point; collection waits for it", "error", err)
		return fmt.Errorf("save the history point: %w", err)
	}
	return nil
}

func hasTwoStorageDomains(current *clustermap.Map) bool {
	domains := map[string]bool{}
	for nodeID, node := range current.Nodes {
		if node.Role == wire.Role_ROLE_STORAGE && current.IsUp(nodeID) {
			domains[node.Domain] = true
		}
	}
	return body.Replication.IsDurable(len(domains))
}

func (r *Reconciler) fillHistory(request *wire.HeartbeatRequest) {
	request.HistoryPoint = r.GetHistoryPoint()
	if current, recorded := r.config.GetMap(), r.config.History.GetPoint(); current.IsTrusted() && current.Extends(recorded) && r.isInventoryAssigned(current, recorded) {
		request.InventoryPoint = current.GetPoint()
	}
	if taken := r.history.inventory.Load(); taken != nil {
		for _, prefix := range taken.unassigned {
			request.UnassignedPrefixes = append(request.UnassignedPrefixes, prefix.Encode())
		}
	}
}
