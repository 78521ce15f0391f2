# `scrub_panics_after_interrupted_start`: a scrub dereferences a nil MANIFEST

**Found by** an independent model tester of the consensus layer, in 7 of 9 runs with random kills.

**Symptom.** After a SIGKILL during a start, the next start succeeded, and the first scrub before a flush ended the node with a panic.

**Cause.** Only a sync of the MANIFEST set `Store.manifest`. Pebble writes a MANIFEST at an open only if it replays a log file, and the killed start had flushed the old log without creating a new one.

**Fix.** `openStore` sets the pointer to the MANIFEST that it has just verified. A nil check in the scrub would have skipped that file's verification. No attempt failed.

**Cost.** None.

**Test.** `TestScrubKnowsTheManifestOfAStoreThatOpenedWithoutALog` fails without the fix.
