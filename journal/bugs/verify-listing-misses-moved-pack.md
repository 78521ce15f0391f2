# A listing during a prune made a backup look damaged

`verify_listing_misses_moved_pack` was found by an independent model tester of the fixes to backup and import.

- **Symptom.** `backup verify` reported missing values, and its next run passed.
- **Cause.** Between two pages of the listing, a prune moved values to a pack behind the cursor. No listed pack had disappeared, so nothing indicated a prune.
- **Fix.** After a failure, a new pack also counts as concurrent use: a verification starts again, and a prune reports a busy repository.
- **Cost.** One more listing after a failure. Real damage during a running backup can end as "in use" after three attempts, each of which names the values.
- **Test.** `TestPackThatAListingMissesIsNoDamage`.
