package consensus

// DisableRandomTerms lasts while the state machine reports a feature level below 2.
func (r *Replica) DisableRandomTerms() { r.allowsRandomTerms.Store(false) }
