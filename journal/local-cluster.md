# The local cluster launcher

## Problem

One command has to start up to 1,000 real processes, say when they serve, and later signal them without hitting another
process. Fault tests call the same code concurrently.

## Decisions (reasoned, not measured)

| question | options | choice |
|---|---|---|
| Addresses | a port per node; one port and an IP address per node | One port. A port per node does not fit 1,000 nodes between clusters that are 1,000 ports apart. The second octet comes from the port, so a firewall rule for one cluster misses the others. |
| Who holds the state | a supervisor process; `cluster.json` under a file lock | The file. Nothing may restart a killed node, and a supervisor would be one more process to lose. |
| Is this pid still the node? | signal 0; the command line; the start time | Start time and command line together. Signal 0 accepts reused ids and zombies. The command line alone is empty during exec and exit, while the sockets are still held. The start time alone would let a copied directory stop the original's nodes. |
| Readiness probe | put then delete; a put with a TTL; a put whose condition cannot hold | The last. It stores a body, collects receipts and commits a log entry, but cannot create a key. With put then delete, an attempt that timed out could commit after the delete. Its 5-byte body stays until the next collection. |

`GOMAXPROCS` is set per role in `chooseMaxProcs`, because idle schedulers spin and each has its own allocator caches.

## Measurements

One run each, on 16 cores of a 32-core machine that was busy with other work.

| cluster | load average | ready | `down` | other |
|---|---|---|---|---|
| 6 control, 6 storage | about 30 | 1.9 s | | |
| 30 control, 600 storage | about 80 | 6.5 s | 1.1 s | 6.0 GiB PSS; idle CPU 1.3 cores for control and 0.7 for storage, over the target of 1 |
| 30 control, 1,000 storage | about 30 | 10.6 s | 1.4 s | |

Starting the processes one after another took over 5 s of the 6.5 s. It was left sequential, since the target is 60 s.
