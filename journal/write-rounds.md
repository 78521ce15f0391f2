# Write rounds

**Problem.** A put passed five independent delays: the gateway's stores (8 ms) and commits (2 ms), the storage node's group commit (up to 2 ms), the leader's entry
(up to 16 ms) and the log's sync (up to 2 ms). The last three followed batch sizes, so they also delayed overlapping puts on an idle cluster.

**Design.** The gateway's `pace.Controller` decides. Unpaced, nothing waits. Paced, stores leave every 24 ms (16 ms from 12,000 writes/s on), commits 8 ms later,
and puts with late receipts every 8 ms. A leader proposes at once. Only from 1,000 commit requests per second does it wait, until 1 ms after the gateways' next commit time.

## Measurements

Runs of 4 s on 6 server cores of a busy virtual machine, with 20,000 keys and the generator of 33f4980. The same binary varied by 30% between runs, so counts of
system calls are the better evidence. CPU time is µs per operation for gateway + control + storage. `flat` is `writes` without its burst.

| load | before | put p50, ms | with rounds | put p50, ms |
|---|---|--:|---|--:|
| `writes`, 500/s | 620 + 912 + 616 | 10.1 | 601 + 1,145 + 606 | 4.1 |
| `writes`, 2,000/s | 303 + 307 + 388 | 15.6 | 328 + 569 + 343 | 4.4 |
| `flat`, 5,000/s | 105 + 129 + 75 | 20.2 | 99 + 111 + 38 | 22.1 |
| `flat`, 15,000/s | 58 + 59 + 31 | 20.6 | 55 + 53 + 20 | 23.9 |

The low latency of an idle cluster costs a quarter more CPU time at 2,000/s.

| further change | own gain on `flat` at 5,000/s |
|---|---|
| One batcher for puts and deletes, and commits after 8 ms in place of 5, at the time of a lookup round. Two batchers made two entries, and stores often took over 5 ms. | Context switches of the control nodes: 13,100 and 12,300 per second to 9,200 and 9,500, on a contended host. |
| The followers that receive an entry at once are the leaders of the other groups. They used to rotate with the term, so a round woke all six nodes. | Log syncs: 426 to 322 per second. Context switches: 9,200 and 9,500 to 7,900 and 8,100. The gain in CPU time was within the noise. |
| One index group in place of three, as a bound for one node that leads all groups. | 144 syncs per second, and 81 or 83 µs in the control nodes against 104 to 118. Nothing at 15,000/s. Not adopted: leaders would have to spread again during a burst. |
