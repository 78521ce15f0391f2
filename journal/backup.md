# Backup and restore

**Problem.** A bad deploy deleted 11,000 keys in 1.6 s, and replicas cannot undo that. `export` covers one tenant and copies everything each time.
All figures are from a shared machine with a load average of 25 to 100 on 32 cores.

## Through the public API

An admin token with `X-Tenant-Id` lists, gets and puts. That inherits linearizable reads, the second lookup after a collected body, certified puts and retries.
Reading storage nodes directly would be a second path for all of these, and temporary tenant tokens would outlive a crash; neither was built.
The price is one request per value. Large values take as long as a plain copy, but values of 1 KiB take 17 to 30 times as long, which misses the goal of 2.
The clients' batches alone did not close that.

200,000 values of 1 KiB on the default local cluster, with 6 cores for the nodes, 3 for the command and one disk that other work shared. Each round ran both programs and the plain copy:

| | round 1 | 2 | 3 | ratio to the plain copy |
|---|---|---|---|---|
| backup before | 7.9 s | 9.4 s | 7.9 s | 7 to 12 |
| backup now | 2.5 s | 3.6 s | 2.3 s | 2.1 to 3.8 |
| one plain copy | 0.66 s | 1.09 s | 1.07 s | |
| restore before | 26.8 s | 14.8 s | 11.8 s | 12 to 17 |
| restore now | 8.1 s | 9.7 s | 6.9 s | 5 to 10 |
| three plain copies | 1.58 s | 1.24 s | 0.72 s | |

A backup spent 39% of its CPU time on three lookups per key in the index's memtable, two of them serial. It now keeps its own recent hashes in memory, and flushes the index after loading it.
That and 1,024 gets in flight instead of 128 took one profiled run from 11.3 to 4.3 s. Reusing the pipeline's goroutines then removed stack growth, 12% of the profile. A restore gains from 4,096 puts
in flight instead of 512, since each waits for two paced commits. The changes were not timed one by one.

Both still miss the goal. A backup costs the command 28 µs and the cluster 16 to 21 µs per value. A restore is bound by the cluster's 170 to 190 µs per put, which is 6 s on 6 cores;
only ingesting whole tables and segments would avoid that, as a second write path. An increment with 1% of the values changed grew the repository by 1.05%.

## Pruning without a lock

A lock must be broken after a crash, and a process that had only paused then deletes what a new backup needs. Instead, a backup writes its record and then
reads the retirements; a prune writes its retirement and then reads the records. Names are never reused, so a late delete is harmless. A paused backup whose
record was deleted can publish only a manifest that belongs to nothing. Manifests are created conditionally, so of two processes with one part the later cannot
replace the manifest with one whose packs were pruned.

`exclusion_test.go` stops each operation before each of its requests. Removing any of the four safeguards fails it. At first, removing the check of one prune
against another went unnoticed: a loss needs two copies of a value, and prunes that prefer different ones. That is now a test.

## No checkpoints and no chain

Packs deduplicate a repeated run, so a checkpoint would save only the listing. With the content type in list entries, an increment needs no previous backup.
At first each backup had all heads, at 35 bytes each: an increment of 1% wrote 1.0% for values of 1 MiB, and 4.1% for 1 KiB. Content-defined chunks of heads would not
help, because 1% of random changes touches every chunk of useful size. A chunk is now a shared base and one delta, both stored as bodies in packs, so pruning needs no new rule.
With 1% of 40,960 heads changed, a test requires under 2% of the heads' bytes. The limit of a delta, 15%, is calculated and not measured: 1/n + n/200 is least near n = 14.

The index from hash to pack is a temporary Pebble store. With 3 million values a lookup took 12 µs of CPU time, so lookups run in 8 concurrent batches.
`verify` took 26 to 46 s there. With 12 million it had marked 8.3 million keys when it was stopped after 3 minutes, in 970 MB. At billions of values this
needs many hours; a persistent index or an external merge join would be the next step.

## Versions

A new cluster counts from 1 again. A floor from the backup's highest version is not enough, because the old cluster went on issuing versions, and a later
`declare-lost` assumes that versions are within the cluster's generation. So a restore raises the generation above the backup's, and the existing route
repair hands it to the groups. Its number includes the time, which separates two restores of one backup.

Wrong guess: that a cluster never repeats its own versions. Each index group counts by itself, and a restored tenant's new id can route to a group that is behind: version 22 came back as 2.
After a rollback of all disks, an unchanged id repeats versions too. So every restore asks for a route repair, which gives every group the highest version. A new generation would also do, but there are only about 1,000, and `declare-lost` needs them.

