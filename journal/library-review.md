# Reading the code against its libraries

## Problem

About 7,000 lines changed after commit 2840615, which had been read this way. An independent review read the changes against etcd Raft 3.7.0,
Pebble 2.1.7, fasthttp 1.80.0, otter 2.4.0 and crypto/tls of Go 1.26.8, for anything that could lose a put or give a wrong, stale or foreign answer.

## Faults

Each test fails on the earlier code.

| fault | cause and fix | test |
|---|---|---|
| A put could take 9 s plus its authentication, against a promise of 10 s. | The 9 s deadline started again once the value was read, so the waits for authentication and for the tenant's share came on top. Now they count. | `TestWaitsBeforeAnUploadCountAgainstTheAnswerTimeout` |
| Near 16,384 connections, an early put could commit, get 503 and leak its admission. | `ServeConn` counts its calls against `Concurrency`, and a session outlives its connection. Now only the dispatcher applies the limit. | `TestEndingSessionsDoNotCountAgainstTheConnectionLimit` |

## A put of 12.5 s in `TestFullDisks`

It happened once, on overloaded cores, while the storage disks were full and each put retried until its deadline. The first guess, which the message of the
fix still gives, was that the first fault above explained all of it. Aligning the history with the logs showed otherwise:

| time in the history | event |
|---|---|
| 24.55 s | The test starts to kill gateway-0. |
| 24.88 s | The put is sent to it, with an `Idempotency-Key`. |
| 27.4 s or later | The new process listens. |
| 37.40 s | The put gets 503. Only the new process can have sent that. |

So `net/http` sent the request again, as it does for one with that header when a reused connection fails, and the recorded attempt has at least 2.5 s before
the answering process listened. That process took at most 10.0 s. On idle cores the second dial is refused at once, because the gateway is still down. The checker is unchanged.

Other puts did take 11.7 to 12.0 s on a process that had just started, while its gets took up to 4.9 s. That fits the first fault, but the logs cannot
separate the wait for the tenant directory from the wait for a core before the handler starts, which no deadline covers.

## Read without finding a fault

| area | why it holds |
|---|---|
| Hashing during arrival | A failed read ends the connection before the request is served. A body with another hash reaches neither a pin nor the store. |
| Pooled bodies | The cache copies them. Hedges that lose, and bulk gets, recycle nothing. fasthttp closes the operation in `Request.Reset`, after the body was copied or written. Uploads are not pooled, so a queued attachment survives a timeout. |
| Early puts and pipelining | A connection is released only with an empty read buffer, and fasthttp has flushed by then. Input with bytes after the value is never an early put. |
| Store rounds | One mutex hands the write to exactly one of commit and failure. |
| HTTPS | `EAGAIN` is a temporary `net.Error`, so a partial record resumes. A wrong guess was that key updates could hold the polling goroutine: crypto/tls allows 16 in a row. |
| otter | It supports an executor that runs inline. |
| Snapshots as tables | `Ingest` syncs the directory and the MANIFEST, and the new store has no memtable to overlap. The outbox copies a chunk before its buffer is reused. |
| Standby caches | Every replica updates cached heads when it publishes a batch. A fill checks the generation and the key's last modification, and `Restore` clears the cache. |
| Result tables | A table is freed only when group time has passed every result in it, and a search takes the latest. |
| Clock probes, old-term `MsgAppResp` | A probe has commit index 0, and its answer never reaches Raft's read counter. Only the answer to a message of an earlier term is dropped; a higher term still deposes the leader. |
| Reference lists | A seek skips only keys of a listed hash, or keys before the next owned span. Lists share a coverage result only if they have the same snapshots. |

Two throwaway checks found nothing either:

- 96 clients sent pipelined and fragmented puts and gets of 0 to 200,000 bytes for 40 s, over HTTP, TLS 1.2 and TLS 1.3, and reset some connections. The cluster was built with
  the race detector, which also erases recycled buffers, and had caches of 1 MiB. All 84,975 answers were right, with no race. Each gateway ended with 53 goroutines and at most 27 descriptors.
- `jsonstring` and the vectorized base64 and UTF-8 routines agreed with `jsontext` and the standard library on 1.5 million generated inputs each.

## Limits

