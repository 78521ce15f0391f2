# Architecture

**Problem.** Keep 2 billion keys linearizable and their 180 TB of values durable, on 600 storage nodes, without letting repair
or 20,000 writes a second overload a small consensus layer.

**Choice.** Gateways write bodies to storage nodes and collect signed receipts; an index group commits the head only with receipts
from 2 domains. Placement is per hash prefix, so no table has a row per body. Repair, collection and audit are one mechanism: compare
what a node holds with what the index groups reference, behind an epoch fence.

The options below were rejected by reasoning, before any code. None of them was built or measured here.

| option | why not |
|---|---|
| Small values inside the index | It would put value bytes through 5-way Raft and Pebble compaction. The gateway cache gives hot values the same single hop. |
| A body table with reference counts and locations | An overwrite becomes three consensus commands and a transaction across groups; a dead node costs one command per body. |
| A grace period before deletion | Any pause longer than the period loses data. |
| Leader leases | They make linearizability depend on clocks. See [read-confirmation.md](read-confirmation.md). |
| A new Raft id at every start | A restart of a majority could never recover. |
| Incarnation vectors in place of the term fence | They avoid one election per restart, for more state and more rules. |
| SHA-256 | Every byte is hashed four times (gateway and three copies), and BLAKE3 runs at 5.3 GB/s here against about 1.3. |
| One Raft group per range | Thousands of groups would each have batches of one. |
| A hash-partitioned index | Every list page would ask every group. |

Smaller decisions that shaped the code:

- **Map deltas have no history.** Each record carries the epoch of its last change, so a delta from any epoch is a filter, and
  the whole map is the delta from 0. The price is that records are never deleted: a removed node stays as one small record.
- **The node id is in the certificate.** The transport then knows who is calling without the map, and a removed id stays refused.
  The price is that only one copy of the authority may issue credentials.
- **A put uses an epoch that is 250 ms old.** With the newest epoch, every map change would make some puts wait until the
  storage nodes and the leader had it too, and for ever if the root group lost its quorum just then. An older epoch is as safe as an older gateway.
- **The admin API runs on the root leader**, and the gateway forwards it unparsed. A new admin operation is one handler and one command.
- **Metrics and profiles of every node are reached through a gateway**, so that nodes have one port and one place checks the admin token.
