# Overwrites outpace collection (open)

`kb59_overwrites_outpace_collection` is the case that the fix of `KB59` left open.

- **Symptom.** On nodes of 128 MiB, 122 of 200 overwrites of one value of 4 MiB got 503.
- **Cause.** A replaced body is pinned until the next fence, and these puts fill the disks sooner.
- **Failed attempt.** A fence of its own whenever a filling node has lost a quarter of its free space. 128 puts still failed. With one writer, the longest outage fell from 4.5 to 2.5 s, but 308 instead of 440 puts succeeded in 45 s (one run each), so it was not kept.
- **Untried.** Letting a put wait for a collection. It would delay every `storage_full` of a cluster that is full of live data.
