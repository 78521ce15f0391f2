package control

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"math/bits"
	"os"
	"slices"
	"time"

	"github.com/google/renameio/v2"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/index"
	"github.com/corvane/certkv/internal/control/root"
	"github.com/corvane/certkv/internal/control/scheduler"
)

const (
	genesisFormatVersion = 1

	defaultRepairDelay       = 30 * time.Second
	defaultReconcileInterval = time.Hour
	defaultTenantRetention   = 24 * time.Hour

	minDefaultPlacementGroups = 256
	// With 3 members each, a node then belongs to 48 to 96 placement groups.
	placementGroupsPerNode = 16
	// One leader for each node of a quorum, which a cluster of several cells needs for its lookups.
	indexGroupsPerCell = 3
)

// GenesisNode is a control node of a new cluster.
type GenesisNode struct {
	Identity credentials.Identity `json:"identity"`
	Address  string               `json:"address"`
}

// GenesisOptions describes a new cluster. Zero counts and durations select defaults.
type GenesisOptions struct {
	ControlNodes        []GenesisNode        `json:"control_nodes"`
	AdminTokenHash      clustermap.TokenHash `json:"admin_token_hash"`
	IndexGroupCount     int                  `json:"index_group_count"`
	PlacementGroupCount int                  `json:"placement_group_count"`
	// StorageNodeCount is the number of storage nodes for which the first placement waits.
	StorageNodeCount  int           `json:"storage_node_count"`
	RepairDelay       time.Duration `json:"repair_delay_ns"`
	ReconcileInterval time.Duration `json:"reconcile_interval_ns"`
}

// Genesis is the initial state of a cluster. Every first control node is initialized from the same one.
type Genesis struct {
	FormatVersion int    `json:"format_version"`
	ClusterID     string `json:"cluster_id"`
	GenesisOptions
	CreatedAt time.Time `json:"created_at"`
}

// NewGenesis checks options and fills in the defaults.
func NewGenesis(options GenesisOptions) (*Genesis, error) {
	options.IndexGroupCount = cmp.Or(options.IndexGroupCount, chooseIndexGroupCount(options.ControlNodes))
	options.PlacementGroupCount = cmp.Or(options.PlacementGroupCount, selectPlacementGroupCount(options.StorageNodeCount))
	options.RepairDelay = cmp.Or(options.RepairDelay, defaultRepairDelay)
	options.ReconcileInterval = cmp.Or(options.ReconcileInterval, defaultReconcileInterval)
	if err := options.validate(); err != nil {
		return nil, err
	}
	clusterID := options.ControlNodes[0].Identity.ClusterID.String()
	return &Genesis{genesisFormatVersion, clusterID, options, time.Now().UTC().Truncate(time.Second)}, nil
}

func selectPlacementGroupCount(storageNodeCount int) int {
	count := min(max(storageNodeCount*placementGroupsPerNode, minDefaultPlacementGroups), root.MaxPlacementGroups)
	return 1 << bits.Len(uint(count-1))
}

func (o GenesisOptions) validate() error {
	domains, nodeIDs := map[string]bool{}, map[uint32]bool{}
	for _, member := range o.ControlNodes {
		if identity := member.Identity; identity.Role != credentials.RoleControl || member.Address == "" || nodeIDs[identity.NodeID] {
			return fmt.Errorf("node %s has role %s and address %q; expected a distinct control node with an address", identity.Name, identity.Role, member.Address)
		}
		domains[member.Identity.Domain], nodeIDs[member.Identity.NodeID] = true, true
	}
	switch {
	case len(domains) < clustermap.MinControlDomainCount:
		return fmt.Errorf("the control nodes are in %d failure domains, expected at least %d", len(domains), clustermap.MinControlDomainCount)
	case o.AdminTokenHash == clustermap.TokenHash{}:
		return fmt.Errorf("admin_token_hash is %x, expected the hash of a token", o.AdminTokenHash)
	case o.IndexGroupCount < 1 || o.IndexGroupCount > root.MaxIndexGroups:
		return fmt.Errorf("index_group_count is %d, expected 1 to %d", o.IndexGroupCount, root.MaxIndexGroups)
	case o.PlacementGroupCount > root.MaxPlacementGroups || bits.OnesCount(uint(o.PlacementGroupCount)) != 1 || o.PlacementGroupCount < 0:
		return fmt.Errorf("placement_group_count is %d, expected a power of 2 up to %d", o.PlacementGroupCount, root.MaxPlacementGroups)
	case o.StorageNodeCount != 0 && o.StorageNodeCount < body.Replication.MemberCount:
		return fmt.Errorf("storage_node_count is %d, expected at least %d", o.StorageNodeCount, body.Replication.MemberCount)
	case o.RepairDelay < time.Millisecond || o.ReconcileInterval < time.Millisecond:
		return fmt.Errorf("repair_delay is %s and reconcile_interval is %s, expected at least 1ms each", o.RepairDelay, o.ReconcileInterval)
	}
	return nil
}

