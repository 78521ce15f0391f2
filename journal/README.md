# Journal

Each file records one design decision: the problem, every option with its numbers, what failed, and the wrong guesses. A file describes the code of its time; [docs/](../docs) describes today's.
[bugs/](bugs) has a note on each single bug, usually under the name of its reproduction script. The code of designs that lost is in [experiments/](../experiments).

## Overview

- [architecture](architecture.md): the choice of roles, and the designs that lost
- [baseline](baseline.md): the first working commit, as the reference for gains
- [roofline](roofline.md): the hardware limits of the main paths
- [where-the-time-goes](where-the-time-goes.md): a profile of release 33871786
- [targets](targets.md): each target after 33871786 as met, missed or not tried, and the leads that nobody followed
- [library-review](library-review.md): what a reading of the libraries' code found
- [release-compatibility](release-compatibility.md): feature levels, and releases in one cluster
- [typed-commands](typed-commands.md): one type per command, and a storage id apart from the hash

## Consensus

- [consensus-log](consensus-log.md): one log for all groups, and snapshots without a directory swap
- [consensus-rejoin](consensus-rejoin.md): how a restarted voter rejoins
- [clean-stop-tokens](clean-stop-tokens.md): rejoining after a clean stop
- [consensus-replication-cost](consensus-replication-cost.md): CPU per entry, idle CPU and failover time
- [read-confirmation](read-confirmation.md): making a get linearizable without a lease
- [deposed-leader-reads](deposed-leader-reads.md): reads that outlast their leader
- [log-archive](log-archive.md): keeping the log that a new voter needs
- [snapshot-files](snapshot-files.md): replacing a voter of a large group
- [cold-leaders](cold-leaders.md): failover of a loaded leader
- [full-control-disk](full-control-disk.md): a full disk under a control node's stores
- [slow-leaders](slow-leaders.md): when a slow leader hands over

## Damage, rollbacks and recovery

- [replica-integrity](replica-integrity.md): finding and replacing a damaged replica
- [entry-checksums](entry-checksums.md): checksums of log entries
- [two-replica-deletion](two-replica-deletion.md): why a deletion needs two replicas
- [control-history](control-history.md): detecting a control layer that goes back in time
- [rollback-witnesses](rollback-witnesses.md): waiting for witnesses, and simulating them
- [incarnations](incarnations.md): one live process per identity
- [lost-entries](lost-entries.md): continuing after lost log entries
- [salvage](salvage.md): rebuilding a group whose replicas are all damaged
- [operator-mistakes](operator-mistakes.md): guards against operator mistakes
- [safety-audits](safety-audits.md): audits of these checks
- [safety-cost](safety-cost.md): the CPU cost of these checks

## Time

- [clock-samples](clock-samples.md): proving that a clock sample is fresh
- [clock-steps](clock-steps.md): surviving wrong clocks
- [clock-outages](clock-outages.md): one rule for the time without a leader
- [clock-package](clock-package.md): one package for clocks, and the limit of a week
- [stopped-clocks](stopped-clocks.md): suspended machines and paused virtual machines
- [time-checksums](time-checksums.md): flipped bits in a leader's times
- [clock-drift](clock-drift.md): which slow errors of the control clocks can be detected
- [pause-checks](pause-checks.md): pauses that overlap an outage, or include a leader
- [write-deadlines](write-deadlines.md): refusing old requests and old names

## The root group and placement

- [root-state](root-state.md): what the root group replicates
- [map-distribution](map-distribution.md): keeping every node's map current
- [placement](placement.md): choosing members and voters
- [cells](cells.md): dividing the control nodes into cells
- [route-table](route-table.md): the routes of 2 billion keys
- [range-moves](range-moves.md): moving ranges between index groups
- [permanent-records](permanent-records.md): the records of purged tenants and removed nodes

## The index

