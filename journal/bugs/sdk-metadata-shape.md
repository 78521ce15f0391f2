# Flattened metadata was stored in another shape

`sdk_metadata_shape` was found by an independent model tester of the clients and the command line.

- **Symptom.** With cloudflare-go, `{"tags": ["a", "b"]}` became `{"tags": {"0": "a", "1": "b"}}`. The npm SDK's nested arrays and names with a quotation mark also changed.
- **Cause.** Every segment of a form field's name was taken for a member's name.
- **Fix.** A dotted path with the segment `0`, an empty name and an escaped name get 400, which says to send one JSON string.
- **Rejected.** Rebuilding arrays, which would change an object with the members 0 to N.
- **Cost.** Such puts fail. A name with a dot from cloudflare-go is still stored as nested objects, because the request is the same for both.
- **Test.** `TestAmbiguousMetadataFieldIsRefused`.
