# A prefix delete stopped under a low rate limit

`delete_prefix_fails_with_rate_limit` was found by an independent model tester of the clients.

- **Symptom.** At 25 requests per second, `delete-prefix` failed after its first 1,000 keys.
- **Cause.** A page is charged as 1,000 requests, so the next request got 429 for longer than its retries last.
- **Fix.** Both clients read the tenant's limit, and delete at most 10 s worth of it per request.
- **Rejected.** Growing the pages until one is slow: with several gateways, each hides the charges of the others.
- **Cost.** One usage request for a prefix of over 10 keys. If that fails, whole pages are deleted.
- **Test.** `TestDeletionOfAPrefixFitsTheRateLimit`, `clients/typescript/test/delete-prefix.test.ts`.
