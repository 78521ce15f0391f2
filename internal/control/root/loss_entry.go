package root

// BuildLossEntry implements consensus.LossRecorder.
func (m *Machine) BuildLossEntry(nodeIDs []uint32) []byte {
	return mustMarshal(&Entry{Commands: []*Command{NewLossCommand(nodeIDs)}})
}
