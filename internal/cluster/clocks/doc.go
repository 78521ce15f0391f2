// Package clocks decides what time it is when clocks can be wrong or stand still. It performs no I/O and reads no
// clock: every reading is an argument. docs/design/clocks.md has the details.
//
// # The rule
//
// A monotonic clock measures at most the time that has passed. It stands still while its machine is suspended or
// paused, and a group's elapsed time stands still without a leader too. A wall clock can be wrong in either direction.
// So the monotonic clock gives a lower bound, and only the clocks of other nodes show what it has missed:
//
//   - A group's Leader continues the accepted clock with its monotonic one. After an outage, which is an election or a
//     pause of its machine, the voters' and the gateways' wall clocks each measure the missed time. The leader follows
//     the earlier result, and is synchronized once they agree.
//   - Any other step of the voters' clocks is pending. It is accepted after a delay, unless the gateways contradict it.
//     Only an operator accepts a step or an outage of over a week.
//   - While the results differ or a step is pending, the time is uncertain. A key whose expiry is inside that range is
//     neither live nor expired (Reading.IsUndecided), and a new TTL records both ends of it.
//   - A gateway that learns of a pause of its machine (PauseDetector) trusts nothing that it timed before.
package clocks
