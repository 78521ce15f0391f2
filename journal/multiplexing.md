# Multiplexing operations

**Problem.** Client sockets were over half of the cost of a cached small get, and a client with 512 concurrent calls needed 512 connections.

**Measurements.** `experiments/multiplexing/main.go`: 1 KiB values, 2,000 keys with a Zipf distribution, closed loop, three runs of 3 s, alternating except
for the last row. 1 gateway, 3 control and 3 storage nodes had 6 cores, and all their CPU time counts; the client had 2. The machine was overloaded by
other work (load average about 45 on 32 cores), so runs vary by up to 2x, and the figures need repeating on a quiet one.

| operations per CPU-second | server | client |
|---|---|---|
| net/http's HTTP/2, with a handler that only writes 1 KiB | 10,306 / 10,299 / 6,419 | 12,904 / 12,641 / 9,388 |
| get, 512 callers, single requests | 10,875 / 8,739 / 8,468 | 7,902 / 6,984 / 7,705 |
| get, 512 callers, coalesced | 17,448 / 13,909 / 12,207 | 16,852 / 15,296 / 14,159 |
| put, single requests | 3,759 / 2,052 / 2,010 | 7,075 / 4,791 / 5,348 |
| put, coalesced | 3,031 / 3,071 / 2,187 | 9,636 / 10,818 / 9,742 |
| get, batches of 128 without the Go client | 26,807 / 28,517 / 30,218 | 100,711 / 95,518 / 105,979 |

| 10,000 keys of 1 KiB, median of 3 | seconds: single, coalesced | client CPU seconds |
|---|---|---|
| `certkv import` | 2.87, 2.89 | 1.94, 1.16 |
| `certkv restore` | 1.14, 0.97 | 1.58, 0.83 |
| `certkv backup create` | 10.5, 10.6 | 5.3, 5.1 |

We expected all three commands to get faster. What limits import and backup was not profiled.

**Options.**

- *HTTP/2.* Its server, doing nothing, costs more than a whole cluster does for a batched get. It also runs outside the event loop, and both proxy
  configurations speak HTTP/1.1 to gateways.
- *Pipelining* (not built) answers in order, so a put would delay the gets behind it. *One duplex stream* (not built) is not available through `fetch`.
- *A batch of typed binary operations* (not built) saves the header text, but needs a second parser of options and encoder of results in the gateway and both clients.
- *A batch of HTTP messages in frames* (chosen). Each frame passes the ordinary handler, and the clients coalesce below their retry logic, so conditions, deadlines,
  admission and metering exist once. No operation starts before the whole batch has arrived.

A client sends directly while it has fewer than 2 requests in flight to the gateway. Further calls wait until it has fewer again, the batch is full, or 1 ms has passed.
These constants were not tuned. A batched get of a value above 32 KiB is refused and repeated alone, which costs a round trip and a second charge to the rate limit.

**The first version missed the target of 100,000 gets per CPU-second by over 3x.** That allows 10 µs per get, and full batches took 35. System calls are down to 9% of the gateway's profile.
The rest is spread out: `Operation.Get` 15%, the handler around it 30% (authentication 5%, the query 5%), parsing frames 11%, encoding them 6%, releasing exchanges 6%,
and the loop 9%. So typed operations alone would not reach it either. [suspended-gets.md](suspended-gets.md) has what followed.
