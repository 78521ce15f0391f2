# Cells

**Problem.** With 30 control nodes, each led one of 30 index groups on overlapping voters. A gateway's round reached nearly all of them,
with about one lookup per message ([scale.md](scale.md)).

**Decision.** The map stores each control node's cell. A new cluster has 3 groups per cell. Three nodes of a cell, its read quorum, vote in all of its groups and
lead them, so a round needs at most 3 of its 6 nodes. Above 6 groups per cell, all of its nodes lead. Convergence uses the existing change of voters, one at a time.

| option | outcome |
|---|---|
| derive cells from the order of node ids | not built: one removal would shift a node in every later cell |
| store each group's cell too | not needed: the cell with most of its voters is stable under moves toward it |
| choose the read quorum by present leaders | not built: a rolling restart would move replicas. It follows the replicas. |

**Measurement.** `spread` with 1,000 tenants and 40,000 keys, all cached; 30 control nodes, 60 storage nodes and 1 gateway on 6 cores; 5,000 requests/s for 4 s, alternately.

| layout | operations per CPU-second | control µs per request | get p99, ms | limits |
|---|---|---|---|---|
| 30 groups | 1,626, 1,800, 1,447 | 366, 331, 413 | 10.8, 10.8, 17.5 | missed 3 times |
| 5 cells of 3 groups | 1,791, 1,868 | 323, 309 | 8.8, 7.7 | met twice |

The time allowed for the benchmark ended during the third run with cells. The two pairs gain 1.10x and 1.04x. At 5 lookups per round, few share a cell;
a larger gain needs gateways that prefer one cell.

**Limits.** An existing cluster keeps its number of groups. Leaders follow the number of groups, not measured load. A move between cells is trimmed to whole tenants,
but still splits a tenant if the suggested span contains no whole one.
