# A continued transfer repeats no put

## Problem

The checkpoint of an import was one number: the finished prefix of its input. Up to 1,024 puts finish behind a slow one, and 128 are in flight at a kill.
A continued import repeated them all. In `continued_import_repeats_finished_puts`, that undid 20 deletes and 20 overwrites with exit status 0, in 3 of 3 runs, one without a kill.

A restore had no checkpoint. Its puts are conditional, which had been taken for safe, but "absent" is also what a deleted key looks like:
in `continued_restore_revives_deleted_keys`, 33871786 brought back 145 of 145 deleted keys and exited with 0.

The hard case is a put whose reply the process never recorded. If its key is now absent, no read can tell "never applied" from "applied, then deleted".
Only the cluster's stored result can, and only for 89 s.

## Options

Only the chosen ones were built; the others were reasoned.

| option | verdict |
|---|---|
| Log each acknowledged index | Passes the first script, but still repeats the puts in flight at a kill: 62 of 1,108 deleted keys returned with 33871786 in `killed_import_resolves_its_puts`. |
| Put with `If-None-Match: *` | Protects overwrites, but not deletes, and an import must replace older values. |
| Sync an intent before each put | Exact after a power loss, but adds an fsync to each put's latency, and throughput is concurrency divided by latency. |
| Reserve blocks of indexes with a sync, and name all that are unacknowledged | Safe, but every kill leaves thousands of unsent records for the user to decide. |
| **Chosen:** synced reservations, and unsynced lines before and after each put, with its [retry token](bugs/paused-client-repeats-expired-call.md) | After a kill, only the puts in flight are in doubt, and a prompt continuation resolves them exactly. |

The unsynced lines are trusted only if the line before them, the kernel's boot id, is present and current. Otherwise the whole reservation is in doubt:
twice the records of the last second, and at least 1,024. Tokens are then dropped, because a lost line may have had a later one: a put by hash that
had got 404 would get it again, and permit a second upload.

A record in doubt whose key has its content is finished. Any other is named, and needs `--put-unknown`.

The snapshot's rename was not followed by a sync of its directory; it is now. A failed write stops the transfer if a file exists, because a stale checkpoint would repeat puts silently.
A directory that gained a file between the check and the puts shifted all later indexes, so each record's key is now compared with that of the check.

A restore gives each chunk 16,384 indexes. With a dense count, a chunk that only one of two runs can read would shift the rest.
It exits with 1 whenever a finished key would need another put. It raises the versions itself, so the import's test for a loss does not apply.

## Cost

Alternating runs against the default local cluster, on 32 shared cores at a load average of 41, with 0.3% steal. Wall time in seconds, and the command's CPU time in parentheses.

| input | 33871786 | with the log |
|---|---|---|
| import, 100 values of 300 bytes; median and range of 9 | 0.066, 0.045 to 0.098 (0.04) | 0.060, 0.044 to 0.077 (0.04) |
| import, 100,000 such values | 19.4, 19.5, 13.1, 19.9 (5.6 to 6.7) | 20.6, 20.1, 12.2, 19.0 (6.9 to 8.9) |
| import, 12 values of 12 MiB | 0.78, 1.01, 0.67 (1.3) | 1.13, 0.76, 0.88 (1.3 to 1.4) |
| restore, 10,000 values of 300 bytes | 0.53, 0.57, 0.64 | 0.62, 0.53, 0.61 |

Wall time is equal within the noise, on a cluster that the load had slowed. The command's CPU time rose by about 20 µs per small record; it was not profiled.
A second `write` per record and the token are the suspects. Combining concurrent appends into one call was not tried.

## The boot id moved into the snapshot

At first the boot id was appended after the snapshot's rename and the directory's fsync. A SIGKILL during that fsync left a file without it, which reads as a power loss.
On a busy disk, `killed_import_resolves_its_puts` once ended with 4,133 records not put and exit status 1, which fits a whole reservation in doubt; a concurrent reader then showed that state of the file.
Both lines now go into one rename. The price: a filesystem that drops unsynced appends without a reboot, as after a forced unmount, is no longer noticed by the missing boot id. That had worked only until the kernel wrote the line back.
