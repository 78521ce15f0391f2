# An import failed when one of two gateways did

`import_fails_on_one_gateway` was found by an independent model tester of the clients and the command line.

- **Symptom.** With new values of at least 1 KiB, a killed or paused gateway ended the import with status 5.
- **Cause.** The retry of a put by hash got 404, which did not exclude an effect of the first attempt.
- **Fix.** The index now stores that 404. A gateway marks a stored 404 of a copy or renewal with `X-Result-Stored`, and both clients take it as final.
- **Rejected.** Trusting every 404, which a gateway of the previous release does not store.
- **Cost.** Before feature level 2, the outcome of a copy stays unknown.
- **Test.** `TestOnlyAStoredAbsenceResolvesAnUnknownOutcome`, `TestStoredAbsenceIsMarked`.
