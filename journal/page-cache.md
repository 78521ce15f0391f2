# Storage nodes without the page cache

**Problem.** Tenants share the copy of equal bytes. A get that reached a storage node was 0.1 to 0.6 ms faster if another tenant's get had cached its pages, which breaks I17.
[tenant-isolation.md](tenant-isolation.md#the-page-cache) has the first attempts.

**Decision.** Every read of a body uses `O_DIRECT`. A node keeps bodies of up to 8 KiB in its own memory, by tenant and hash, after that tenant's put or get.
The hash selects one member that caches a body, and gateways ask it first, so the nodes' caches hold no body three times.

| option | outcome |
|---|---|
| No cache at all | Built. Too slow for small values: see below. |
| Serve a page only to a tenant that has recently cached it | Not built. The permission must end before the kernel evicts the page, whose lifetime other tenants extend. Bodies also share pages, which shows where a copy lies. |
| Only a body with one tenant uses the page cache | Not built. Slow repeated gets would show that a second tenant exists. |
| A cache in `MADV_FREE` memory, which needs no size | Not built. It would be a second implementation of `chunkcache`, with a checksum per entry. |
| **A cache by tenant, of 1 GiB** | Chosen. It also replaces the admission rules of [cold-reads.md](cold-reads.md) and the second descriptor of each segment. |

Uniform 1 KiB gets over 400,000 keys, with a gateway cache of 32 MiB and empty leaders' caches, on 6 cores of a busy machine. Two alternating runs:

| | storage µs per get at 10,000/s | at 40,000/s | p50 at 40,000/s, ms |
|---|---|---|---|
| page cache | 31, 33 | 10, 10 | 6, 9 |
| no cache | 78, 97 | 22, 24 | 416, 561 |

## The leak

Two other tenants put and get a value in half of the probes. The prober puts it, and times a get through another gateway. Accuracy of a threshold over 400 probes, in two alternating runs; chance is 45 to 55%.

| | 2 KiB | 20 KiB | 48 KiB | 256 KiB |
|---|--:|--:|--:|--:|
| before | 47, 54% | 78, 77% | 63, 59% | 67, 56% |
| after | 44, 52% | 48, 45% | 51, 50% | 48, 48% |

The index leader's cache answers at 2 KiB, so only `TestEveryReadReachesTheDisk` and `TestCacheServesOnlyTheTenantThatFilledIt` cover that size.

**Costs and limits.** A node uses up to 1 GiB more memory, and starts with an empty cache. A value above 8 KiB that gateways miss is read from the disk even if all data would fit in memory.
A small value is no longer fetched from the gateway's own domain. Caches below the node, such as a disk's or a hypervisor's, the kernel's cache of inodes, and a filesystem without direct I/O are not covered.

## `io_submit` on the event loop

By the kernel's source as remembered, not by a reproduction: ext4 reads a file's extent tree during `io_submit` in spite of `RWF_NOWAIT`. That would stop the loop, and the next garbage collection.

| `cold` at 6,000/s, three alternating runs | storage µs per operation | small get p50, ms | small put p99, ms |
|---|---|---|---|
| before, with the page cache | 242, 226, 233 | 6.6, 5.5, 6.1 | 202, 70, 63 |
| a goroutine submits | 254, 223, 271 | 6.6, 5.0, 6.4 | 95, 93, 109 |
| the loop submits one batch per turn | 210, 215, 200 | 4.9, 5.3, 4.3 | 63, 68, 60 |

So the loop still submits, and the cause is removed instead. Opening a file loads its extent map with `FIEMAP_FLAG_CACHE`, which ext4 then reclaims last. XFS refuses such a read and does not wait.
On any other filesystem, goroutines do all reads. XFS was not run.
