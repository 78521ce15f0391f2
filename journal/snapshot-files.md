# Replacing a voter of a large group

## A scrub at the budget's floor

In a [rehearsal](offline-fill.md), two replacements had not begun their snapshots after 66 s, with 84 MB each. A killed follower of a filled group reproduced that: with under a quarter of the cores idle,
`certkv_control_background_share` stayed at 1/32 on both remaining voters. The scrub before the snapshot then had 1/64 of the cores, and a quarter of that while they were saturated. With idle cores, the same code replaced a voter of 10 million keys in 67 s.

| option | verdict |
|---|---|
| The urgent priority | Only twice the floor, and at normal thread priority (reasoned). |
| A fixed quarter of the cores | A small store would be copied in the burst that [failed requests](background-bursts.md) before (reasoned). |
| **A floor that doubles every 4 s, up to a quarter of the cores** | A small store is done before its floor matters. |

With 700,000 keys, all processes on 2 cores and 8,000 requests/s, the voter had its snapshot 64 s after the kill, of which 12 s were the detection. Beside it, the old code had not begun the transfer after 120 s (one run each).

**Wrong guess:** that the floor was the only limit. On cores that are 92% busy, a thread of low priority gets 0.2 cores whatever its share, and 10 million keys were still being scanned after 130 s. That is intended: requests come first.
