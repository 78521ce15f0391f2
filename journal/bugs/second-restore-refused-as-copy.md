# `second_restore_refused_as_copy`

- **Found by:** An independent model tester of the fix of KB27.
- **Symptom:** Two control nodes were restored at new addresses, one after the other, and the second was refused as a copy of the cluster.
- **Cause:** The first reused its predecessor's generation and won the tie of random ids. The second's backup listed that predecessor, which made two forks.
- **Fix:** The first process at an address draws its id from the lower half, and a restart from the upper. The restored node loses the tie, and takes a higher generation.
- **Rejected:** Counting fewer forks, which would admit more copies.
- **Cost:** One more rejoin. The tie stays random if the predecessor was itself the first at its address, or ran an earlier release.
- **Test:** `TestTwoDomainsAreRestoredAtNewAddressesInTurn`.