Wrong guess: that token ids are unique across clusters. Every first admin token has the id `initial`, so the restored one was dropped as a repetition. It is now renamed.

## Default rate

p99 of small gets in ms, beside 3,000 requests/s of `mixed` with 15,000 keys, on 6 server cores:

| backup's requests/s | run 1 | 2 | 3 | 4 | 5 | median ratio |
|---|---|---|---|---|---|---|
| none | 19.8 | 17.7 | 9.3 | 14.9 | 15.0 | |
| 1,000 (chosen) | 29.1 | 22.5 | 11.6 | 16.6 | 16.4 | 1.24 |
| 2,000 | 50.9 | 31.7 | 9.2 | 28.9 | 13.1 | 1.80 |

## Measurements

Three runs each, without limits. The local cluster, the command and the repository shared 8 cores and one disk of a machine that was busy with other work.
The plain copy is `dd bs=4M conv=fsync` of one file with as many bytes; for a restore, three at once, as the cluster writes three copies.

| | 400 values of 1 MiB | 100,000 values of 1 KiB |
|---|---|---|
| first backup | 0.7 to 1.1 s | 5.3 to 7.8 s |
| plain copy | 0.9 to 1.4 s | 0.3 to 0.4 s |
| restore | 1.4 to 2.4 s | 7.0 to 9.1 s |
| three plain copies | 1.4 to 1.9 s | 0.3 to 0.4 s |

With the deployment's sizes (`large`, 8,000 values, 732 MiB; 6 cores for the nodes and 10 in all), a backup took 1.55, 0.90 and 0.84 s against plain copies of 0.88, 0.83 and 0.80 s,
and a restore into a new cluster 2.61, 2.23 and 2.90 s against 1.40, 1.35 and 2.34 s for three. Both are within the goal of 2.

Small values are bound by one request each. Every backup lists all keys. It writes about 35 bytes for each that has changed since its base.
At the default limits, beside 3,000 requests/s, the p99 of small gets rose by 9 to 46% in five pairs of runs, with a median of 24%.

Each command that handles values first reads 36 bytes per stored value, and builds an index of them in `--scratch-dir`. Allow 200 bytes per value there, on an SSD.
Memory holds fixed buffers, the tenants and one entry per 16 MiB pack: `verify` used 0.8 GB with 3 million values, and 1.0 GB in the first 3 minutes with 12 million.
Larger repositories were not run.

The S3 repository was tested with SeaweedFS.

## A repository that answers wrongly

An audit lost data in two ways. During a 1 s unmount, packs went to the directory below the mount point, and the backup was complete without 64 of 200 values.
And one 404 of a proxy made a complete backup look unfinished, so a prune deleted it. Now a directory stays open for the whole command, a bucket's 404 needs a listing that agrees,
and a backup and a prune each find what they wrote before they rely on it. `test/backup/proxy_test.go` answers each request in turn with a proxy's page.
It found a third way: the library parses an HTML page as an empty listing, so a new backup got the number 1 and counted as the oldest.

## Encryption

| question | options | choice |
|---|---|---|
| Can a backup run with the public key alone? | Keep the packs' tables and the manifests in plaintext; or require an identity | An identity. The tables have the values' hashes, with which a guessed value can be confirmed, and a backup also reads the previous key lists. |
| To whom is an object encrypted? | The recipients; or a key of the repository, which is encrypted to them | The repository's key. Every header then has one length, so a listing gives the plaintext sizes. Two copies of it are kept, because its loss is that of everything. |
| How is a range read? | `age.DecryptReaderAt` on one file per object; or a series of small files | The series. That reader needs the header and the last chunk first, so a range costs three requests, and a truncation or one damaged header loses a whole pack. |

Segments are not bound to their position or object, so encryption gives secrecy only. Values are still verified by their hashes.

5,000 values with 395 MiB, to a directory, alternately, on a machine with a load of 150: a backup took 2.6, 2.1 and 1.9 s without and 3.0, 3.0 and 2.6 s with encryption; a verification 1.0, 1.0 and 0.8 s against 1.6, 1.7 and 1.5 s.

**Unexplained:** `backup verify` once failed on a damaged encrypted repository after the backup that should have repaired it, and its message was not kept. Reading the code found no cause, and it has not recurred:

| attempt | cases |
|---|--:|
| the manifest cut to each length around its age header, in one process | 300 |
| a bit flip or truncation at a random offset of a random object, with values of random sizes; then verify, backup, verify, prune, verify | 3,000 |
| the same steps and a restore with the command line on a real cluster, for four kinds of damage of each object | 640 |

Damage of `certkv-repository` is not counted: every command then fails, and names the remedy.
