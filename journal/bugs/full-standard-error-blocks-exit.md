# A node with a full standard error did not exit

- **Found by:** An independent model tester of the [log writer](pipelining-blocks-event-loop.md).
- **Symptom:** A gateway that failed kept running if nobody read its standard error.
- **Cause:** The final error was written directly, and not through the log writer.
- **Fix:** Every role's final error goes through the log writer, and the process waits 5 s for it at most.
- **Failed attempts:** None.
- **Cost** (not benchmarked): The message is lost if the pipe stays full.
- **Test:** `TestFailedNodeExitsAlthoughItsStandardErrorIsFull`.
