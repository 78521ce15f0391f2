# The TypeScript client changed a content type

`KB24` was found by a model audit of the code.

- **Symptom.** An unpaired surrogate in `contentType` was stored as U+FFFD.
- **Cause.** Only keys, query parameters and values were checked before encoding.
- **Fix.** The same check covers the content type. Metadata was already escaped by `JSON.stringify`.
- **Cost.** None.
- **Test.** `clients/typescript/test/attributes.test.ts`.
