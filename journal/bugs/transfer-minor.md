# Three smaller faults of import and export

`transfer_minor` was found by an independent model tester of the clients and the command line.

- **Symptom.** An export did not continue past non-ASCII metadata. An import failed under a rate limit of 20. A directory import wrote keys before it found an unreadable file.
- **Cause.** Metadata was compared as bytes. 128 calls competed for the rate limit, so some got only 429 for 30 s. The check did not open the files.
- **Fix.** Metadata is compared as normalized JSON. The [window](slow-link-transfer.md) lowers the concurrency, and repeats a rate-limited request while others succeed. The check reads every file.
- **Cost.** A directory is read twice.
- **Test.** `TestRecordMatchesMetadataInAnotherSpelling`, `TestRateLimitIsFinalOnlyIfNoRequestSucceeds`, `TestCheckOfADirectoryFindsAnUnreadableFile`.
