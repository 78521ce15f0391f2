# The gateway's body cache

**Problem.** On `mixed` (200,000 keys, 4.6 GB, 1 GiB of cache) half of the gets missed, although 70% of the values are under 2 KiB and total about 110 MB.
The cache evicted by frequency and ignored size, so one 500 KB body displaced hundreds of small ones.

**Size classes.** Three classes with guaranteed shares (up to 8 KiB: 40%, up to 64 KiB: 40%, larger: 20%), which lend what they do not use.
Strict priority for small bodies was rejected by reasoning: with 2 billion keys, cold small values would push out every hot large one.
The shares were not swept.

Three alternating runs on a quiet machine with 8 server cores, cd6b4d1 against e2ee1ca. The later commit also lets a storage node keep a large
body in its page cache from the second read, and aligns the batches; on a noisy machine the page cache change alone showed no gain.

| | one class | three classes |
|---|---|---|
| hit rate at 40,000/s | 50, 52, 51% | 94, 94, 94% |
| get p99 at 40,000/s | 840, 26, 93 ms | 9.4, 34, 9.7 ms |
| saturation | 57,500, 61,500, 53,400/s | 64,700, 63,400, 64,100/s |

**Wrong guess.** Nine tenths of the misses went away, and only a tenth of the CPU. The misses that remain are the large bodies, which are most of the bytes,
and each missed byte is read, checksummed, encrypted, decrypted, hashed and copied about six times.

**Small bodies in chunks.** With 1.2 million small bodies at 70,000 operations/s, one run each: the gateway took 36.8 µs per operation and 1,242 MiB with
one object per body, and 33.6 µs and 1,052 MiB with the chunked cache that the index already had. Get p99 was worse in that run (55 against 29 ms),
on a busy machine and with the index still compacting. A cache library that packs entries (fastcache) was rejected because it cannot shrink, which lending needs.

**Large puts are not cached.** Filling the cache with 4 MiB uploads was 15% of their profile, all of it page faults. Values above 1 MiB now enter at their first get.

The three trials below ran both variants at the same time ([get-latency.md](get-latency.md) has the method), in operations per CPU second.

**Overwritten bodies.** A hot key's old body kept its high frequency, and stayed cached in place of the new one. A lossy table from key to body now evicts it
at the overwrite, or at the next get if another gateway wrote. Keying the cache by key was rejected by reasoning: a value shared by many keys would be held many times.

| | before | after |
|---|---|---|
| `mixed`, 80,000 keys, 18,000/s | 6,259, 6,136, 6,663, 6,397, 6,130, 6,180 | 6,472, 6,450, 7,274, 6,521, 6,373, 6,404 |
| peers' mix | 11,994, 13,809, 13,173 | 12,106, 13,615, 13,787 |

That is 4% on `mixed` and nothing certain on the peers' mix, where the guess was 13%: misses fell by 40%, but they were only 5% of the bytes.

**Other shares.** If hit rates grow with the logarithm of a class's size, its share should be proportional to the cost of missing all of it, which gives 35%, 20% and 45%.
On `mixed` with 60,000 keys and a 300 MiB cache, eight pairs had medians of 6,027 (kept) and 5,976, and the hit rate fell from 94% to 92%.

**A stricter admission window**, a quarter of the class in place of all of it, was meant to cut the copies that are evicted unread. Six pairs: 5,762 (kept) and 5,767.
