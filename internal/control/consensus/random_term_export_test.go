package consensus

import "github.com/corvane/certkv/internal/control/consensus/protocol"

// SetTermMode lasts while the state machine reports a feature level below 2.
func (r *Replica) SetTermMode(mode protocol.TermMode) { r.termMode.Store(uint32(mode)) }
