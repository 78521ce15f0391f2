package control

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/credentials"
	"github.com/corvane/certkv/internal/cluster/wire"
	"github.com/corvane/certkv/internal/control/consensus"
	"github.com/corvane/certkv/internal/control/index/store"
	"github.com/corvane/certkv/internal/platform/fileutil"
)

// The saved map tells a restarted node where its peers are before any group has a leader. The file has a
// CRC-32 of the rest (4 bytes), the format version (1 byte), the cluster id and a whole wire.MapDelta.
const (
	savedMapName       = "map"
	savedMapVersion    = 1
	savedMapHeaderSize = crc32.Size + 1 + len(credentials.ClusterID{})
	replicasName       = "replicas"
)

var errDamagedMap = errors.New("saved map is damaged")

// InitializeDirectory writes the first replicas of a new cluster. It refuses a directory that is not
// empty. It must run once per node: a node that has lost its directory starts with an empty one.
func InitializeDirectory(dataDirectory string, nodeCredentials *credentials.Node, genesis *Genesis) error {
	identity, first := nodeCredentials.Identity, genesis.BuildMap()
	if identity.ClusterID.String() != genesis.ClusterID || first.Nodes[identity.NodeID] == nil {
		return fmt.Errorf("node %s of cluster %s is not a first control node of cluster %s", identity.Name, identity.ClusterID, genesis.ClusterID)
	}
	entries, err := fileutil.ListData(dataDirectory)
	if err != nil {
		return err
	}
	if len(entries) > 0 {
		return fmt.Errorf("data directory %s contains %s; expected an empty directory", dataDirectory, entries[0].Name())
	}
	groups, err := genesis.BuildGroups(first)
	if err != nil {
		return err
	}
	if err := consensus.Initialize(newHostOptions(dataDirectory, identity, slog.New(slog.DiscardHandler)), groups); err != nil {
		return err
	}
	return saveMap(dataDirectory, identity.ClusterID, first)
}

func newHostOptions(dataDirectory string, identity credentials.Identity, logger *slog.Logger) consensus.Options {
	return consensus.Options{
		Directory: filepath.Join(dataDirectory, replicasName), ClusterID: identity.ClusterID.String(), NodeID: identity.NodeID,
		Logger: logger, GetLookupKind: GetLookupKind,
	}
}

// GetLookupKind is consensus.Options.GetLookupKind. The root group answers from memory.
func GetLookupKind(groupID uint32) byte {
	if groupID == clustermap.RootGroupID {
		return 0
	}
	return store.HeadPrefix
}

func saveMap(dataDirectory string, clusterID credentials.ClusterID, current *clustermap.Map) error {
	delta, err := current.BuildDelta(0).MarshalVT()
	if err != nil {
		return err
	}
	content := slices.Concat(make([]byte, crc32.Size), []byte{savedMapVersion}, clusterID[:], delta)
	binary.BigEndian.PutUint32(content, crc32.ChecksumIEEE(content[crc32.Size:]))
	return renameio.WriteFile(filepath.Join(dataDirectory, savedMapName), content, 0o600, renameio.WithTempDir(dataDirectory))
}

// loadMap publishes the saved map in holder, if there is one.
func loadMap(dataDirectory string, clusterID credentials.ClusterID, holder *clustermap.Holder) error {
	path := filepath.Join(dataDirectory, savedMapName)
	content, err := os.ReadFile(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case len(content) < savedMapHeaderSize || binary.BigEndian.Uint32(content) != crc32.ChecksumIEEE(content[crc32.Size:]):
		return fmt.Errorf("%s: %w", path, errDamagedMap)
	case content[crc32.Size] != savedMapVersion:
		return fmt.Errorf("%s has format version %d; this release reads version %d", path, content[crc32.Size], savedMapVersion)
	}
	if owner := credentials.ClusterID(content[crc32.Size+1:]); owner != clusterID {
		return fmt.Errorf("%s belongs to cluster %s, but the credentials are for cluster %s", path, owner, clusterID)
	}
	delta := &wire.MapDelta{}
	if err := delta.UnmarshalVT(content[savedMapHeaderSize:]); err != nil {
		return fmt.Errorf("parse %s: %w", path, err)
	}
	return holder.Apply(delta)
}

// keepMapSaved saves the map whenever the groups or the addresses of control nodes change.
func (n *controlNode) keepMapSaved(ctx context.Context) {
	saved := &clustermap.Map{}
	n.Maps.Follow(ctx, func(current *clustermap.Map) {
		if hasSameTopology(saved, current) {
			return
		}
		if err := saveMap(n.options.DataDirectory, n.Identity.ClusterID, current); err != nil {
			n.Logger.Warn("cannot save the map", "error", err)
			return
		}
		saved = current
	})
}

func hasSameTopology(saved, current *clustermap.Map) bool {
	for nodeID, member := range current.Nodes {
		if member.Role == wire.Role_ROLE_CONTROL && member.Address != saved.Nodes[nodeID].GetAddress() {
			return false
		}
	}
	return maps.EqualFunc(saved.Groups, current.Groups, func(a, b *wire.Group) bool { return slices.Equal(a.ReplicaIds, b.ReplicaIds) })
}
