# A shared TypeScript client stalled in Cloudflare's runtime

`typescript_shared_in_workerd` was found by an independent model tester of the clients and the command line.

- **Symptom.** With one client for concurrent requests of a Worker, calls waited 15 or 30 s, and some puts failed.
- **Cause.** A batch joined calls of different incoming requests, but the runtime binds I/O and timers to one of them.
- **Fix.** In that runtime, a batch is sent from a microtask, so only calls of one event share it.
- **Rejected.** No batches in that runtime: `getMany` would exceed a Worker's limit of subrequests.
- **Cost.** Fewer calls are batched there. `getMany` and `Promise.all` still are.
- **Test.** `clients/typescript/test/batch.test.ts`.
