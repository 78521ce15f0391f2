# The edge process

## The problem

The main job's client is a Worker, and none could use certkv. Bound to a gateway, its calls got 400, `get("healthz")` returned the health page, and a refused put of 300 KB or more never resolved.
workerd keeps a pool of connections for each binding: 1,000 tenants left 632 connections, and a gateway allows 16,384. An adapter Worker cut that to 16, but had no failover, deadline or cache,
and needed every tenant's token. Feature flags on 200 hosts took 1,990 billed reads in 10 s to learn of 3 changes.

## Where the protocol is served

| option | result |
|---|---|
| in the gateway | Still a connection for each call and host, one address for each binding, and no cache near the Worker. |
| an adapter Worker | It passed the cases, but must buffer every value, and `fetch` cannot open a stream. |
| **a process on each host** | Chosen. It uses the Go client's transport, so retries and deadlines exist once. |

The native listener forwards all but plain gets as they are, and the gateway checks them. That was not enough for equal results. An independent comparison of 66 raw requests found three differences that stored wrong data:
fasthttp takes a body without a length for an empty one, it drops a trailer, and the deadline that the edge process adds made the gateway keep a copy's form type.

Escaping only the unprintable characters of an error was wrong too: workerd shows no reason at all if it has `ë`. Only the real program showed that.

## The edge token

It is stored as a read-only admin token with one more field. A program that ignores the field takes it for a monitoring token, and the rule that keeps the last admin token needed no change.
A separate list in the directory would have needed its own delta, backup and revocation.

## The cache

The plan was to cache bodies by tenant and hash, heads by token, and to keep the higher version. Each part changed.

- **Bodies hang on their key.** A get must name the hash before it knows the head, so only the key's last body can save bytes.
- **Heads belong to the tenant**, with a list of the tokens that have read them. With a head for each token, a write with one token left another token's head, and the host went back in time.
  So the gateway now names the tenant, and a token's first write waits for that. The read also fetches the deadline, which cost a round trip anyway.
- **Versions are not compared.** An absent key has none, so "absent" and "version 5" from overlapping requests have no order. One rule covers both: a reply counts only if nothing different was recorded since it was sent.
- The first form of that rule discarded such a reply and raised the key's floor. Under steady overlapping gets, each discarded reply would then discard the next, for ever. Storing the reply without a confirmation ends that.
- Records of the requests in progress would need the tenant's id before the first reply, and an entry for every get. A table of 2^18 floors by hash needs neither; at 10,000 writes/s and 100 ms it costs 0.4% of the fills (calculated).

A randomized test with reordered replies fails without the rule for overlaps, and without the floor after an eviction. Lists are not ordered with hits: a page does not say where it starts,
and invalidating its prefix would end caching for the common pattern of a list followed by gets.

A token's confirmation lasts 3 to 4 s, so a host at 100 ms would miss every 3 s. A free route for renewals was rejected: its reply carries no group's time, so a paused gateway would need a survey for each.
A hit now renews in the background with an ordinary read. That is billed, but at most once for each hit. Of 10,000 gets in 13 s, one missed, as the first cursor of the change feed makes one do.

Early invalidation follows the same budget, of one request for each hit, because a wait is billed and a tenant with many writes would otherwise send each to 2,000 hosts.
Heads that precede the first cursor are revalidated once, since a change in between would be missed.

## Gateways

Affinity wants a stream to every gateway, and the target is 4 connections. A host draws 4, and affinity holds among them; with 10 gateways, 40% of the requests reach the preferred one (calculated; the cost was not measured).

On 166 machines, the worst gateways had a median of 103 ms against 25 ms, and kept their share ([where-the-time-goes](where-the-time-goes.md)). The transport now compares medians of 15 small gets, 50 ms apart, with the lower median of all gateways.
A mean would blame a gateway for one stalled index group, and a comparison with the best could send everything to one. A paused gateway gives no samples, so a second without any answer counts too.
With that, a gateway's pause of 6 s left no tenant without a get for over a second. The rule for slowness has run only in unit tests.

## The cost of a get

`BenchmarkGetCost`: linearizable gets of 1 KiB at random times, Zipf keys, alternating seconds with nginx in one process, on 6 cores of a virtual Xeon. The ratio to nginx:

| change | 1,000/s | 5,000/s | 20,000/s | stolen |
|---|--:|--:|--:|--:|
| first version | 2.7 | 3.2 | 2.8 | 0-2% |
| one processor, and relaxed timers | 2.0 | 1.9 | 1.7 | 0% |
| direct system calls; processors follow the load from 70% | 1.7 | 1.8 | 2.7 | 3-7% |
| no `http.Request`, maps, context or timer for a streamed request; from 90% | 1.41-1.44 | 1.42-1.49 | 1.8-1.9 | 11-33% |
| the same on a quiet machine | 1.48 | 1.51 | 1.9 | 0-1% |

The fourth row has three runs, and the others one. I had expected batching on the stream to put the first version near nginx. But at these rates every request wakes an idle core with cold caches, so each line of code costs several times what a
microbenchmark shows, and with idle processors the runtime wakes a second thread for each goroutine. Two thirds of the time are still in user code, and the profile is flat: the largest parts are the two writes, at 17% and 9%.

At 20,000/s the process needs a second processor, which brings those wakeups back: that target is missed. One processor for good would meet it or nearly, but would cap a host at one core, and hash a large value while all others wait.

For a response of 1 KiB at 5,000/s, net/http's server took 65 to 67 µs and fasthttp's 44 to 47 (`experiments/edge-servers`). That difference alone would exceed the target, and net/http cannot set a status line's reason.

The p99 of a hit was 745 to 1,779 µs in three runs, after 389 µs with the first version, and I suspected the single processor. Those runs had 18 to 25% stolen time. Alternating on a quiet machine, both versions had 263 to 287 µs,
and a constant from nginx 223 to 237 µs.

## Restarts

Without a listener, workerd's calls fail at once, so systemd holds the sockets. Closing idle connections races with their next call; for 250 ms each response therefore closes its own, which drains workerd's pool.
With real workerd and 16 clients, 20 restarts failed none of 8,328 requests, and the slowest took 353 ms.

## Not done

- 2,000 hosts on one cluster, and the p99 of hits while the collector marks a full cache.
- A read that is already on a silent gateway waits for the stall timeout of 15 s. A hedge would help.
- A native client that has disconnected is noticed only when its response is written, so its wait keeps its slot.
