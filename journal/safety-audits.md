# Audits of the safety checks

**Problem.** Random soaks had missed every loss that targeted faults found. So after I10 to I16 were built, each round of audits read the paths that delete a body,
answer 404 or acknowledge a write, and aimed faults and operator mistakes at them. Each audit was by a model that had not written the code, and the next one read its fixes.
Some findings were reproduced on real processes, and others come from reading.

Most findings lay between two mechanisms, such as a recovery command that erased the evidence of a rollback. The tenth round, of `2a2389e..e547031`, was the first to find no loss, wrong answer or leak between tenants.
It only read. The [eleventh](#the-eleventh-round) also injected faults, and found seven, all in the backup tool, the clients and the HTTP layer.
The [twelfth](#the-twelfth-round) found four, of which three lay in or beside those fixes. The [thirteenth](#the-thirteenth-round) found no loss and three wrong answers, each a remaining case of an earlier finding.
The [fourteenth](#the-fourteenth-round) found no loss and two lesser faults. The [fifteenth](#the-fifteenth-round) found nothing in consensus, collection and repair, and two remaining cases of a new fix for clock jumps.
The [sixteenth](#the-sixteenth-round) verified their fix, and found no loss or wrong answer.

| round | kind | finding | state |
|---|---|---|---|
| 1 | wrong | an index leader whose digest conflicts with another voter's and matches none keeps answering from its store, and a restart erases the conflict. | fixed |
| 1 | loss | after its sender restarts, an unconfirmed snapshot of a wrong leader outvotes the intact replica, which is replaced; such a copy also confirms further snapshots. | fixed |
| 1 | wrong | an admin attempt delayed between gateway and root leader applies at any later time, so it can delete a tenant that was recreated meanwhile. | fixed |
| 1 | wrong | `declare-lost` of one stopped node (preview: no loss), a salvage from outdated copies, or a raised generation each erase a detected rollback without `accept-rollback`, so acknowledged keys get 404. | fixed |
| 1 | loss | `node remove` accepts a voter of a leaderless group, although it may have the only log with acknowledged entries, and `declare-lost` then previews may_lose_writes=false. | fixed |
| 1 | wrong | declaring any voter lost ends the halt of a group with two histories, so a majority without the witness continues the history that the operator meant to give up. | fixed |
| 1 | wrong | until the next scrub, a leader with a wrong record under a valid checksum answers reads and decides conditions of that key from it (docs/guarantees.md); closing it needs a second replica on each such request. | limit |
| 1 | loss | between `accept-rollback` and the route repair (unbounded while a control node is down), a restored index group serves a range that an intact group owns: 404 for live keys, and the repair then discards the puts that it acknowledged. | fixed |
| 1 | loss | a restored root group that lacks a tenant's restore purges that tenant from intact index groups if the retention ends before any node has reported the mismatch. | fixed |
| 1 | health | copies in removed or truncated segments count until compaction reaches them, which is one removed segment per second, so the node reports done and the status is healthy. | fixed |
| 1 | health | a drop, export or purge that a second replica refuses proves damage, but the status stays healthy until the scrub, up to 6 hours later, and for good if the wrong record is in a storage node's map. | fixed |
| 1 | outage | a control node issued from an outdated copy of the authority has the id of another node, votes as that node from another domain, and makes it exit at its next start. | fixed |
| 1 | health | after a receipt key rotation that was repeated or done in the wrong order, every put gets 503 and the status is healthy. | fixed |
| 1 | health | a storage node with a wrong --advertise address serves no get or put, and the status is healthy. | fixed |
| 1 | loss | install-salvage accepts a result from outdated copies ("Nothing is lost.") on a voter whose newer replica is in replicas/damaged; for the root group that also erases the evidence of the storage nodes. | fixed |
| 1 | loss | if control disks from before the upgrade are restored and 0.1.0 runs on them until its epoch overtakes, a second upgrade accepts every history point, answers 404 and collects the newer bodies. | fixed |
| 1 | loss | declared nodes that run behind a full partition, copies of nodes whose originals are down in several domains, and a wrong domain label leave no evidence; docs/guarantees.md states each. | limit |
| 1 | wrong | a rollback of all voters that loses no fence is undetected, and fences stop while any group has no majority; after a partial restore, answers may be wrong until the first heartbeat of a witness (docs/guarantees.md). | limit |
| 1 | outage | storage nodes and gateways started under restored control disks can exit as superseded (status 6, no systemd restart) when the newest disks return. | fixed |
| 2 | wrong | every recorded loss (the range mover's, declare-lost, a root salvage) restarts the history and all required floors, so a rollback whose witness reports later is accepted with no operator. | fixed |
| 2 | loss | a restored root group moves a tenant whose restore it lost to the irreversible purging state before its history is confirmed, or after accept-rollback while collection is paused. | fixed |
| 2 | wrong | a root leader whose digest conflicts and is unconfirmed keeps confirming tenant directories, answering admin reads and proposing changes. | fixed |
| 2 | loss | an index group that has lost a fence replaces the intact voter that is down, which then deletes the last copy of the lost entries. | fixed |
| 2 | wrong | a salvage from a minority of intact logs brings back older values with --accept-loss alone; it now needs --accept-rollback. | fixed |
| 2 | wrong | tables that a store lost under 0.1.0 leave no local evidence; the scrub that finds them now starts with the upgrade instead of 10 to 60 min later (docs/guarantees.md). | limit |
| 2 | wrong | before any scrub, a leader's wrong record with a valid checksum can spread through snapshots to every other voter in turn (docs/guarantees.md); what spreads through PreviousHeads is now repaired. | limit |
| 2 | wrong | a replaced control process counts in the token confirmation of a gateway whose map lacks its successor. | fixed |
| 3 | loss | after accept-rollback, `node remove` without --force accepts a stopped storage node whose placement groups the restored map forgot, although it may hold last copies. | fixed |
| 3 | loss | a ttl near the limit gives an expires_at above the limit, so `restore` counts the live key as expired and skips it with success, and `import` refuses the export. | fixed |
| 3 | wrong | with Transfer-Encoding: identity, the body of any request but a PUT is executed as the next request. | fixed |
| 4 | loss | a copy of a key onto itself commits the value that it read earlier, so it undoes a put or delete that was acknowledged meanwhile. | fixed |
| 4 | wrong | a put by hash follows a stale reference on a damaged leader without comparing hashes, and acknowledges another value. | fixed |
| 4 | wrong | a salvage replays a TTL renewal of an unreadable head from the leader's summary, so the key silently loses its content type, metadata and witnesses. | fixed |
| 4 | outage | one put through a leader that lost the key's head leaves a stale reference on every replica (PreviousHeads); since fbc77ae the next scrub makes all digests conflict, so the group answers 503 until a salvage. | fixed |
| 5 | loss | a delete that is repeated within 60 s under its Idempotency-Key (no X-Write-Deadline), in a batch whose upload outlasts the stored result, executes again and removes a later put; only puts checked the upload duration. | fixed |
| 5 | wrong | since 2b95bcf, an import whose put by hash may have applied and whose upload is then refused (422 or 503) reports a refusal without effect (exit status 1) instead of an unknown outcome (5). | fixed |
| 5 | loss | an unescaped # in a query was cut off silently, so DELETE /v1/keys?prefix=user#1 deleted every key under "user" (also key= and from_key=); only keys in the path were checked. | fixed |
| after 5 | loss | a storage node that registered again after a rollback could stop, and be removed, before its heartbeat named the copies that the restored map had lost. | fixed |
| after 5 | loss | a prune could keep the damaged copy of a body and delete the intact duplicate. | fixed |
| after 5 | loss | an import uploaded a value while its unanswered put by hash could still apply; both applied, and the second overwrote a concurrent write. | fixed |
| after 5 | wrong | `import` accepted a truncated export if another export followed it in the file. | fixed |
| after 5 | wrong | a get of a value above 32 KiB, which a batch refuses, took two tokens of the rate limit. | fixed |
| after 5 | outage | a gateway that restarted without a root leader could stay unregistered, because refusals kept moving its guess of the leader. | fixed |
| after 5 | wrong | `restore --tokens` revived tokens before the keys, and also after a failure, so old clients got 404; only a warning in the manual prevented it. | fixed |
| 6 | wrong | both clients took a proxy's 404 or 503 with an X-Request-Id for a gateway's: a live key was absent, and an applied put without effect. The TypeScript client also stored an unpaired surrogate as U+FFFD. | fixed |
| 6 | loss | just after `accept-rollback`, `node remove` without --force accepted running nodes that the restored map showed as drained, with the last copies. | fixed |
| 6 | health | two control processes that are replaced together look like a copy of the cluster, so they are refused but do not exit (simulation seed 80; docs/guarantees.md). | limit |
| 7 | loss | only replicas on which a condition held used up a version, so one wrong head on a leader changed the versions of all later puts, and a stale If-Match committed. | fixed |
| 7 | wrong | the leader alone decided that a moved span was purged; a head that it had lost stayed on the others, and returned when the span moved back. | fixed |
| 7 | loss | the verification of an export excused a key whose hash slot another key had changed, so a damaged exporter could omit it. | fixed |
| 7 | loss | the first version of the rebuild let two stores that lacked a head replace the only consistent one; a salvage also skipped the rebuild entry. | fixed |
| 8 | loss | one wrong journal or ownership record on a replica that then led reused versions, expired every TTL, purged a tenant in another group, or ended a move early. | fixed |
| 8 | loss | a root leader that had lost a tenant's record accepted its name again, and gave later tenants other ids than the intact replicas did. | fixed |
| 9 | loss | the new checksum omitted the applied position, so one wrong bit in it made a replica repeat entries and reuse versions. | fixed |
| 9 | outage | a store whose wrong record had been overwritten kept a wrong checksum, which no scrub found, and its snapshots were refused. | fixed |
| 10 | tests | index leaders answered from their value caches the gets that five fault scenarios meant for storage nodes, and the simulation accepted a missing file from a scrub or compaction. | fixed |
| 10 | outage | `io_submit` runs on a storage node's event loop, so on a stalled disk an uncached extent block or an access time update may pause the process (from reading; the fault model covers pauses). | open |
| 11 | loss | `backup create` reported a complete backup that lacked 64 of 200 values after its repository was unmounted for 1 s. A proxy's 200 for a pack had the same effect. | fixed |
| 11 | loss | after one 404 from a proxy for a manifest, `backup prune --keep 14` deleted one of three complete backups. | fixed |
| 11 | loss | `restore` and `import` refused content types and metadata that gateways accept (a tab, U+0085, many DEL characters), although `backup verify` passed. | fixed |
| 11 | loss | the Go client took a proxy's 200 for an acknowledged delete and, with a JSON body, for a put or an empty list, which gave a complete backup without keys. | fixed |
| 11 | loss | a prefix delete ignored If-Match, X-Write-Deadline, Idempotency-Key and its body, so a repeat deleted a later put. `DELETE ?ttl=60` deleted at once. | fixed |
| 11 | wrong | a tenant that was moved, deleted and restored in one cluster got lower versions: an old ETag gave 304 for other content, and a stale If-Match committed. | fixed |
| 11 | wrong | with a delimiter, a start_after inside a group omitted that group, or repeated it and its cursor forever. | fixed |
| 11 | wrong | a put by hash got 404 for a live key's value during a range move (1 of 1,522). | fixed |
| 11 | wrong | it also got 404 while storage nodes were paused or restarting (24 of 10,643 on `0e809a8`). The caller then uploads the value. | fixed |
| 11 | operator | `restore` took an empty id for the newest backup, its parts could choose different backups, and `import` skipped keys by the local clock (the last two from reading). | fixed |
| 11 | operator | a prune that overlapped another reported intact backups as damaged (4 of 231), and deleted nothing. | fixed |
| 12 | loss | the deletion of a tenant or namespace ignored Idempotency-Key, so a repeat deleted the recreated one. That of a namespace also ignored `?prefix=` and a body, a bulk put `?expiration_ttl=`, and a batch a frame's own token. | fixed |
| 12 | loss | an empty --token-file, --endpoints or --cluster-dir selected the environment's, so `delete-prefix --all` emptied another tenant. `import` merged two UTF-16 keys with unpaired surrogates. | fixed |
| 12 | loss | a continued import succeeded without writing keys: 215 of 2,000 for another directory with equal sizes and times, and 246 on a cluster rebuilt with `restore --tokens`. | fixed |
| 12 | loss | the route repair that a failed restore left pending ended the suspension of a salvaged group, with no new generation and no pause of collection, which protects the bodies of lost keys. | fixed |
| 12 | outage | the fix for ignored headers refused X-Metadata on a copy or put by hash, which failed imports. | fixed |
| 12 | outage | a restore that creates a tenant waited for the running range move, and failed if that outlasted its retries (4 of 5 restores around one move of about 250,000 keys). | fixed |
| 12 | operator | `restore --into` copied the namespace's title, `import` accepted an empty --prefix, and the TypeScript client read a UTF-8 Content-Type as Latin-1. | fixed |
| 12 | API | the TypeScript client could not put a non-ASCII Content-Type. | fixed |
| 12 | API | concurrent renames give two namespaces one title, `X-Metadata: null` is stored and returned, and a Range whose end exceeds 64 bits gets 416. | open |
| 13 | wrong | a put by hash got 404 for a live key that sorted after 16 expired, unswept keys with the same value (2 of 144 requests). | fixed |
| 13 | wrong | an export that continued on a cluster rebuilt with `restore --tokens` was complete, but 293 of its 2,000 values were those of the old cluster. | fixed |
| 13 | wrong | after a rollback of all disks, which is outside the fault model, `restore` reused versions against docs/backup.md: an old ETag gave 304 for other content, and a stale If-Match committed. | fixed |
| 13 | outage | restored control disks accepted a restore's generation before any storage node had started. After the newest disks returned, puts got 503 until storage nodes and gateways restarted. | fixed |
| 13 | outage | a table that is truncated under a compaction can make Pebble panic, which ends the control process until its next start (1 of 13 damaged tables). | open |
| 13 | operator | a route repair that an earlier loss left pending ends the suspension of a salvaged group, and does not pause collection again if the operator has resumed it (from reading). | open |
| 13 | API | a put drops Content-Encoding and stores the encoded bytes, and `import` keeps the earlier of two records if the later has expired. | open |
| 13 | API | an interrupted range move can restart after the 9 s of an admin change (docs/guarantees.md). | limit |
| 14 | operator | one damaged record or manifest fails `backup list`, and a restore without an id. | open |
| 15 | loss | a new leader that had seen its own clock jump a day still took the jump for downtime if the group had no leader for over 60 s, or if that clock had stepped earlier. A key with a TTL of an hour then expired after 30 s of wrong clocks instead of 10 minutes. | fixed, except for steps that cancel each other |
| 15 | API | the TypeScript client stores an unpaired surrogate in a content type as U+FFFD. | open |
| simulation | loss | a replica that installed an unconfirmed snapshot of a leader without references supplies the second list, so collection deletes live bodies (simulation seed 216); the same copy confirms exports, drops and purges. | fixed |
| simulation | loss | damage that a leader suffers between the snapshot gate's scrub and a snapshot (the scan plus 10 s) is copied to a replica that counts as independent (simulation seed 183). | fixed |
| simulation | outage | with 3 voters, one wrong replica and another that needs a snapshot leave no majority of digests, so the group refuses until an operator acts (docs/guarantees.md). | limit |
| simulation | loss | a leader without references sends snapshots to both other voters in turn; their unanimous digests then apparently confirm the copies (hasAgreement), and collection deletes live bodies (90cea48, simulation seed 187, -fault-duration 1m). | fixed |

## The eleventh round

It read the request paths of `33f4980..897f00c`, and then the fixes up to `0e809a8`.

On local clusters, 24 clients each kept an exact model of one prefix. They mixed puts, copies and puts by hash that then deleted their source, renewals at the instant of expiry,
prefix deletes, lists and pipelined gets. Collection and range moves ran continuously, and gateways and control nodes had caches of 1 MiB.
Apart from the 404 of a put by hash, no answer was wrong, and every key ended with 3 verified copies.

| target | faults | operations |
|---|---|--:|
| asynchronous sync | 14 power losses of all storage nodes; 6 times write errors on 4 of 6 devices, then a power loss. 31 syncs of segments failed. | 36,656 |
| the same on `0e809a8` | 9 and 5 | 54,046 |
| shutdown during a commit | 7 times SIGTERM on a frozen file system; each process exited after the thaw | 22,735 |
| event loop, caches and shared scans, with the race detector | 4 kills and 13 pauses of up to 3 nodes; 7 wiped storage nodes | 25,165 |
| send windows, with the race detector | 7 pauses of up to 4 storage nodes for 5 to 10 s, under puts of 3 MB. Whether a frame expired was not recorded. | 14,213 |
| log archive, built with 16 KiB of retained log | 17 pauses of control nodes; 15 of 123 files removed, truncated or changed, and one read of them failed | 38,408 |
| range moves alone | 43 moves | 15,085 |
| the route repair that a restore now starts, on `0e809a8` | 68 restores among 92 moves and 22 kills, pauses and wipes | 101,996 |

As a control, a build without the sync lost 11 bodies in 3 power losses. With the fixes, a proxy's 404, 200 or 412 in place of each request of a backup and of a prune (276 cases) damaged no backup.
Neither did 111 backups and 231 prunes that overlapped and were paused and killed.

Wrong guesses: that a storage node closes its event loop while a commit waits for its sync (the server waits for its handlers first),
and that two clusters restored from one backup issue equal versions (the repair's number includes the time).

Two changes of tests were reviewed:

- `requireNoFailedAttempt` was weaker than the promise. Any overlapping write excused any failure after the response's header, also of a small value, by a timeout, or during the put that created the value.
  Now the server must have ended a value above 128 KiB, and that value must have been replaced, deleted or expired during the attempt. Its five scenarios pass.
- `8a10e7e` is strict enough. The simulation accepts a missing file only from a put on a process whose files were removed, and that put gets no receipt.

## The twelfth round

It read the eleventh round's fixes, both clients, the batch and Workers KV routes, import, export, restore and the command line at `b011ae0`, and repeated its reproductions on the fixes of the first three findings.
Of storage and consensus it read only a few recent changes.

These runs had exact models, and gave no wrong answer:

| target | faults | checked operations |
|---|---|--:|
| the eleventh round's workload, with duplicates that replace stored copies | 48 restores among 76 moves; 18 kills, pauses and wipes | 79,428 |
| usage, lists, versions and repeats under an Idempotency-Key, on 8,000 keys | 46 restores among 60 moves; 26 kills of control nodes | 72,613 |
| the same on 300,000 keys | 5 restores around one move | 26,786 |
| the TypeScript client's batches, ranges, resumed gets, copies and prefix deletes | 856 connections truncated at a random byte | 5,616 |

636 keys with unusual names, content types and metadata came back equal from an export and from a backup.

Random faults did not find the fault in the restore's route repair. It needs an operator's sequence: a damaged group, a restore that fails, and then the salvage.
The repair had assumed that whoever requests it has recorded the loss. Two other findings were fixes that listed the known cases (refused headers, empty flags); their replacements list what is permitted.

Wrong guesses: that an abandoned move counts keys twice or loses stored results, that `import` takes an expiry in milliseconds for an expired key, and that it accepts the empty output of a failed export.

No change of an existing test in `897f00c..b011ae0` hides a fault:

- `037572b` only narrows the accepted truncations. It takes the first write with the value's hash as its source, and ignores renewals, so it is exact only while a workload puts each streamed value once per key and does not renew it.
- The tests of the page cache were deleted with it. The test of duplicates now compacts before it compares sizes, so it no longer bounds their disk use between compactions.
- The history checker's exemptions apply only to new operations. A renewed key is judged by its gets and renewals alone, so its restored value is not compared.

## The thirteenth round

It read the changes of `897f00c..dcae9e0` to storage, index, consensus, route repair, the event loop and the gateway's request paths, and then import, export and restore.
It did not read those to admission, sockets, the clients or the backup repository. On `68bf530`, it read the fixes and repeated the reproductions of the four fixed findings.

These runs on `dcae9e0` gave no wrong answer. The first four had the eleventh round's exact models, with continuous range moves and collection, and every key ended with 3 copies.

| target | faults | checked operations |
|---|---|--:|
| storage caches of 1 MiB, direct reads and route repair | 44 restores among 50 moves; 16 kills, pauses and wipes | 29,630 |
| rewritten duplicates, with default storage caches | 13 power losses of all storage nodes; 7 times write errors on 4 of 6 devices. 31 syncs of segments failed. | 25,247 |
| table sizes and checked records | 13 tables removed, truncated or swapped under one running control node | 13,614 |
| pacing, beside a benchmark that offered 9,000 requests/s, got 7,318 correct answers/s and no wrong one | 12 kills and pauses of up to 3 nodes | 3,286 |
| packed list pages of 1,323 keys of up to 1,024 bytes, with long shared prefixes, metadata and expiry | none | 3,293 |
| puts of 150 repeated values of up to 1.5 MB, read back after a restart | 8 kills of 2 or all storage nodes, then corruption of one node's files | 6,176 |

The twelfth round's reproductions for headers, empty flags, imports and the salvage no longer fail. But three earlier fixes had not closed their kinds:
the search for a hash reported a span that its bound had kept it from covering, only `import` verified what it skipped, and a restore raised versions only for a new tenant id.

Wrong guesses: that a caller retains a list entry whose buffer the next one now overwrites, that a renewal ignores X-Metadata, that a cached body can earn a receipt (a renewal reads the disk),
and that a restore's repair erases the evidence of an index group's rollback.

No change of an existing test in `a79973c..68bf530` hides a fault:

- `TestRepeatedRequestReportCountsOnce` keeps its timeout at a fifth of the commit interval. That is now 50 ms, so on a busy machine the first report may not arrive, and the test then covers less.
- `TestImportContinuesOnlySameContent` also deletes the keys that were in flight, and keeps its expected counts. `disableValueCaches` makes gets reach the disks again.
- The new `TestPausesAndStallsOfAllNodesKeepGroupTime` passed once. It fails on any refused put, and its tolerance of 2 s is half of the shortest pause.
  Its first pause precedes the recorded workload, so there it checks only the expiry times of new keys. No mutation was run against it.

## The fourteenth round

It read every product change of `dcae9e0..35308bf`, those of `897f00c..35308bf` to admission, sockets and the clients, and the backup repository's create, verify, prune and restore.
It did not read the unchanged code of consensus, collection and repair. It found no loss, and no wrong value, version or absence.

| target | faults | result |
|---|---|---|
| compaction of 44 MiB of overwritten values on 3 disks with 67 MiB usable, on `ec53a48` and `35308bf` | another process filled all disks 15 times; 9 power losses of all storage nodes; 6 pauses. 38 compactions failed. | 35,476 puts and 41,845 checked gets |
| upload slices, with values around multiples of 512 KiB and 4 MiB | the same: 6, 8 and 3 | 4,133 puts and 5,665 checked gets; 14 more ended with a connection error |
| congested lookups and hedges: the eleventh round's workload beside 9,000 requests/s | 58 moves; 8 kills and pauses | 19,979 checked operations |
| the same workload with restores | 27 restores among 46 moves; 7 kills, pauses and wipes | 29,386 checked operations |
| eviction on a gateway with 300 descriptors | 110 clients sent headers and bodies slowly; each value ended with the text of a delete request | 7,468 requests; the 54 that were cut off had no effect |
| a repository of three backups | 147 times a file flipped, truncated, removed, swapped, added or replaced by a symbolic link | 120 exact restores; 27 failed, as `verify` had before |

In the first four, every key ended with 3 copies. Two of the four runs on small disks ended with nodes that still counted as full, with 14 and 19 MiB free against a threshold of 20 MiB.
Another was degraded when it was stopped. Whether a lookup took the schedule of a congested group was not recorded.

Two lesser faults were open at `35308bf`:

- The TypeScript client decodes a content type as UTF-8, but does not encode it. A put of `é` or `€` fails, and one of `Ã©` is read as `é`.
- One damaged record or manifest fails `backup list`, and so does a restore without an id. The other backups can be restored by id.

Wrong guesses: that an eviction's end of input completes a header or starts a request inside a body, that a prune deletes a needed symbolic link after `verify` has passed,
and that a put by hash gets 503 when its keys have just expired (it waits under 1 s, and gets 404).

No change of an existing test in `dcae9e0..35308bf` hides a fault, and neither do these:

- `2400ab1`: the test was at fault. Without its wait, 2 of 12 runs got the 503 of an unknown token, so the gateway had the revocation. No run admitted the token.
  Three of them, with one such 503, had a build that ignores `areTenantsConfirmed`. The test passes with that build, with or without the wait, because the restarted replica has not caught up either.
  It fails once both conditions are removed.
- `97eca2b` is stricter, because gets reach the disks again.
- `1595c92` expects no report of a corrupt copy that a put replaces unread, but still reads every body back. It now compares all file operations of a duplicate, not only writes.
- `TestImportContinuesOnlySameContent` keeps its exact counts and values. It no longer covers a stored key beyond the checkpoint.

## The fifteenth round

At `843dd53` it read the consensus protocol with its log, snapshots and digests, the index's writes, lookups, lists, expiry and range moves, collection and repair, the body store's writes and recovery,
placement, voter changes, tenant purges, and the gateway's gets, lists and writes. It did not read salvage, the checks of incarnations, the scheduler's planning, the gateway's caches or the Workers KV routes.

| target | faults | result |
|---|---|---|
| rejoin and repair, with 8 clients of the eleventh round's workload | 14 rollbacks of one domain's control and storage disks, 4 of them with a kill of all control nodes; 7 pauses; 73 moves | 25,914 checked operations |
| drops and previous members, with the same workload | 23 times 3 storage nodes began a drain that was canceled, while one was paused; 4 doublings of the placement groups; 2 kills; 91 moves | 26,979 checked operations |
| the TypeScript client's content types (`81aeeb4`) | none | 11 valid ones came back equal |
| a key with a TTL of an hour (`843dd53`) | all control clocks jumped a day while the group had no leader, during 24 s of pauses | 503 for 45 s, and 200 after the correction |
| the same | 65 s of pauses | 404 after 34 s, also after the correction |
| the same | 24 s of pauses, in processes whose clocks had been corrected by 2 minutes after their start | 404 after 31 s, also after the correction |

In the first two, no answer was wrong, and every key ended with 3 copies. Each of the last three ran once.

The fix compared the group's step with the sum of the leader's own steps since its start, within 60 s. But the group's step also includes the time without a leader,
and the sum includes steps that the group has already accepted. The fix's test had neither.

Wrong guesses: that a late drop or pass deletes the copies of a node that has become a member again (the claim of the prefix and the pins exclude it),
that a clock jump shortens a deleted tenant's retention (the root group's clock is monotonic), and that a content type loses a final byte 0x85 or 0xA0 as white space.

Of the earlier open rows, `X-Metadata: null`, the Range beyond 64 bits and Content-Encoding were reproduced again. The others were not run, and no commit after the fourteenth round changes their code.

## The sixteenth round

At `0445ca9` it read `b81473a`, salvage, the checks of incarnations, the scheduler's planning of placement, node states and removals, the gateway's body caches and the Workers KV routes.
It found no loss or wrong answer. It aimed no fault at the checks of incarnations, apart from restarts. Each case ran once.

| target | faults | result |
|---|---|---|
| a key with a TTL of an hour (`b81473a`) | the fifteenth round's three clock jumps | in each, 503 for 45 s, and 200 after the correction |
| a key with a TTL of 10 minutes | an hour of downtime, simulated by a clock offset; all clocks were corrected by 2 minutes just after the start | 503 for that key and for a list throughout 55 s, and 200 for the other keys |
| bulk writes, bulk gets and ranges on 2 gateways, with 18 value sizes up to 1 MiB + 1, and collection every 3 s | 3 kills and 6 pauses of a domain | 7,362 writes; 8,840 bulk gets and 12,118 gets of a range were checked |
| base64 values of bulk puts | up to 2 inserted or replaced characters | 2,148 were accepted and equal to Python's decoding; 1,611 got 400 |
| salvage of 5 killed voters, one of them rolled back, after overwrites and deletes | a flipped bit in each of 10 tables | installed without `--accept-loss`; all 2,892 keys were right |
| the same | 8 tables truncated, and a flipped bit in the other 2 | the same, for 2,909 keys |

Both salvages had intact, short logs, so they do not test a result with lost keys.

The second row is the documented cost of `b81473a`: real downtime now counts after 10 minutes instead of 30 s if the leader's clock has stepped by over 5 s since its start.
The status is critical meanwhile, and names `group confirm-time`.

Wrong guesses: that a bulk get's worker overwrites an earlier key's head with its next lookup, and that the vectorized base64 decoder accepts an invalid character.

Neither of these changes of existing tests hides a fault:

- `4f7ca05` deletes the tests of the page cache with that cache. Absent bodies, closed files, read errors, short reads, damage and the access time keep their checks, which now skip outside ext4 and XFS.
  `TestEveryReadReachesTheDisk` is stricter than the test of duplicates that it replaces. But no storage test still mixed cached and uncached bodies in one batch.
  The new `TestBatchKeepsItsOrderWhenSomeBodiesAreCached` does, and passes.
- `7113fb0` lets `check-quota.py` accept a 403 earlier by 16 bytes for each native put, which is the content type that the manual and `countChargedBytes` count.
  The base of its upper limit is unchanged, and the allowance for unmeasured puts starts earlier by the same bytes.

It also read `4f48e51`. Its 503 is right, because every caller of `findStoredResult` has either sent no commit or knows that none has applied.
