# What the fixes after 77eb4b2 cost

`certkv bench --workload workloads/NAME.json --rate RATE --duration 10s` on a new default local cluster, with the servers on 8 cores of an otherwise idle
machine with 32 AMD EPYC vCPUs, and the generator on 16 others. The commits alternated, three runs each. No small get or put failed.

| workload and rate | commit | operations per CPU-second | p99 of small gets, ms | p99 of small puts, ms |
|---|---|---|---|---|
| `writes`, 8,000/s | 77eb4b2 | 4,712; 5,483; 6,073 | 5.5; 5.3; 5.0 | 38; 38; 37 |
| | 08a68ce | 4,248; 4,810; 4,813 | 5.4; 5.2; 5.3 | 39; 38; 38 |
| `mixed`, 20,000/s | 77eb4b2 | 6,516; 7,126; 5,662 | 5.6; 5.3; 9.1 | 44; 37; 57 |
| | 08a68ce | 5,834; 6,679; 6,406 | 6.2; 5.4; 5.6 | 160; 46; 38 |

On `writes`, the new commit served fewer operations per CPU-second in each pair of runs, by 10 to 21%, and its median is 12% lower. The likeliest cause is the
[call to three storage nodes](bugs/kb4-rollback-with-gateway-restart.md) for each log entry; the fixes were not timed apart. Latency did not change at this rate.
On `mixed`, the ranges overlap. One run had a put p99 of 160 ms, which is unexplained. The highest sustainable rates were not measured.

## After the relays, the token's second check and the cancellation of attempts

The method is the same.

| workload and rate | commit | operations per CPU-second | p99 of small gets, ms | p99 of small puts, ms |
|---|---|---|---|---|
| `writes`, 8,000/s | 77eb4b2 | 4,376; 4,964; 5,825 | 7.0; 6.2; 5.0 | 41; 39; 37 |
| | a740089 | 5,029; 4,760; 4,852 | 5.2; 5.4; 5.3 | 39; 39; 38 |
| `mixed`, 20,000/s | 77eb4b2 | 6,425; 6,027; 7,156 | 6.1; 6.5; 5.8 | 39; 184; 285 |
| | a740089 | 6,700; 5,744; 5,935 | 6.6; 6.3; 5.8 | 352; 73; 39 |

The medians of operations per CPU-second are 2% lower on `writes` and 8% lower on `mixed`, both within the runs' spread. The host withheld CPU time from the first run of 77eb4b2.
Both commits had a high put p99 in two runs of `mixed`, so the fixes are not its cause. The gateway had no `$RUNTIME_DIRECTORY`, so the checksums of its counts are not included.

## After the records of imports and the renewed download holds

The method is the same.

| workload and rate | commit | operations per CPU-second | p99 of small gets, ms | p99 of small puts, ms |
|---|---|---|---|---|
| `writes`, 8,000/s | 77eb4b2 | 4,650; 6,321; 6,077 | 6.1; 4.9; 9.6 | 39; 37; 41 |
| | 3d089c9f | 4,479; 4,573; 4,715 | 16.8; 13.1; 5.8 | 61; 56; 39 |
| `mixed`, 20,000/s | 77eb4b2 | 7,112; 6,313; 6,816 | 5.4; 6.1; 6.2 | 42; 136; 167 |
| | 3d089c9f | 6,018; 5,899; 6,234 | 6.0; 5.7; 5.5 | 39; 39; 38 |

The medians of operations per CPU-second are 25% lower on `writes` and 12% lower on `mixed`. On `writes`, the median of 77eb4b2 varied from 4,964 to 6,077 between the three comparisons, and that of the fixed commits from 4,573 to 4,852.
Two runs of the new commit missed the latency limits on `writes`, and two of 77eb4b2 on `mixed`; the host withheld CPU time in all four. No small get or put failed.

## Before the calls to storage nodes

An earlier comparison on `mixed`, before those calls existed (4a71a03), gave 4,945 to 5,322 operations per CPU-second against 4,985 to 5,924.
