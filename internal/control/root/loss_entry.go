package root

// lossBranchID ends the last leader's branch before the epoch jumps, so that the history lacks the lost epochs. It can
// be constant, because the next leader starts another branch before any is confirmed.
const lossBranchID = 1<<64 - 1

// BuildLossEntry implements consensus.LossRecorder. A salvage has no nodeIDs and accepts no loss of epochs, because it
// cannot tell whether its copies are outdated.
func (m *Machine) BuildLossEntry(nodeIDs []uint32) []byte {
	command := NewLossCommand(nodeIDs)
	command.GetRecordLoss().IsRootLossAccepted = len(nodeIDs) > 0
	return mustMarshal(&Entry{BranchId: lossBranchID, Commands: []*Command{command}})
}
