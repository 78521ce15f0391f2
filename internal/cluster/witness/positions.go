package witness

import (
	"context"
	"fmt"
	"maps"
	"sync"

	"github.com/corvane/certkv/internal/cluster/clustermap"
	"github.com/corvane/certkv/internal/cluster/release"
	"github.com/corvane/certkv/internal/cluster/rpc"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// Positions holds the newest position of each group in a gateway's memory. The zero value is ready for concurrent use.
type Positions struct {
	mutex   sync.Mutex
	byGroup map[uint32]*wire.CommitPosition
}

// GetPosition returns nil for a group without one.
func (p *Positions) GetPosition(groupID uint32) *wire.CommitPosition {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.byGroup[groupID]
}

// CopyPositions returns the positions by group id.
func (p *Positions) CopyPositions() map[uint32]*wire.CommitPosition {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return maps.Clone(p.byGroup)
}

// RecordPosition keeps next if it is the newest. It accepts nil.
func (p *Positions) RecordPosition(groupID uint32, next *wire.CommitPosition) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !next.IsAfter(p.byGroup[groupID]) {
		return
	}
	if p.byGroup == nil {
		p.byGroup = map[uint32]*wire.CommitPosition{}
	}
	p.byGroup[groupID] = next
}

// PositionFile holds the newest position of each group on a storage node's disk.
type PositionFile interface {
	// SavePosition saves nothing, and returns the stored position, if that has another term and is not verified.
	SavePosition(ctx context.Context, groupID uint32, position, verified *wire.CommitPosition) (unverified *wire.CommitPosition, err error)
}

// CheckSender refuses the positions of a process that the map lacks, which may belong to a copy of the cluster.
func CheckSender(current *clustermap.Map, senderID uint32, request *wire.WitnessedCommits) error {
	if registered := current.Nodes[senderID].GetIncarnation(); request.Incarnation != registered {
		return rpc.Errorf(rpc.CodeUnavailable, "node %d has incarnation %x, but the map has %x", senderID, request.Incarnation, registered)
	}
	return nil
}

// SavePositions serves a wire.RecordCommits that has passed CheckSender. Its errors are those of file.
func SavePositions(ctx context.Context, file PositionFile, request *wire.WitnessedCommits) (*wire.WitnessedCommits, error) {
	response := &wire.WitnessedCommits{Positions: map[uint32]*wire.CommitPosition{}}
	for groupID, position := range request.Positions {
		unverified, err := file.SavePosition(ctx, groupID, position, request.VerifiedPositions[groupID])
		if err != nil {
			return nil, fmt.Errorf("save the position of group %d: %w", groupID, err)
		}
		if unverified != nil {
			response.Positions[groupID] = unverified
		}
	}
	return response, nil
}

// BuildAnswer returns a storage node's answer to wire.ListCommits.
func BuildAnswer(current *clustermap.Map, positions map[uint32]*wire.CommitPosition, incarnation uint64, uptimeMs int64) *wire.WitnessedCommits {
	answer := &wire.WitnessedCommits{Positions: positions, Incarnation: incarnation}
	if current.HasFeatureLevel(release.FeatureLevel3) {
		answer.UptimeMs = uptimeMs
	}
	return answer
}
