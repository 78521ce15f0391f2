package consensus

// RetainStore returns the store of the replica's state machine, which the caller releases. A simulation injects damage through it.
func (r *Replica) RetainStore() *Store {
	r.host.mutex.Lock()
	defer r.host.mutex.Unlock()
	r.machineStore.Retain()
	return r.machineStore
}
