# An import refused `"encoding": "utf-8"`

- **Found by:** an independent model tester of the clients. [An earlier fix](import-misspelled-field.md) caused it.
- **Symptom:** A file with that field was refused, although other fields are promised to be ignored.
- **Cause:** `encoding` counted as a synonym of `base64`, whatever its value.
- **Fix:** It is ignored if its value names plain text. `base64`, `hex` and unknown values are still refused, because the stored value could be wrong.
- **Cost:** None.
- **Test:** `TestImportRefusesOnlyAnEncodingThatChangesTheValue`.
