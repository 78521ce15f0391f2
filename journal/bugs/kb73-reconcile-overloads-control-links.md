# Reference lists filled the control nodes' links

`kb73_reconcile_overloads_control_links` (`KB73`) was found by an independent model tester (area: repair).

- **Symptom.** With 240 storage nodes and links of 25 Mbit/s, `certkv reconcile` sent 543 MiB for 185 MiB of lists, failed requests and deposed leaders.
- **Cause.** Hundreds of connections overflowed the link's queue, which then dropped Raft's packets too. Late lists were requested from further replicas, discarded and repeated.
- **Fix.** A control node has at most 128 KiB of large responses to storage nodes unacknowledged, and the connections take turns. While 16 wait, it refuses lists as busy.
  A list that is arriving is neither hedged nor timed out. The script now sends 207 MB of lists, and no list, request or leader fails.
- **Rejected.** Limiting the queued bytes of the process, because the kernel's send buffers take megabytes per connection.
- **Cost.** By calculation, one control node sends lists and maps at no more than 128 KiB per round trip, counted as at least 1 ms.
- **Test.** `TestSlowCallersFillTheSendWindowWithoutBlockingOthers`.
