# An applied write exited with 1

`write_exits_1_with_effect` was found by an independent model tester of the clients and the command line.

- **Symptom.** With standard output on a full disk, `put`, `copy`, `renew` and `delete` exited with the status of a refusal.
- **Cause.** `show` and `confirm` returned the output's error unchanged.
- **Fix.** Except in the commands that only read, that error says that the command took effect, and gives status 5.
- **Cost.** None.
- **Test.** `TestLostOutputOfAWriteHasExitStatus5`.
