# What the fixes after 77eb4b2 cost

`certkv bench --workload workloads/mixed.json --rate 20000 --duration 10s` on a new default local cluster, with the servers on 8 cores of an otherwise idle
machine with 32 AMD EPYC vCPUs, and the generator on 16 others. The commits alternated, three runs each. No request failed.

| commit | operations per CPU-second | p99 of small gets, ms | p99 of small puts, ms |
|---|---|---|---|
| 77eb4b2 | 5,126; 5,924; 4,985 | 7.1; 5.9; 8.2 | 39; 38; 59 |
| 4a71a03 | 4,945; 5,309; 5,322 | 7.5; 6.7; 6.7 | 48; 45; 39 |

The ranges overlap, and that of 77eb4b2 spans 19%, so these runs show no cost and cannot exclude one of several percent.
`writes` has no figure: it followed `mixed` in each run, and did not finish within the run's limit of 80 s on either commit.
