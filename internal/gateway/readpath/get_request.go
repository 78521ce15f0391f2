package readpath

import (
	"slices"

	"github.com/corvane/certkv/internal/cluster/body"
	"github.com/corvane/certkv/internal/cluster/wire"
)

// GetRequest is a get of one key, in any API.
type GetRequest struct {
	Key []byte
	// OmitsValue asks only for the head.
	OmitsValue           bool
	IfMatch, IfNoneMatch VersionSet
	// CachedHash, unless zero, names a value that the client holds.
	CachedHash body.Hash
	// Range applies unless IfRange is present and lacks the key's version.
	Range   ByteRange
	IfRange VersionSet
	// MaxValueSize, unless 0, is the size of the largest value that the response can carry.
	MaxValueSize int
	// AsOfMs, unless 0, selects the version that was live at that group time. Only GetAndWait takes it.
	AsOfMs int64
}

// VersionSet is the operand of a condition.
type VersionSet struct {
	IsPresent, IsWildcard bool
	Versions              []uint64
}

// Contains reports whether the set matches version.
func (s VersionSet) Contains(version uint64) bool {
	return s.IsWildcard || slices.Contains(s.Versions, version)
}

func (s VersionSet) excludes(version uint64) bool { return s.IsPresent && !s.Contains(version) }

// ByteRange selects the bytes from Start up to End, or the last -Start bytes. It may exceed the value.
type ByteRange struct {
	IsPresent  bool
	Start, End int
}

func (b ByteRange) resolve(size int) body.Range {
	if b.Start < 0 {
		return body.Range{Start: max(size+b.Start, 0), End: size}
	}
	return body.Range{Start: b.Start, End: min(b.End, size)}
}

// GetOutcome is what a get returns of a key that exists.
type GetOutcome int

// Only the first two outcomes have a value.
const (
	OutcomeWholeValue GetOutcome = iota
	OutcomeRange
	OutcomeHeadOnly
	OutcomeNotModified     // IfNoneMatch has the version, or CachedHash the hash
	OutcomeConditionFailed // IfMatch lacks the version
	OutcomeEmptyRange
	OutcomeValueTooLarge
)

// GetResult has either Err, which is apierror.ErrNotFound for an absent key, or the other fields.
type GetResult struct {
	Err     error
	Outcome GetOutcome
	Head    *wire.Head
	Range   body.Range // of Value
	Value   Value
	// LifetimeMs, for a key with an expiry, is the least time from the lookup to that.
	LifetimeMs int64
}

// selectValue decides what the get returns of head.
func (g *GetRequest) selectValue(head *wire.Head) (GetOutcome, body.Range) {
	size := int(head.Size)
	switch {
	case g.IfMatch.excludes(head.Version):
		return OutcomeConditionFailed, body.Range{}
	case g.IfNoneMatch.Contains(head.Version), g.CachedHash != body.Hash{} && g.CachedHash == body.Hash(head.Hash):
		return OutcomeNotModified, body.Range{}
	case g.OmitsValue:
		return OutcomeHeadOnly, body.Range{}
	case g.MaxValueSize > 0 && size > g.MaxValueSize:
		return OutcomeValueTooLarge, body.Range{}
	case !g.Range.IsPresent || g.IfRange.excludes(head.Version):
		return OutcomeWholeValue, body.Range{End: size}
	case g.Range.resolve(size).Len() <= 0:
		return OutcomeEmptyRange, body.Range{}
	}
	return OutcomeRange, g.Range.resolve(size)
}
