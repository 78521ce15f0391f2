# One unreadable block made an index group unsalvageable

`index_group_cannot_be_salvaged`. Found by an independent model tester of the operating procedures.

## Symptom

With the block of the ownership record damaged on every voter, `salvage` refused, and all 3,000 keys stayed unavailable. Another salvage lost 47 keys that `lost-keys.jsonl` omitted.

## Cause

The salvage had no other source for the ownership. And a damaged block of a small table spans all kinds of records, so it hides the older heads together with the references that would name them.

## Fix

- The spans come from the routes of the saved map, without a move number. So the claim yields to any group that has received a span since, and the route repair finds heads outside it.
- Hidden heads and references name the lost keys. With `--accept-rollback`, which already admits older values, such a key keeps its last readable head, unless the log shows a later write to it.

## Rejected

The first attempt only replaced the ownership. The script's 3,000 keys then got 404, and none was listed.

## Cost

A second scan of the stores, only if heads are unknown. A key of which no block and no log entry is readable still cannot be named (`salvage_cannot_name_keys`).

## Tests

`TestSalvageWithoutAnOwnershipRecordNamesOrKeepsHiddenHeads`. The script now loses 63 listed keys.
