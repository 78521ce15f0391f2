# `metadata_escapes_block_event_loop`

- **Found by:** An independent model tester of the gateway.
- **Symptom:** Refused puts with 8,000 escapes delayed another tenant by up to 15.8 s.
- **Cause:** A regular expression and a JSON decoder per escape took 5 ms of the loop per header.
- **Fix:** One pass decodes the header, unless it cannot fit in any case. In a backlog of 50 ms, tenants take turns in smaller chunks, also with batched operations.
- **Failed attempts:** None.
- **Cost** (not benchmarked): Batched operations wait in such a backlog.
- **Test:** `TestEscapesCostNoAllocations`, `TestOtherTenantPassesABacklogOfSlowRequests`.
