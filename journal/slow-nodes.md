# Slow storage nodes

**Problem.** With two storage domains limited to 3 Mbit/s, 4.7% of puts got 503. Their heartbeats still arrived, so nothing replaced them.

**Decision.** Gateways count a write as late relative to the fastest member of the same put, and send the counts in their heartbeats. The root leader keeps a node with mostly late
writes `suspect`. The rest is the handling of a silent node, so the put protocol is unchanged.

| option | outcome |
|---|---|
| a put turns to a node that is no member | not built: it changes what a receipt proves, and collection |
| an absolute latency limit | not built: general overload would exclude every node |
| probe an excluded node | not built: a small probe passes a slow link, and one that stores nothing passes a slow disk |
| readmit one domain at a time, with backoff | chosen: real writes are the probe, and one slow member delays no put |

**Measurement.** One run of `TestTwoSlowStorageDomains` on a busy machine, with 100 puts of 64 KiB per second beside the test's workload. No request failed.
Put p99 was 1,559 ms in the first second, 730 ms in the next, and 32 to 83 ms in each of the other 13.

**Limits.** A node that stays slow returns for about 2 s every 20 s until it is replaced. One that has recovered waits [up to 20 s](bugs/kb31-recovered-node-stays-excluded.md). A new root leader forgets the exclusions.
A placement group whose 3 members are all slow gives no evidence; the members' other groups do.
