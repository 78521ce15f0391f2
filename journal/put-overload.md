# Puts that exceed the storage nodes' bandwidth

**Problem.** A preload of `cold` on 12 storage machines (90 MB/s each) and 3 gateways fell from 6,000 to 0 puts/s in 70 s. The nodes received 12 GB and kept 3 GB.
The gateways' memory budget admitted about 9 s of storage work. Stores timed out and were retried, while their frames stayed in the send queue and were still sent.

**Decision.**

1. A put waits until the send windows of 2 members are open, before it sends any copy (`gateway/storageclient/window.go`). A connection's window is 8 MiB or what it stores in 1 s,
   whichever is more. It shrinks for a put with under 4 s left.
2. A request with attachments that is queued for half of its timeout is not sent, and fails as unavailable (`rpc/queue.go`). This bounds the third member's queue.
3. A gateway does not report a node with a backlog as [slow](slow-nodes.md) while that node has over a quarter of the highest throughput.

**Measurement.** One gateway and 6 storage nodes in a network namespace on a busy machine, with `tc` limiting each node to 15 MB/s. Four `bench --preload-only` shards with the sizes of `cold` ran for 60 s.
The links carry 1,800 MB of values with 3 copies in that time. Committed bytes were read after the limit was removed, so they include the puts that were then in progress.

| design | runs | puts from 20 to 60 s | committed MB | gateway RSS, GB | outcome |
|---|---|---|---|---|---|
| before | 5 | 385 to 1,710 | 615, 686, 812 | 2.4 to 2.7 | collapse |
| 2 alone | 1 | 2,051 | not read | 1.3 | Still a collapse, although it was the first guess. Probably the copies of one put expire independently. |
| 1 and 2 | 2 | 7,318 and 8,214 | not read | 1.3 | Half of the nodes were excluded as slow, and links were idle. |
| 1, 2 and 3 | 4 | 9,981 to 14,502 | 1,529, 1,818, 1,946 | 1.4 to 1.6 | No node was excluded at the end. |

**Limits.** Under this overload, puts still get 503, some third copies are left to repair, and large values fail more often than small ones.
Waiting puts poll, so they are not served in order of arrival. The separate machines were not measured again.

**The generator's 15 s.** Put-only runs of `writes` at 200,000/s, about 8 times saturation, with and without batches, had no request that timed out.
Their errors were 503s within 2.5 s, and requests that the generator never sent. It records each error with a latency of at least 15 s.

## On separate machines again

3,072 clients preloaded 12 storage machines through 6 gateways. There was no collapse, but rule 3 rarely applied, because each gateway sees a sixth of a node's backlog.
Within 4 s, 6 healthy nodes were excluded as slow, and soon 251 of 256 placement groups were moving.
A write is now also compared with the mean time to a first receipt, which general overload raises. In one repeat on 11 machines, at most 3 were suspect in any sample, and 162 groups moved.

**Still open.** In both runs some puts got 503 for a minute, which ended most generators' preloads. With 288 or 384 clients every preload finished, but one machine that stored less than the others was
excluded until it was declared dead, and later received its data again. Delaying puts for a third member would prevent that, and was not built: one slow node would then delay a quarter of all puts.