- [large-index](large-index.md): an index larger than memory
- [offline-fill](offline-fill.md): billions of keys without puts, and values that follow from keys
- [large-runs](large-runs.md): the runs at full density
- [compact-references](compact-references.md): references without keys, and repair by fingerprints
- [key-history](key-history.md): the history of keys, reads of the past, and revert
- [index-format](index-format.md): compact heads, their migration, table options, and the plan for references
- [index-head-cache](index-head-cache.md): the leader's head cache
- [index-write-path](index-write-path.md): the cost of a put in an index group
- [index-commit-pacing](index-commit-pacing.md): pacing a group's log entries
- [control-rounds](control-rounds.md): the cost of read and write rounds, one group per cell, and asynchronous syncs
- [index-cpu](index-cpu.md): the CPU per put and per uncached lookup
- [lookup-misses](lookup-misses.md): tables of their own for the heads
- [small-value-copies](small-value-copies.md): copies of small values beside the head
- [list-pages](list-pages.md): caching and packing list pages
- [background-work](background-work.md): background work in a large group

## Storage and repair

- [segment-write-path](segment-write-path.md): writing and reading segments
- [segment-index](segment-index.md): the in-memory body index
- [segment-recovery](segment-recovery.md): records, deletions and compaction
- [pins](pins.md): protecting the bodies of puts in flight
- [disk-scheduler](disk-scheduler.md): scheduling a node's disk
- [disk-judgement](disk-judgement.md): how a node judges its disk
- [page-cache](page-cache.md): reads without the page cache
- [cold-reads](cold-reads.md): gets and puts that reach the disk
- [repair-rate](repair-rate.md): the rate, sources and batches of repair
- [shared-scans](shared-scans.md): members that share reference scans
- [repair-at-density](repair-at-density.md): the memory, order and cost of repair with 10 million bodies per node
- [restart-reconciliation](restart-reconciliation.md): reconciliation after a restart
- [recent-pass](recent-pass.md): repair after a gateway's crash
- [missing-bodies](missing-bodies.md): when a body counts as missing
- [background-budget](background-budget.md): one budget for repair, snapshots, scrubs and sweeps
- [background-bursts](background-bursts.md): what failed requests during a repair, kernel priorities, and deferral
- [live-nodes-declared-dead](live-nodes-declared-dead.md): why a large cluster replaced live storage nodes
- [slow-nodes](slow-nodes.md): excluding slow storage nodes

## The gateway

- [gateway-structure](gateway-structure.md): admission, the reader and the writer
- [event-loop](event-loop.md): one request path on an event loop
- [loop-turns](loop-turns.md): what a paced loop waits for
- [http-dispatch](http-dispatch.md): dispatching HTTP requests in batches
- [suspended-gets](suspended-gets.md): gets that wait without a task
- [get-path](get-path.md): one get path for connections, batches and streams, and one gateway's scaling
- [system-calls](system-calls.md): sockets and system calls
- [body-cache](body-cache.md): the body cache
- [uncached-gets](uncached-gets.md): gets that miss every cache
- [get-latency](get-latency.md): the tail of get latency
- [hedge-budget](hedge-budget.md): a budget for hedged fetches
- [write-rounds](write-rounds.md): sending writes in rounds
- [chosen-placement](chosen-placement.md): one placement group for a round of small bodies, and who writes it
- [small-puts](small-puts.md): the CPU of a small put
- [large-values](large-values.md): the CPU of large values
- [bulk-bytes](bulk-bytes.md): TLS records without copies, pieces, cache shares and round trips
- [storage-wakeups](storage-wakeups.md): the wakeups, idle cost and start of a storage node
- [streaming](streaming.md): streamed gets and spooled uploads
- [duplicate-puts](duplicate-puts.md): writes without an upload
- [gateway-affinity](gateway-affinity.md): preferred gateways, so that caches add up
- [gateway-shutdown](gateway-shutdown.md): stopping without failing a request

## Tenants and overload