A value above 32 KiB waits for bandwidth and memory before it is read, for up to 9 s in all, and that still extends its deadline. If the whole value fits into the
socket buffers, its client can wait longer than 10 s after sending it. Counting that wait would leave a large upload no time to commit. This was reasoned, not reproduced.
It was [fixed later](tenant-isolation.md#waits-and-the-response-time).

## Second reading

About 1,900 product lines changed between commits 0495a59 and 813d440, with no change of a library's version. They were read against fasthttp, Pebble's `vfs`
and the documented behavior of the Linux system calls. None of them calls Raft. The reading found no fault.

| area | why it holds |
|---|---|
| `preadv2` with `RWF_NOWAIT` | It may return a short count, `EAGAIN` or `EOPNOTSUPP`, and on Linux 5.9 and 5.10 a false 0. Anything but the full length falls back to `ReadAt`. |
| `cachestat` | It also counts a page whose read is still in progress, which `RWF_NOWAIT` then refuses. Any error means "not cached". |
| `F_SETFL` | It replaces all changeable flags, so `O_NOATIME` and `O_DIRECT` are added to the result of `F_GETFL`. Without permission for `O_NOATIME`, the unscheduled read is not used. |
| Bodies streamed from the page cache | The stream holds a reference to its file, and the store never truncates or reuses one, so deletion and compaction cannot change the bytes. A stale or damaged page fails the gateway's hash check. Repair never uses this path. |
| Streamed attachments | The frame's header has the length, and a short stream ends the connection, so no later frame is misread. `Release` runs once: after the write, when the queue closes, or when the push fails. |
| Socket transfers in pieces | The kernel reports a connection's error once. If it follows a partial count, the next read gives EOF and the next write `EPIPE`, and every reader knows the length that it expects. |
| `SIOCINQ` before closing an idle connection | The caller owns the connection by then, so the descriptor cannot have been reused. |
| `SO_BINDTOIFINDEX` on the listener | If the kernel refuses it, connections are served until the drain ends. |
| Spare log files | A rename is durable only after the directory's `fsync`, so a spare is not written before that. A spare whose publication failed stays listed, and `OpenReadWrite` creates it again if the rename had happened. |
| Bulk responses | `copyBodyStream` calls `WriteTo` after the handler has returned. The segments refer to cached or unpooled values: a fetched buffer is recycled only when an encoded copy replaces it. |
| Bulk requests | The body's pooled buffer is recycled after decoding. Keys, values and metadata are copies. |
| Leaving a shared fetch at a deadline | The fetching request holds a reference until it closes, so the buffer outlives the fetch. A waiter reads the result only after `ready` is closed, and the last user only under the mutex that the fetcher released. |
| Surrogate pairs | An invalid unit is negative and fails the same range check as an unpaired one. 12 input bytes give 4, so the output never overtakes the input. |

After a failed directory `fsync`, `TruncateBefore` renames the next file before it syncs again. A file system that reordered two renames in one directory could then
leave a gap after a power loss. The log would be set aside as damaged and the replica rebuilt from its peers, which costs time and no data.

## Requests served on a connection's reader

The commits that fetch small bodies before their handlers run, and that write replies from an RPC connection's reader, were read in the same way, without finding a fault.

| area | why it holds |
|---|---|
| Writing inside `tls.Conn.Read` | The reader holds only the input half's mutex, and crypto/tls takes the two in the same order for its own alerts. |
| A reader that blocks in a write | A client's reader never waits for its writer, so the write ends or reaches `TCP_USER_TIMEOUT`. |
| Held replies | Every read from the kernel, and every wait for attachment memory, first writes them or wakes the writer. |
| Early fetches | `Timer.Stop` gives the second completion to exactly one of the response and the hedge timer. The result channel has a slot for every source. |
| `slices.DeleteFunc` over prefetches | It calls its function once per element, which matters because a started fetch may finish on another goroutine at once. |

A cluster built with the race detector served 44,648 mixed requests through a cache of 1 MiB, while storage and control nodes were paused in turn for 1.5 s.
There were 172 hedges, and no race, error or wrong answer.

## Third reading

The event loop, asynchronous I/O, send windows, caches, log archive and backups of `33f4980..897f00c` were read for their use of libraries and system calls.
Linux's `fs/aio.c`, minio-go 7.4.1, Raft's `log.go` and Pebble's `vfs` were compared in source. The reading found one kind of fault, which [the eleventh audit](safety-audits.md#the-eleventh-round) reproduced:
minio-go reports any 404 without an XML body as `NoSuchKey`, and accepts an HTML page with status 200 as a stored object.
A backup now confirms an absence, and its own packs, with a listing.

| area | why it holds |
|---|---|
| `IOCB_CMD_FDSYNC` | A kernel worker calls `vfs_fsync` on the same open file, so the completion has the result of `fdatasync`, and any but 0 takes the disk out of service. The kernel requires zero flags, address, offset and length, which the block has. A refused submission falls back to the blocking call. |
| Completions through an eventfd | Each completion gives an edge after it is in the ring, and one `io_getevents` has room for all 64 slots. |
| Closing the queue | It abandons callbacks, but every handler and background task has ended before the loop closes. `Store.Close` uses the blocking sync. |
| Direct zero fill after a buffered write | Its error is ignored, but a failed writeback of the records is still reported to their own sync. |
| `F_DUPFD_CLOEXEC` for the descriptor table | It takes the lowest free descriptor from its argument on, so unlike `dup2` it closes no connection. |
| Expired frames | A frame is skipped whole, before crypto/tls has any of its bytes, so its `CodeUnavailable` is true. The upload's buffers are not recycled after a failed call. |
| A timeout below `tls.Conn.Write` | crypto/tls would fail every later write, so the transport keeps the rest of the record and reports success. `Flush` precedes the next write. |
| Edge-triggered epoll | A full read, a hangup or input buffered in crypto/tls rearms the descriptor at its release. |
| No entries while an archived segment loads | Raft treats a short result as its size limit, appends no unstable entries to it, and sends at most an empty `MsgApp`. A damaged file fails its checksum, and the follower gets a snapshot. |
| List cache fills | A fill is registered before its Pebble iterator is opened, and replays the later changes in order. A restore or a rewind of group time voids it. |

A gateway built with the race detector served 3,042 fragmented, pipelined requests over HTTPS, with values of up to 9 MB, to clients that stalled or disconnected. There was no race or wrong answer.
