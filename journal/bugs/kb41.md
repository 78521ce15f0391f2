# `KB41`

- **Found by:** A review of an earlier release.
- **Symptom:** Connections that began to wait at once could use the reserved descriptors for 2 s.
- **Cause:** A wait duplicated its descriptor without a check, and only a periodic pass evicted.
- **Fix:** A wait acquires its descriptors first, and a shortage starts the eviction at once.
- **Failed attempts:** None.
- **Cost** (not benchmarked): A system call and a mutex at a request's first wait.
- **Test:** `TestConnectionsThatBeginToWaitLeaveTheReservedDescriptors`.
