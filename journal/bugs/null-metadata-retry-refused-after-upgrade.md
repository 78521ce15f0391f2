# `null_metadata_retry_refused_after_upgrade`

- **Found by:** An independent model tester of the upgrade.
- **Symptom:** A put or copy with `X-Metadata: null` that had taken effect through 77eb4b2 got 422 when it was repeated at a new gateway.
- **Cause:** The new gateway removed `null` before it computed the request's fingerprint, and 77eb4b2 does not.
- **Fix:** It is removed after the fingerprint.
- **Failed attempts:** None.
- **Cost** (not benchmarked): None.
- **Test:** `TestNullMetadataCountsInTheFingerprintAndIsNotStored`.