// Save writes the genesis to path atomically.
func (g *Genesis) Save(path string) error {
	encoded, err := json.MarshalIndent(g, "", "  ")
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, append(encoded, '\n'), 0o600)
}

// LoadGenesis reads a file that Genesis.Save wrote.
func LoadGenesis(path string) (*Genesis, error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	genesis := &Genesis{}
	if err := json.Unmarshal(encoded, genesis); err != nil {
		return nil, fmt.Errorf("parse %s: %w", path, err)
	}
	if genesis.FormatVersion != genesisFormatVersion {
		return nil, fmt.Errorf("%s has format version %d; this release reads version %d", path, genesis.FormatVersion, genesisFormatVersion)
	}
	if err := genesis.validate(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return genesis, nil
}

// BuildMap returns the map of epoch 1.
func (g *Genesis) BuildMap() *clustermap.Map {
	first := &clustermap.Map{Epoch: 1, RoutesEpoch: 1, Nodes: map[uint32]*wire.Node{}, Groups: map[uint32]*wire.Group{}, Settings: &wire.Settings{
		RepairDelayMs:       uint64(g.RepairDelay.Milliseconds()),
		ReconcileIntervalMs: uint64(g.ReconcileInterval.Milliseconds()),
		TenantRetentionMs:   uint64(defaultTenantRetention.Milliseconds()),
	}}
	for _, member := range g.ControlNodes {
		identity := member.Identity
		first.Nodes[identity.NodeID] = &wire.Node{
			Id: identity.NodeID, Name: identity.Name, Role: wire.Role_ROLE_CONTROL, Domain: identity.Domain, Address: member.Address, ModifiedEpoch: 1,
		}
	}
	for nodeID, cellID := range scheduler.AssignCells(first) {
		first.Nodes[nodeID].CellId = cellID
	}
	for position := range uint32(g.IndexGroupCount) {
		route := &wire.Route{GroupId: clustermap.RootGroupID + 1 + position}
		if position > 0 {
			route.Start = wire.AppendIndexKey(nil, math.MaxUint64/uint64(g.IndexGroupCount)*uint64(position), nil)
		}
		first.Routes = append(first.Routes, route)
		addFirstGroup(first, route.GroupId, scheduler.SelectVoters(first))
	}
	addFirstGroup(first, clustermap.RootGroupID, scheduler.SelectRootVoters(first)).PreferredLeader = 0
	return first
}

func addFirstGroup(first *clustermap.Map, groupID uint32, nodeIDs []uint32) *wire.Group {
	group := &wire.Group{Id: groupID, PreferredLeader: nodeIDs[0], ChangedEpoch: 1, ModifiedEpoch: 1}
	for _, nodeID := range slices.Sorted(slices.Values(nodeIDs)) {
		group.Voters = append(group.Voters, consensus.MakeReplicaID(1, nodeID))
	}
	group.ReplicaIds, first.Groups[groupID] = group.Voters, group
	return group
}

// BuildGroups returns the first voters and log entries of every group of first.
func (g *Genesis) BuildGroups(first *clustermap.Map) (map[uint32]consensus.Genesis, error) {
	entry, err := (&root.Entry{Commands: []*root.Command{{Kind: &root.Command_Initialize{Initialize: &root.Initialize{
		Map:                 first.BuildDelta(0),
		AdminToken:          &wire.Token{Id: "initial", Hash: g.AdminTokenHash[:], CreatedAt: g.CreatedAt.Unix()},
		PlacementGroupCount: uint32(g.PlacementGroupCount),
		StorageNodeCount:    uint32(g.StorageNodeCount),
	}}}}}).MarshalVT()
	groups := map[uint32]consensus.Genesis{clustermap.RootGroupID: {Voters: first.Groups[clustermap.RootGroupID].Voters, Entries: [][]byte{entry}}}
	for _, groupID := range first.ListIndexGroups() {
		groups[groupID] = consensus.Genesis{Voters: first.Groups[groupID].Voters, Entries: index.BuildGenesisEntries(groupID, first.Routes)}
	}
	return groups, err
}

// chooseIndexGroupCount gives a single cell one group. Each further group costs its own log entries whatever the load,
// and can be added later but never removed.
func chooseIndexGroupCount(controlNodes []GenesisNode) int {
	domains := make([]string, len(controlNodes))
	for index, member := range controlNodes {
		domains[index] = member.Identity.Domain
	}
	if cellCount := scheduler.CountCells(domains); cellCount > 1 {
		return min(cellCount*indexGroupsPerCell, root.MaxIndexGroups)
	}
	return 1
}
