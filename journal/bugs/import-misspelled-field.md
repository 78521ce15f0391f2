# An import dropped a misspelled field

This part of `KB25` (`ignored_write_input`) was found by a model audit of the code.

- **Symptom.** A record with `expirationTtl` or `ttl` was stored without an expiry.
- **Cause.** Unknown fields are ignored, as in wrangler.
- **Fix.** The check refuses a name that differs from an optional field only in case, separators or up to two letters, or is a common synonym. Its message has the line and the right name.
- **Rejected.** Refusing every unknown field: the manual promises that files with other fields are accepted.
- **Cost.** A file with such a field must be edited.
- **Test.** `TestImportRefusesOnlyMisspelledFields`.
