# The cost of the safety checks

**Problem.** The checks of I10 to I16 may cost 5% on `mixed` and `writes`. A comparison with 33f4980 cannot show that, because the request path has been rewritten since.
So `experiments/safety-checks/remove-checks.patch` removes them from the current code: second lists, scrubs and digests, record checksums, the MANIFEST's length, the followers' own reads of heads,
the checks of incarnations, history, unknown fields and paths, and the age of requests. Elapsed time stays, and takes about 0.4% in both builds. The generator sends no client deadlines.

```sh
experiments/safety-checks/compare.py writes 8000 --key-count 100000 --binary A --unchecked-binary B --work-directory DIRECTORY
```

**Result: 2.0% on `mixed` and 3.1% on `writes`**, with both builds running at once. All runs have 4,000 tenants, and 20,000 keys for `mixed` or 100,000 for `writes`.
The rates are fixed. The machines were shared, and most runs of both builds missed a latency limit.

## Alternating runs

Operations per CPU-second in runs of 4 s on 6 server cores: the mean, and the range.

| workload | code | machine, pairs | with checks | without | cost |
|---|---|---|---|---|--:|
| `mixed`, 15,000/s | 3c7f941 | local, 5 | 7,319 (6,666-8,409) | 7,841 (6,977-8,763) | 6.7% |
| `mixed`, 12,000/s | 3c7f941 | separate, 10 | 7,550 (5,727-9,215) | 7,910 (5,911-8,747) | 4.5% |
| `mixed`, 12,000/s | 6027dd0 | separate, 10 | 6,585 (5,448-7,294) | 6,476 (5,387-7,317) | -1.7% |
| `writes`, 12,000/s | 3c7f941 | local, 6 | 5,391 (4,744-6,235) | 5,558 (5,075-5,954) | 3.0% |
| `writes`, 10,000/s | 3c7f941 | separate, 10 | 5,742 (4,995-6,505) | 6,153 (5,179-7,525) | 6.7% |
| `writes`, 10,000/s | 6027dd0 | separate, 10 | 5,156 (4,268-6,156) | 5,382 (4,192-6,218) | 4.2% |

The checks did the same work in both commits, so the spread is noise: the host's speed changes between runs, and a run may or may not contain a compaction.
Over all pairs, the cost is 2.5% on `mixed` and 4.9% on `writes`.

## Concurrent runs

Both clusters then served 8,000 requests/s at once on the same 6 cores, so that they share the host's noise, in six runs of 15 s.

| workload | code | with checks | without | cost | worst pair |
|---|---|---|---|--:|--:|
| `mixed` | 8ee1173 | 5,315, 5,017, 4,219, 5,088, 5,011, 5,074 | 5,387, 5,037, 4,363, 5,162, 5,126, 5,254 | 2.0% | 3.4% |
| `writes` | 5e3d700 | 4,524, 3,904, 4,091, 4,551, 4,289, 4,410 | 4,572, 3,990, 4,408, 4,509, 4,491, 4,636 | 3.1% | 7.2% |

## Profiles

The share of all nodes' samples, as the range over the four series of each workload.

| check | `mixed` | `writes` |
|---|--:|--:|
| second lists and scrubs, when not forced | 0.0-0.2% | 0.1-0.2% |
| record checksums | 0.5-1.4% | 0.4-0.8% |
| own reads of heads | 0.1-0.5% | 1.5-2.3% |
| incarnations and history | 0.2-0.3% | 0.1-0.3% |
| deadlines and clocks | 0.3-0.5% | 0.2-0.5% |
| unknown fields | 0.3-0.7% | 0.3-0.7% |
| paths | 1.2-2.8% | 0.3-1.5% |
| all | 3.7, 4.3, 5.6, 5.1% | 3.5, 4.9, 4.2, 4.6% |

A profile overstates the cost. In one of `mixed`, 0.32 s of the 0.87 s in a segment's path check was the growth of a new goroutine's stack, which the write after it probably needs anyway.

A forced reconciliation with its scrub took up to 2.7 CPU-seconds more on `mixed`, and 6 to 9 more on `writes`. Once an hour that is under 0.2% (extrapolated).

## Making them cheaper

| option | result |
|---|---|
| Skip the read of a checked record that sorts last | Record checksums fell from 1.1-1.4% to 0.5% of `mixed`. The first version gained nothing: it had no bound for a kind without records, as in every new cluster. |
| Find the layout of repeated messages once | The lookup was half of the check for unknown fields in one profile, but the next one showed no gain beyond its noise. |
| Count an open file's links instead of resolving its path | Rejected: it misses a renamed directory and an unmount. |
| Trust the leader that a deleted key is absent | Rejected: a leader that had lost the head would leave the key on the intact replicas. |
