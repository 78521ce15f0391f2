# `node_remove_succeeds_without_removal`

- **Found by:** An independent model tester of the fix of `removed_voter_blocks_rejoin`.
- **Symptom:** `node remove` of a stopped voter succeeded, but the node was only drained, and its credentials still worked.
- **Cause:** That fix proposed the drain as the request's first command. A later attempt skipped it, so the removal got the same request id, and was ignored as a repetition.
- **Fix:** The drain has an id of its own.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `TestRemovalAppliesAfterAnEarlierAttemptHasDrained`.
