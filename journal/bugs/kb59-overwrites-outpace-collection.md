# Overwrites outpace collection

`kb59_overwrites_outpace_collection` is the case that the fix of `KB59` left open.

- **Symptom.** On nodes of 128 MiB, 122 of 200 overwrites of one value of 4 MiB got 503.
- **Cause.** A replaced body is pinned until the next fence, and these puts fill the disks sooner.
- **Failed attempt.** A fence of its own whenever a filling node has lost a quarter of its free space. 128 puts still failed. With one writer, the longest outage fell from 4.5 to 2.5 s, but 308 instead of 440 puts succeeded in 45 s (one run each), so it was not kept.
- **Fix.** That attempt missed a node whose space was freed and used between two heartbeats, and gateways refused at once from 3 s after a node's first refusal on.
  A node now reports the bytes that puts have stored. Once a filling node has stored more than it has free, the root leader requests a fence and an audit; the delay of the fence is unchanged.
  A gateway waits 7 s for a full node, and starts again once that has stored a body as large as one that it refused.
- **Regression.** That restart of the wait let most puts to a full cluster with a trickle of deletes run into their deadline, and get `unavailable` (`deletes_hide_storage_full`, found by an independent model tester of this fix). A put now also stops 7 s after its own first refusal.
- **Cost.** While puts outpace collection, a node causes a fence about every 2 s, or every 20 µs per body that it holds if that is longer. In a cluster that is full of live data, puts wait during the first 7 s instead of 3 s, and again after each put for which space was freed.
- **Limit.** A put still gets 503 if a collection takes longer than that wait.
- **Test.** `TestNodeThatPutsFillIsCollectedWithoutWaitingForTheNextFence`, `TestPutsWaitAgainOnlyForANodeThatHasFreedSpace`, `TestPutStopsWaitingAlthoughOthersGetFreedSpace`.
