package wire

// A loss of committed entries starts a recovery generation. It is in the high bits of every counter, so
// nothing that the lost entries issued is issued again.
const (
	// RecoveryGenerationEpochShift is its position in epochs.
	RecoveryGenerationEpochShift = 22
	// RecoveryGenerationNumberShift is its position in the versions of keys and in move numbers.
	RecoveryGenerationNumberShift = 52
)

// GetRecoveryGeneration returns the recovery generation of epoch.
func GetRecoveryGeneration(epoch uint64) uint64 { return epoch >> RecoveryGenerationEpochShift }

// IsRepairPending reports whether the record calls for a route repair: it is unfinished, and names no span.
func (x *MoveRecord) IsRepairPending() bool { return x.Number != 0 && x.Span == nil && !x.IsFinished }

// GetRecoveryGenerationStart returns the first epoch of the generation of epoch.
func GetRecoveryGenerationStart(epoch uint64) uint64 {
	return GetRecoveryGeneration(epoch) << RecoveryGenerationEpochShift
}
