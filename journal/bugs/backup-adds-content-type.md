# A backup and an export added a content type

`backup_adds_content_type` was found by an independent model tester of backup and restore.

- **Symptom.** A key without a content type came back with `application/octet-stream`: from any export, and from a backup if the key changed after its listing.
- **Cause.** Both took the attributes from a get, which returns that default.
- **Fix.** `listedkey.GetItem` takes them from the list entry, and lists a changed key again if its content type is ambiguous.
- **Rejected.** A new response header, which gateways of the previous release lack.
- **Cost.** One list request for such a key. If its value changes between the get and the list 4 times in a row, the next version decides between none and the default, which a get cannot tell apart.
- **Test.** `TestItemHasTheStoredContentType`, `TestExportAddsNoContentType`.
