# `KB11`: a delayed write without a deadline applies at any time (open)

- **Found by:** an audit of the code.
- **Symptom:** A write that a proxy delays or repeats, or that wrangler retries, replaces a later write. A repeated `DELETE ?prefix=` deletes later puts.
- **Cause:** Take two histories: a client puts A, puts B, and puts A again; or it puts A and B, and a copy of the first request then arrives. The gateway receives the same bytes at the same times, but must apply the third request in one history and not in the other. So no server can be right in both.
- **Fix:** None is possible without a mark from the client. With only an `Idempotency-Key`, it would need results that are never forgotten. [Marked retries](sdk-retry-applies-twice.md) of a key's write and the project's clients are covered. An independent model reviewer accepted this argument for unmarked writes. An SDK's [delayed first attempt](sdk-first-attempt-undoes-later-write.md) is covered for 150 s.
- **Rejected:** Requiring `X-Write-Deadline`, which would refuse every Workers KV client and plain `curl`. Refusing the writes of closed connections, because a proxy keeps its own open.
- **Tests:** `test/reproductions/exceptions/kb11_unmarked_write_applies_late.py`, which is expected to fail.
