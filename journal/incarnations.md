# One live process per identity

## Problem

Two reproductions lost acknowledged puts. A paused control node was replaced under its own credentials and resumed: both processes voted as one
replica, and each registered again whenever the other had. And a copy of a cluster, started on other ports, dialed the addresses in its saved maps and
merged with the original. Rejoin assumes that a node's previous process is dead, and nothing enforced that.

## Options

Only the last was built. The others were rejected by argument.

| option | result |
|---|---|
| Refuse incarnations that the map does not list | A cluster could not start, because registration needs a root quorum. A voter with an old map still counts the old process. |
| A start counter on disk, or the start time | An empty or old disk has a lower counter, a copy has the same one, and clocks may be wrong. |
| Only the rejoin quorum refuses the old process | With 5 voters, one is outside that quorum. As leader it commits with the old process and one other voter, and the remaining three miss the entry. |
| Close all connections when an incarnation changes, so that handshakes spread it | Each restart would cost every pair of control nodes a handshake, and fail calls in progress. |
| A vector of the control nodes' generations, sent in the handshake and again before the next Raft message after a change | Chosen. A frame costs an atomic load, and a Raft frame also two uncontended locks. A handshake costs one more round trip. |

## Why it is safe

Q replaces P, and rejoins: a rejoin quorum R reports terms of at most T, and is fenced at T+1. Each member of R has saved Q before its report, and refuses P from then on.

- A leader of a term up to T needs a member of R for each commit, as before.
- A leader of a later term got a vote from R, after that voter's vector. So it never sends to P or counts it, and P itself cannot win.
- Q votes only above T+1. A candidate for such a term got a pre-vote from R, so it does not count P's vote too.
- P can still learn a later term from a candidate. So a replica confirms a term to gateways only while it knows that term's leader.
- A third replica's rejoin may hold a report of P when it learns of Q. It discards that report, which could set its fence too low.

A [model](clean-stop-tokens.md#results) later found no violation with second processes. The simulation has one process per node. Probes and timeouts only choose which process survives.

Storage nodes needed no new safety rule: receipts and `done` reports are bound to the registered incarnation, and a registration causes a fence.
They only had to stop registering again.

## Which process survives

A copy and a moved node have the same files. The only difference is whether the original still runs, so a running process keeps its identity.
Control nodes probe its address. For the other roles, the root leader waits up to 1.75 s for its next heartbeat.
Once a copy and its original have both started, several nodes have had one generation at two addresses, which keeps them apart without probes.

The first version restarted any superseded control process with a higher generation if it could not reach its successor. In
`TestReplacedVoterCompletesNoQuorumBehindPartition`, the minority admitted it and then told the healthy successor to exit. Now a process exits if it once had contact
with the root leader, has lost it, and has a successor at another address. One that still has contact does not exit on a peer's word.

A marker file that blocks later starts of a superseded directory was rejected, because an old disk must be able to return.
An exit status of its own keeps systemd from restarting the process.

## Limits

- While a node is down or unreachable, its copy is admitted as that node with an old disk. Copies of nodes of several domains would be rollbacks in several domains, so [they need a permission](bugs/copy-replaces-control-nodes.md).
  Storage nodes are refused if their directories are [recognizably old](bugs/kb7-copy-replaces-stopped-nodes.md).
- Superseded processes of half or more of the control nodes are a copy of the cluster. Either side may be the original, so they exit only [after a minute without a leader](bugs/kb35-replaced-processes-never-exit.md).
  At first two processes were enough for that (simulation seed 80). A peer now names the running successor if most of the client's vector has the known addresses.

## The mechanism

[docs/design/incarnations.md](../docs/design/incarnations.md) and [rollbacks.md](../docs/design/rollbacks.md#several-voters) have this.
