// Package witness keeps the evidence that the voters of a Raft group have all returned on old disks.
//
// Such voters agree with each other, so only other nodes can contradict them. The rule is:
//
//	Before a change is acknowledged, nodes outside the control layer save its position. A control node that has
//	started serves nothing until it has asked them, and a group that lacks a saved position serves nothing until
//	its newest disks return or an operator accepts the loss.
//
// There are five kinds of evidence:
//
//   - Commit positions. An index leader saves the log position of its writes on 2 of the group's 3 witnesses, which
//     are storage nodes (Recorder.RecordCommit, SavePositions). A witness that fails costs the evidence, not the write.
//   - Gateway positions. A gateway remembers the position of its own last write, and sends it with each request and
//     to each control node (Positions). This covers a restart while the storage witnesses have failed.
//   - Chained fences. The map has the last epoch floor that every index group has committed, and each fence requires
//     its predecessor (Evidence.Floor). A fence thus replaces all earlier positions, as after a change of witnesses.
//   - History points. Each term of the root group adds a random branch to the map. Every node reports the last point
//     that it acted on, and one that the map lacks is a mismatch (clustermap.Map.Extends).
//   - Tenant epochs. A change of tenants or tokens raises the epoch, and 2 witnesses save that history point before
//     it is acknowledged (Recorder.SaveEpoch).
//
// Verifier collects the evidence after a control node's start, and each index replica compares its log with it in a Ledger.
package witness
