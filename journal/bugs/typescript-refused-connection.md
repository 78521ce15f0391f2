# A stopped gateway turned an absent source into an unknown outcome

`typescript_refused_connection` was found by an independent model tester of the clients.

- **Symptom.** With one of two gateways stopped, about half of the TypeScript client's copies and renewals without a source threw `OutcomeUnknownError`.
- **Cause.** Every network error counts as possibly applied, and the later 404 did not resolve that.
- **Fix.** A [stored 404](import-fails-on-one-gateway.md) is final.
- **Rejected.** Trusting `ECONNREFUSED`: a `fetch` that retries by itself reports it also after an attempt that was sent.
- **Cost.** None. A 400, 401 or 403 after a refused connection is still an unknown outcome.
- **Test.** `clients/typescript/test/stored-result.test.ts`.
