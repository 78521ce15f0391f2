# Combined increments, and turns between gateways

## The problem

64 writers reached 21 compare-and-sets per second on one key. The target is 10,000 exact increments per second through 2 gateways, neither of which may starve.

A counter must stay an ordinary key, whose value is a certified body (I1). So the index cannot add: someone has to know the sum, store it on two nodes, and then commit it.
A sum inside the head would avoid all that follows. It was not built, because gets, references, repair, backups, history and salvage would each need a second kind of value.

## One command for many requests

The first waiting increment of a key is the combiner. In its own task it reads the value, stores the sum of the whole queue, and sends one put with a request id, a deadline and a value for each increment.
Every increment still runs the attempt loop of all writes. Only the step "certify and commit" is replaced, so deadlines, cancellation after a move, and the rule for 503 and 504 are not written twice.

| question | choice | why |
|---|---|---|
| one version for the command, or one for each | one for each | With a shared one, `If-Match` with the version of a smaller value would succeed. |
| what the condition compares | the value's hash, not the version | The next command can then be built before the last one has its version. An equal value under another version gives the same sum, and apply takes the attributes from the current head. |
| an increment in the batch has a stored result, or is late | apply refuses all with `QUERY_REQUIRED`, and each asks for its own result | The response keeps one result for each command. A list of results per command would have changed the leader's splitting of entries, its refusals and the simulation. The price is one more round after a repetition. |
| who joins the next command after a refusal | only the refused ones, in a queue of their own | Otherwise one repetition per batch would get every command refused. |
| a 409 | stored, like a 412 | An earlier attempt at another gateway could apply later, if the key gets its old value back. Only an increment that arrived before the linearizable read may be rejected by it. |
| two attempts of one request in a queue | the second waits for the next command | Neither has a result yet, so apply would count both. The decoder also refuses such a command. |

## Turns

With a condition alone, the gateway that has just won knows the value first, and wins again. The leader therefore keeps a queue per key, in memory, and grants turns in order. A turn ends when its command arrives,
and the next gateway gets that command's sum, so it stores its body while the other's commits. Safety does not depend on any of it.

My first rule for failures was to forget the sum. That is not enough: the next holder has already started from it, and passes a wrong sum on, for ever. So after a failure no turn starts until all commands have an outcome.

I considered taking a turn only after a conflict, to save a cold key its round trip. A gateway that always wins never sees a conflict, so it would never take one. Every command takes a turn.

64 writers on streams, half at each gateway, of which one is stopped for 18 ms in every 20 (`experiments/increments/slow-gateway.patch`). Three alternating runs, on cores with other load:

| | share of the slow gateway | p99, ms | increments/s |
|---|--:|--:|--:|
| without turns | 2.9%, 2.0%, 2.8% | 811, 536, 716 | 1,927, 1,849, 1,905 |
| with turns | 32%, 30%, 31% | 141, 119, 147 | 1,324, 1,569, 1,459 |

So fairness costs the fast gateway's writers: they wait for the slow one's turn. That lasts at most 200 ms, and doubles with each conflict, up to 3.2 s, so that a distant gateway can finish.

## What each part gains

`experiments/increments/variants.patch` applies to 8747129d. 64 writers, one run of 4 s each, on 8 cores of a machine whose other cores and disk were saturated. Differences below about 25% are noise.

| variant | HTTP, /s | streams, /s |
|---|--:|--:|
| as built | 4,395 | 4,546 |
| no turns, and one command of a gateway at a time | 1,505 | 2,460 |
| a turn starts only after the last command's apply, as a condition on the version would need | 2,764 | 3,181 |
| one command of a gateway at a time | 4,138 | 4,230 |
| commands always wait for write rounds | 4,111 | 4,171 |
| commands never wait for write rounds | 3,911 | 4,341 |
| the leader proposes increments without its 5 ms interval | 4,272 | 5,789 |

Only the turns and their early handover are proven. I expected write rounds to dominate, and with 64 writers they did not: the rate stayed below that at which rounds are kept.
A command of 8 increments, or with 2 gateways waiting behind it, still skips the round, since it would hold its turn for up to 24 ms. The last variant gained 0 to 27% in four pairs, and was left out: it would let one hot key unpace a whole group.

## The limit with 64 writers

64 writers that each wait for their answer reach 10,000/s only at 6.4 ms per increment. A command of about 24 increments took:

| step | on the shared disk | in memory (tmpfs) |
|---|--:|--:|
| turn | 2.1 ms | 2.0 ms |
| read, which a hot key rarely needs | 0.03 ms | 0.2 ms |
| store | 3.1 ms | 1.7 ms |
| commit, with its witnesses | 6.2 ms | 4.0 ms |

The store and the commit are those of any put, and alone exceed the budget on this machine. A reservation in place of a turn would let all gateways store at once and save up to 2 ms. The leader would then have to hold commands
that arrive out of order, without delaying the others of their request. It was not built. More writers only make the batches larger.

**So the target is missed with 64 writers.** It is met from 256 on streams, and with 2,048 over HTTP. `BenchmarkIncrements` on 8 cores, 4 s each, with the machine's other 24 cores and its disk in use by other work:

| writers | HTTP: first run; three later ones, with 4% steal time | streams |
|--:|--:|--:|
| 1 | 128; 65, 120, 137 | 185; 131, 108, 41 |
| 64 | 6,155; 2,180, 4,480, 3,464 | 6,868; 4,713, 4,670, 2,558 |
| 256 | 11,286; 9,722, 7,828, 3,316 | 13,536; 12,634, 12,071, 11,097 |
| 2,048 | 29,173; 25,284, 22,206, 20,608 | 51,260; 41,960, 37,905, 38,314 |

The lesser gateway had at least 48.9% in every run. It was not measured on an idle machine, where a small put takes 2.5 ms. CPU time per increment was not measured either.

## Tests

The simulation has 6 clients on 2 counters, which start together so that commands are combined. It compares the results that leaders give for each request id and value, and the clients' counts with real time.
Without the search for stored results, 8 of 8 seeds fail. Without the comparison of hashes, 4 of 8 do.

A loop of mine over seeds ran no test and reported success, because `xargs -I S` had also replaced the S of `TestSeeds`. Only the planted bugs, which all passed, showed that.
