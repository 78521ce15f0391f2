# The load generator

## Problem

The score needs open-loop latency and a check of every answer, at 320,000 requests/s from about 10 cores: 31 us per request,
most of which the kernel spends on one write and one read. Hot keys are overwritten while they are read, so "equal to the last put" is not a usable check.

## Checking

These options were reasoned about, not measured.

| option | verdict |
|---|---|
| Record the history and run porcupine | Exact, but 10 million operations per run, with hundreds overlapping on one key. Left to the fault tests. |
| Serialize requests per key | Hides the races that matter, and makes the hot key a closed loop. |
| A version floor per key | One comparison, but a 404 and a delete carry no version, so lost values and resurrections pass. |
| Per key, the writes that may be current, each with the time when it was superseded | Chosen, together with the floor. Usually one record per key. |

Superseded writes are pruned once no request in flight started before them. Pruning by the request timeout instead would keep 15,000 records
for a key that is overwritten 1,000 times a second. Times are advanced under the key's lock: answers reach the lock out of order, and an
earlier timestamp could supersede a write too soon and fault a correct store. A seeded simulation of an atomic register tests for false alarms,
and planted faults test for detection.

A value is an 8-byte random stamp and the slice of a random pool that the stamp selects, so a put copies at most 4 KiB and a get is one comparison.
Key names ascend with their index, and a new key extends the name of its predecessor. A list page is thus checked by a merge, without a map of names.

## Scheduling

One dispatcher hands Poisson arrivals to one goroutine per connection, most recently used first. It has no backlog queue: if it blocks, later
arrivals keep their scheduled times. The open question was how it should sleep.

Method: `small` with 200,000 keys and no lists, against an in-memory fasthttp server on 10 other cores of a shared 32-core AMD EPYC guest
(load average 7 to 10). Three alternating runs of 3 s. Cells give the range of the schedule lag in ms, as p50 / p99.

| sleep | 5,000/s | 80,000/s | 320,000/s | cores at 320,000/s |
|---|---|---|---|---|
| `time.Sleep` | 0.25-0.27 / 1.20-1.26 | 0.16-0.17 / 0.7-1.6 | 0.19-0.22 / 1.2-2.1 | 7.7-7.9 |
| `select(2)`, chosen | 0.17-0.18 / 0.32-0.62 | 0.22-0.26 / 0.8-1.6 | 0.28-0.33 / 1.6-4.1 | 7.8 |
| `select(2)` as a raw system call | 0.22 / 0.37-0.38 | 0.19-0.20 / 0.5-1.2 | 0.24 / 1.3-1.7 | 7.6-8.0 |

The guess was that `time.Sleep` would lose everywhere, because the runtime waits in whole milliseconds. It loses only at low rates; a busy
runtime runs timers promptly. The raw call is the best at 320,000/s by tail latency (get p99 3.2-4.4 ms, against 4.1-7.8 for `select`), but it holds a
scheduler slot while it sleeps, which would starve the workers on one or two cores (reasoned, not measured). `select` keeps low rates precise and is safe there.
An epoll loop without goroutines was not built: 24 us per request is within the budget.

## Corrections

- The first version divided all correct answers by the duration. At a target of 565,000/s it reported 565,000/s, although every request was over its
  limit and the backlog drained after the end. Throughput and CPU per operation now count only answers that arrive within the measurement.
- One 1 s probe at 100,000/s failed on a setup that then passed at 324,000/s, so the search repeats a failed probe once, unless it had many errors.
- Deletes pick uniformly within a tenant. With the skew of gets, a hot key of `mixed` would be absent 11% of the time (computed from the mix),
  and cheap 404s would raise the score.

## First runs on real processes

Commit e017f0f, the default local cluster, one run each, with fewer keys than the workload files to save disk space. The machine's load average
was 50 to 90 on 32 cores, so these runs test the generator and the answers; their latencies and CPU costs are not a baseline.

| workload | keys | requests/s | errors | wrong answers | server CPU us per operation (control, gateway, storage) |
|---|--:|--:|--:|--:|---|
| `mixed` | 50,000 | 20,000 | 0 | 0 | 144, 120, 85 |
| `small` | 1,000,000 | 30,000 | 0 | 0 | 139, 93, 32 |
| `large` | 8,000 | 2,000 | 0 | 0 | 698, 521, 179 |
| `writes` | 200,000 | 8,000 | 0 | 0 | 412, 177, 120 |

Two shards also ran `writes` on 4,000 keys with TTLs of 1 to 10 s, while a control node and a storage node were killed and restarted, another
control node was paused for 5 s, and one of two gateways was killed. The checker raised no alarm, and the only errors were 139 connections to the
killed gateway. One shard's state file was then used after a restart of the whole cluster, again without a wrong answer.

## The generator's own limit

With `small` values and no lists, it sends 320,000 requests/s on 7.8 cores of an AMD EPYC virtual machine over loopback, with a median lag of 0.3 ms,
measured against an in-memory stand-in for the gateway.
