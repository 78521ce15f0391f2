# Imports and exports failed on a slow link

`slow_link_transfer` was found by an independent model tester of the clients and the command line.

- **Symptom.** At 1 Mbit/s, both ended with "no progress for 15s" within their first 11 keys.
- **Cause.** 128 calls had 4 MiB in flight, and a batched call saw no progress before its own frame.
- **Fix.** Both clients count each part of a batch's response as progress of its waiting calls. Import, export and restore limit their bytes in flight with `pipeline.Window`, which grows while requests take under 2 s and shrinks otherwise. An export of 9 MB then took 76 s, the link's limit.
- **Rejected.** Counting written bytes as progress: socket buffers and proxies accept megabytes at once.
- **Cost.** A transfer starts with 16 KiB in flight, which doubles per round trip. On a shared machine, a restore of 20,000 small keys took 0.93 to 0.96 s, and 0.75 to 1.08 s before (3 alternating runs each).
- **Test.** `TestSlowBatchDoesNotStallItsLaterCalls`, `TestWindowKeepsRequestsOnASlowLinkFromTimingOut`.
