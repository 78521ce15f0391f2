package control

import (
	"bufio"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/cluster/keyspan"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/consensus/salvage"
	"github.com/corvane/certkv/internal/control/index/state"
	"github.com/corvane/certkv/internal/control/root"
)

// The entries of the output directory of a salvage.
const (
	salvagedStoreName = "store"
	LostKeysName      = "lost-keys.jsonl"
)

// SalvageOptions describe the salvage of one group.
type SalvageOptions struct {
	GroupID uint32
	// DataDirectories belong to stopped control nodes, or are copies of those.
	DataDirectories []string
	OutputDirectory string
	salvage.Overrides
}

// LostKey is one line of the file LostKeysName.
type LostKey struct {
	TenantID string `json:"tenant_id"`
	Key      string `json:"key"`
	Hash     string `json:"hash,omitempty"`
}

// SalvageGroup rebuilds a group in a new directory. A result that accompanies an error has only Stores.
func SalvageGroup(ctx context.Context, clusterID credentials.ClusterID, options SalvageOptions) (result *salvage.Result, err error) {
	rebuild := salvage.Options{
		ClusterID: clusterID.String(), GroupID: options.GroupID, Overrides: options.Overrides,
		OutputPath: filepath.Join(options.OutputDirectory, salvagedStoreName),
	}
	savedMaps := clustermap.NewHolder()
	for _, directory := range options.DataDirectories {
		inventory, err := consensus.ReadInventory(newHostOptions(directory, credentials.Identity{ClusterID: clusterID}, nil), options.GroupID)
		if err == nil {
			err = loadMap(directory, clusterID, savedMaps)
		}
		if err != nil && !errors.Is(err, errDamagedMap) {
			return nil, fmt.Errorf("read data directory %s: %w", directory, err)
		}
		rebuild.Inventories = append(rebuild.Inventories, inventory)
	}
	isRoot, group := options.GroupID == clustermap.RootGroupID, savedMaps.Get().Groups[options.GroupID]
	if !isRoot && group == nil {
		return nil, fmt.Errorf("no intact map in the data directories has group %d", options.GroupID)
	}
	if err := os.Mkdir(options.OutputDirectory, 0o700); err != nil {
		return nil, err
	}
	err = writeLostKeys(filepath.Join(options.OutputDirectory, LostKeysName), func(addKey func(indexKey, hash []byte)) (err error) {
		getMap := savedMaps.Get
		if isRoot {
			machine := root.NewSalvager()
			rebuild.Machine, getMap = machine, func() *clustermap.Map {
				if salvaged := machine.GetState().Map; salvaged.Epoch >= savedMaps.Get().Epoch {
					return salvaged
				}
				return savedMaps.Get()
			}
		} else {
			machine := state.NewSalvager(addKey)
			machine.RoutedSpans, machine.KeepsOlderHeads = keyspan.SelectRouted(getMap().Routes, options.GroupID), options.AcceptsRollback
			rebuild.Machine = machine
		}
		rebuild.GetVoters = func() []uint64 { return estimateVoters(getMap().Groups[options.GroupID], rebuild.Inventories) }
		rebuild.HasLeft = func(replicaID uint64) bool { return hasLeftGroup(getMap(), options.GroupID, replicaID) }
		result, err = salvage.RebuildGroup(ctx, rebuild)
		return err
	})
	if err != nil {
		err = errors.Join(err, os.RemoveAll(options.OutputDirectory))
	}
	return result, err
}

func hasLeftGroup(current *clustermap.Map, groupID uint32, replicaID uint64) bool {
	group := current.Groups[groupID]
	return !group.GetIsUnconfirmed() && root.GetReplicaEpoch(replicaID) <= current.Epoch && !slices.Contains(group.GetReplicaIds(), replicaID)
}

// estimateVoters takes the target of an unsettled change only if each of its new voters holds a log of the group.
func estimateVoters(group *wire.Group, inventories []*consensus.Inventory) []uint64 {
	lacksLog := func(replicaID uint64) bool {
		return !slices.Contains(group.StableVoters, replicaID) && !slices.ContainsFunc(inventories, func(inventory *consensus.Inventory) bool {
			return inventory.ReplicaID == replicaID && inventory.HasEntries()
		})
	}
	if len(group.GetStableVoters()) > 0 && slices.ContainsFunc(group.Voters, lacksLog) {
		return group.StableVoters
	}
	return group.GetVoters()
}

func writeLostKeys(path string, produce func(addKey func(indexKey, hash []byte)) error) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	buffered := bufio.NewWriter(file)
	err = produce(func(indexKey, hash []byte) {
		line := LostKey{hex.EncodeToString(indexKey[:wire.TenantIDSize]), string(indexKey[wire.TenantIDSize:]), hex.EncodeToString(hash)}
		_ = json.NewEncoder(buffered).Encode(line) // Flush returns the error.
	})
	return errors.Join(err, buffered.Flush(), file.Sync(), file.Close())
}

// InstallSalvage replaces one replica of a stopped node by the output of SalvageGroup.
func InstallSalvage(dataDirectory string, identity credentials.Identity, outputDirectory string, acceptsLoss bool) error {
	storePath := filepath.Join(outputDirectory, salvagedStoreName)
	result, err := salvage.ReadResult(storePath)
	if err != nil {
		return err
	}
	if result.ClusterID == identity.ClusterID.String() && root.FindReplica(result.Voters, identity.NodeID) == 0 {
		return fmt.Errorf("node %s is not among the voters in the salvaged log of group %d; install the result on the group's other nodes, "+
			"and start this one unchanged", identity.Name, result.GroupID)
	}
	if len(result.Losses) > 0 && !acceptsLoss {
		return fmt.Errorf("the salvaged group is incomplete; pass --accept-loss to install it:\n%s", strings.Join(result.Losses, "\n"))
	}
	options := newHostOptions(dataDirectory, identity, slog.New(slog.DiscardHandler))
	if _, err := os.Stat(options.Directory); err != nil {
		return fmt.Errorf("no control node has used data directory %s: %w", dataDirectory, err)
	}
	return salvage.InstallResult(options, storePath, result)
}
