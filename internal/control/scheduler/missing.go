package scheduler

import (
	"bytes"
	"slices"

	"github.com/corvane/certkv/internal/body"
	"github.com/corvane/certkv/internal/clustermap"
	"github.com/corvane/certkv/internal/wire"
)

// maxMissingBytes bounds the hashes of all shortfalls. Beyond it, a shortfall keeps only its count.
const maxMissingBytes = 64 << 20

// shortfall is one member's report of the bodies of a placement group that it could not pull. They are missing
// only if every node of the group that is up is known to lack them. See journal/missing-bodies.md.
type shortfall struct {
	// nodeIDs are the nodes that lack all of the bodies: the reporter, and then the sources that answered it.
	nodeIDs []uint32
	count   uint32
	hashes  []byte // sorted and concatenated; perhaps fewer than count
}

// findShortfall returns the position of the newest shortfall whose bodies the node lacks, or -1.
func (a *audit) findShortfall(nodeID uint32) int {
	return slices.IndexFunc(a.shortfalls, func(candidate shortfall) bool { return slices.Contains(candidate.nodeIDs, nodeID) })
}

// recordShortfall keeps the newest shortfalls first, and drops those that report supersedes.
func (s *Scheduler) recordShortfall(audit *audit, reporterID uint32, report *wire.ReconcileReport) {
	newest := shortfall{nodeIDs: append([]uint32{reporterID}, report.AnsweredNodeIds...), count: report.MissingCount}
	var retained []shortfall
	for _, older := range audit.shortfalls {
		hasOtherNode := slices.ContainsFunc(older.nodeIDs, func(nodeID uint32) bool { return !slices.Contains(newest.nodeIDs, nodeID) })
		if newest.count > 0 && older.nodeIDs[0] != reporterID && hasOtherNode && len(retained) < clustermap.CopyCount-1 {
			retained = append(retained, older)
		} else {
			s.missingBytes -= len(older.hashes)
		}
	}
	if newest.count == 0 {
		audit.shortfalls = nil // The reporter has every body.
		return
	}
	if s.missingBytes+len(report.MissingHashes) <= maxMissingBytes {
		newest.hashes = bytes.Clone(report.MissingHashes)
		s.missingBytes += len(newest.hashes)
	}
	audit.shortfalls = slices.Insert(retained, 0, newest)
}

// ListMissing returns the number of bodies that no node that is up holds, and the concatenated hashes
// of those that the reports named, up to maxBytes.
func (s *Scheduler) ListMissing(maxBytes int) (count uint64, hashes []byte) {
	for index := range s.audits {
		groupCount, groupHashes := s.findMissing(index)
		count += uint64(groupCount)
		hashes = append(hashes, groupHashes[:min(len(groupHashes), maxBytes-len(hashes))]...)
	}
	return count, hashes
}

// findMissing returns the bodies of a placement group that each of its members and previous members lacks or,
// because it is not up, cannot supply.
func (s *Scheduler) findMissing(index int) (count uint32, hashes []byte) {
	shortfalls := s.audits[index].shortfalls
	if len(shortfalls) == 0 {
		return 0, nil
	}
	group := s.state.Map.PlacementGroups[index]
	count, hashes = shortfalls[0].count, shortfalls[0].hashes
	for _, nodeID := range slices.Concat(group.Members, group.PreviousMembers) {
		position := s.audits[index].findShortfall(nodeID)
		switch {
		case position == 0 || !s.state.Map.IsUp(nodeID):
		case position < 0:
			return 0, nil // The node may hold them all.
		default:
			hashes = intersectHashes(hashes, shortfalls[position].hashes)
			count = uint32(len(hashes) / body.HashSize)
		}
	}
	return count, hashes
}

// intersectHashes takes and returns sorted, concatenated hashes.
func intersectHashes(first, second []byte) (common []byte) {
	for len(first) >= body.HashSize && len(second) >= body.HashSize {
		order := bytes.Compare(first[:body.HashSize], second[:body.HashSize])
		if order == 0 {
			common = append(common, first[:body.HashSize]...)
		}
		if order <= 0 {
			first = first[body.HashSize:]
		}
		if order >= 0 {
			second = second[body.HashSize:]
		}
	}
	return common
}
