# The structure of the gateway's core

## Problem

At 33871786 one type, `gateway.Operation`, had 105 methods in 31 files. A review of the code found:

- The front ends checked read-only tokens in nine places, and the core in none. A third front end could forget it.
- A get ran `PrepareGet`, `Suspend`, `StartLookup` and `FinishGet`, which called back into HTTP code to select a range.
  Each front end had its own `pendingGet`, and three functions read a body, selected by two booleans.
- A put that its quota refused entered `commitWrite` through `findStoredResult`, and four places assigned `MayHaveApplied`.
- Six loops retried index calls, and three more retried fetches.
- The core's errors carried HTTP statuses.
- Five types tracked slow peers, each under its own lock.

Streams, load control and scoped tokens all have to edit this code.

## Decisions

**Three packages.** `inflight.Request` is a request's state. `readpath.Reader` and `writepath.Writer` each point to it, and
keep their own. `gateway.Operation` holds the three by value, so a request still takes one pooled object. Embedding the
request in the reader and the writer would have saved the `request.` prefixes, but given each 50 more methods. The names
`request`, `reader` and `writer` were rejected for the packages, because local variables shadow them everywhere.

**Authorization.** `Request.Authorize(action, key)` decides, and every operation calls it. The zero `Grant` is an admin's,
so a request has a separate flag, and one that nobody authenticated is refused. A check in `Put` alone would come after the
upload, and a check in `Admit` would turn the 400 or 405 of a malformed request into 403. So a front end gets its writer from
`OpenWriter`, which refuses early, and the writer checks each key again. With the result of each of the nine calls ignored in turn,
`TestCoreAuthorizesEveryOperation` failed seven times. The other two, a copy's source and the keys of a bulk write, are checked again
by the lookup and by each write.

**One get.** `Reader.Get(request, continuation)` takes conditions and a range as values, and returns an outcome. The body is now read
before the HTTP exchange resumes. That would have lost the wakeup at a disconnect, which went to the exchange's previous task, so
`IsDisconnected` takes the task. `readBody` gets the caller's lease: if that covers the body, the result is in memory, and otherwise
it streams. One effect is new: a copy that must store its source again now tries the cache before the storage nodes.
A get still finishes in a coroutine. `Get` takes no task, so a path without one needs no change in the front ends' requests.

**One retry loop.** `Attempts` is a value with `Next`, not a function iterator, because a get restarts its count when the version
changes, and a download after a pause. `CallAdmin` keeps its own loop: it blocks a thread, and some of its deadlines start again.

**A refusal is a field of the write.** `refuse` drops the upload, and the one `commitWrite` then asks only for a stored result.
`recordAttempt` alone decides whether the write may have applied.

**Error kinds are strings.** With an integer type, `Errorf(http.StatusForbidden, ...)` would still compile.

**Peer health** is `cluster/peerhealth`: one record per peer under one lock. A model's review of 33871786 proposed keeping it in `rpc`, per connection.
But a round's lateness and a failed verification are not facts of a connection, and the simulation replaces the transport.
The hedge delay stays in `storageclient`, because it describes all peers of a lane.

## Size

Without tests. "Code" omits imports, comments and empty lines. Both columns are from the commits just before and after each change.

| | lines before | after | code before | after |
|---|--:|--:|--:|--:|
| `gateway` | 3,804 | 299 | 2,804 | 183 |
| `inflight` | | 1,269 | | 865 |
| `readpath` | | 1,351 | | 1,013 |
| `writepath` | | 1,457 | | 1,046 |
| `limits`, `tenants.Table` | | 110 | | 64 |
| the core in all | 3,804 | 4,486 | 2,804 | 3,171 |
| `httpapi`, `workerskv`, `httpio` | 3,421 | 3,491 | 2,516 | 2,559 |
| `peerhealth` and the packages that use it | 4,287 | 4,301 | 3,222 | 3,207 |

**No lines were saved.** The core grew by 13%: the wiring of three packages, the typed get and authorization cost more than the
duplicates did. The review expected 200 lines from peer health and the retry loops. But the five trackers shared only a lock and a map;
each policy observes something else. `Request` has 50 methods, `Reader` 32, `Writer` 34 and `Operation` 6.

## Speed

Two clusters (3 control nodes, 3 storage nodes, 1 gateway) ran at once on a loaded machine, one per version, with 50 tenants and 5,000 values of
200 to 1,024 bytes. Figures are the gateway's, per request, over slots of 9 s: the range of 4 slots, or of 8 with the ports swapped in half.
Steal time was 0 to 4.6%. The versions differ only in the split; peer health and the error kinds were not measured.

| | allocations before | after | µs before | after | mean difference, µs |
|---|--:|--:|--:|--:|--:|
| puts, 3,000/s | 18.5-19.6 | 18.8-19.2 | 64.1-64.8 | 63.3-64.6 | -0.4 |
| gets, 10,000/s | 6.8-6.9 | 6.8-6.9 | 26.9-28.6 | 27.1-28.9 | +0.4 |
| gets, request by reference | 6.6-6.7 | 6.7-6.9 | 25.8-27.4 | 26.2-28.1 | +0.5 |
| the same, both built with `-pgo=off` | 6.5-6.9 | 6.5-6.8 | 26.6-29.9 | 27.2-30.3 | +0.5 |
| and an interface as continuation, with the key inline | 6.3-6.7 | 6.3-6.9 | 27.0-29.3 | 27.6-29.4 | +0.4 |

Allocations follow the number of rounds, and differ by up to 0.2 in either direction. **A get costs the gateway 0.4 to 0.5 µs more, under 2%.**
The cause was not found. The first guess was the build profile, which names the old functions, but the difference remains without it.
The second was cache misses on the waiting get's further objects. Passing the request by reference gained nothing measurable, and stays because
it is one copy fewer. The last row gained nothing either, and was dropped.

## The whole restructuring

1057e963 has the split, the typed commands, both checksums, the packages for clocks, witnesses and peer health, and the fixes of the losses, but no speed work.
It ran alternately with 33871786 on a quiet machine of 32 cores: `mixed` with 60,000 keys at 30,000/s, servers on 8 cores, 10 s per run, each with its own generator.

| pair | 33871786, operations per CPU-second | 1057e963 | seconds that the virtual CPUs waited for the host |
|--:|--:|--:|--:|
| 1 | 8,259 | 9,362 | 0.2, 0.1 |
| 2 | 9,617 | 9,335 | 0.1, 0.1 |
| 3 | 9,241 | 9,525 | 0.1, 0.1 |
| 4 | 8,701 | 7,431 | 0.2, 11.5 |
| 5 | 7,763 | 7,229 | 9.0, 7.0 |

No difference shows, but these runs could hide one of about 10%. The p99 of puts was 37 to 42 ms in both.

The product's Go code, without tests, generated code and the simulation, grew from 71,280 to 76,453 lines that are not blank. The review expected about 1,200 fewer from the restructuring alone.
The count includes the fixes' new behavior, and the conversions that the rolling upgrade needs.