- [tenant-isolation](tenant-isolation.md): fair shares, and shedding load
- [load-control](load-control.md): windows, the backlog, retries, and slow or stalled groups
- [cheap-overload](cheap-overload.md): cheaper waiting, TLS clients, and limits on streams
- [requested-purge](requested-purge.md): purging one tenant before its retention ends
- [erasure](erasure.md): removing deleted data from the disks within a period
- [hot-keys](hot-keys.md): refusals and hot keys in the status, and the latency of slow uploads
- [cluster-rate-limit](cluster-rate-limit.md): a rate limit for all gateways together
- [put-overload](put-overload.md): puts that exceed the storage nodes' bandwidth
- [congested-leaders](congested-leaders.md): fewer rounds for a congested leader
- [descriptor-limit](descriptor-limit.md): a gateway at its descriptor limit
- [quotas](quotas.md): bounding the overshoot of a quota
- [metering](metering.md): request counts for billing
- [request-count-records](request-count-records.md): request totals in one record per log entry
- [token-revocation](token-revocation.md): revoking a token across a partition
- [scoped-tokens](scoped-tokens.md): signed links, their secret and cost, and preflights without a tenant

## APIs, clients and tools

- [multiplexing](multiplexing.md): many operations in one request
- [list-options](list-options.md): lists in reverse, between bounds, and with values
- [increments](increments.md): combined increments, and turns between gateways
- [atomic-writes](atomic-writes.md): one command with several keys, and tenants that stay in one group
- [change-feed](change-feed.md): changes, cursors and waits
- [streams](streams.md): one duplex connection for all tenants
- [edge-process](edge-process.md): the process on each edge host, its cache and its cost
- [client-retries](client-retries.md): what a client may say about a failed write
- [ignored-input](ignored-input.md): refusing input that was ignored
- [workers-kv-translation](workers-kv-translation.md): bulk requests inside the gateway's limits
- [json-strings](json-strings.md): large JSON strings
- [typescript-hashing](typescript-hashing.md): hashing in the TypeScript client
- [reverse-proxies](reverse-proxies.md): nginx and HAProxy
- [import-export](import-export.md): import and export
- [import-formats](import-formats.md): other stores' exports
- [transfer-checkpoint](transfer-checkpoint.md): continuing a transfer without repeating a put
- [backup](backup.md): backup and restore
- [local-cluster](local-cluster.md): the local cluster launcher
- [operator-interfaces](operator-interfaces.md): the audit log, tenant pages, request ids, `Keep-Alive` and a tenant's own request counts

## The Go runtime

- [collector-tail](collector-tail.md): garbage collection and the p99 of gets
- [runtime-tuning](runtime-tuning.md): runtime settings and pacing
- [heap-prefaulting](heap-prefaulting.md): the first touch of the heap
- [memory-growth](memory-growth.md): growth of memory with uptime
- [idle-cpu](idle-cpu.md): the idle CPU of 630 processes

## Tests

- [fault-testing](fault-testing.md): checking the promises from outside
- [simulation](simulation.md): the deterministic simulation of a whole cluster
- [checks-of-extensions](checks-of-extensions.md): checking streams, feeds, counters, atomic writes and the past
- [independent-check](independent-check.md): an independent check on separate machines
- [operating-procedures](operating-procedures.md): running the operating procedures
- [script-names](script-names.md): the former names of reproduction scripts, which the journal still uses

## Measurements

- [load-generator](load-generator.md): the load generator
- [measurements](measurements.md): raw measurements on one machine
- [cost-of-fixes](cost-of-fixes.md): what the fixes after 77eb4b2 cost
- [full-size-scores](full-size-scores.md): scores with all keys against 33871786, one group against three, and the index's compactions
- [get-stages](get-stages.md): what a slow get waits for; full rounds, deferred puts and stalled clients
- [index-write-cost](index-write-cost.md): buffered and packed secondary records, hints on demand, and the last profile of `writes`
- [direct-waits](direct-waits.md): the gateway waits outside of the Go scheduler; batched cache reads and other losers
- [suspected-regressions](suspected-regressions.md): uncached large gets, the hit rate and p99 of `dominant`, and one gateway's scaling, against 33871786
- [final-figures](final-figures.md): every run against 33871786, the baseline and the peers
- [disk-run](disk-run.md): 30 minutes from disk
- [scale](scale.md): running at 600 nodes; its data and charts are in [scale/](scale)
- [scale-0.1.0](scale-0.1.0.md): the scale of release 0.1.0
