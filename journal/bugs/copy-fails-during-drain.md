# `copy_fails_during_drain`

- **Found by:** an independent model tester of recorded histories.
- **Symptom:** With one storage node draining and another dead, over a third of the copies of intact values got 503.
- **Cause:** A copy only asked the members to renew their receipts, and the new member had not pulled the body yet.
- **Fix:** Such a copy fetches the body, and stores it as a put does.
- **Cost:** Only those copies move bytes and reserve memory.
- **Tests:** `TestCopyStoresABodyThatTooFewMembersHave`.
