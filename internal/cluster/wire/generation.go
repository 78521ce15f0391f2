package wire

// A loss of committed entries starts a generation of the cluster. It is in the high bits of every counter, so
// nothing that the lost entries issued is issued again.
const (
	// GenerationEpochShift is its position in epochs.
	GenerationEpochShift = 22
	// GenerationNumberShift is its position in the versions of keys and in move numbers.
	GenerationNumberShift = 52
)

// GetGeneration returns the generation of epoch.
func GetGeneration(epoch uint64) uint64 { return epoch >> GenerationEpochShift }

// IsRepairPending reports whether the record calls for a route repair: it is unfinished, and names no span.
func (x *MoveRecord) IsRepairPending() bool { return x.Number != 0 && x.Span == nil && !x.IsFinished }

// GetGenerationStart returns the first epoch of the generation of epoch.
func GetGenerationStart(epoch uint64) uint64 { return GetGeneration(epoch) << GenerationEpochShift }
