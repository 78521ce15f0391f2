# `superseded_key_aborts_bulk_retry`: one key stops an SDK's retry of a bulk write

**Found by** an independent model tester of the fix for `KB10`, which caused it.

**Symptom.** The retry of a bulk put of 3,000 keys wrote 995 of them, because one key had recently had the same value and then another.

**Cause.** `WriteMany` stops at the first failure, and the refusal of a superseded retry counted as one.

**Fix.** It continues past such a key, and still answers 504 with that key in `unsuccessful_keys`. No attempt failed, and there is no cost. No independent tester has checked this change.

**Test.** `TestSupersededKeyDoesNotStopTheRetryOfABulkPut` fails without the fix.
