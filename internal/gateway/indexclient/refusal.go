package indexclient

import (
	"errors"
	"slices"

	"github.com/corvane/certkv/internal/cluster/wire"
)

// The reasons for which a group cannot answer for a key now.
var (
	ErrRangeMoving   = errors.New("the key's range is moving between index groups")
	ErrTimeUncertain = errors.New("the group's time is uncertain, and the key may have expired")
	ErrDiverged      = errors.New("the group's replicas have diverged, and no second one confirms the key")
	// ErrScanIncomplete is for the responses that do not name their reason.
	ErrScanIncomplete = errors.New("a range is moving between index groups, or its group's time is uncertain")
)

// findRefusal returns nil if response answers for the key at keyIndex.
func findRefusal(response *wire.LookupResponse, keyIndex uint32) error {
	switch {
	case !slices.Contains(response.UnownedIndexes, keyIndex):
		return nil
	case slices.Contains(response.UncertainIndexes, keyIndex):
		return ErrTimeUncertain
	case slices.Contains(response.DivergedIndexes, keyIndex):
		return ErrDiverged
	default:
		return ErrRangeMoving
	}
}
