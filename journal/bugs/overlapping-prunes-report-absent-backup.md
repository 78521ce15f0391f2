# Overlapping prunes failed with a misleading error

- **Found by:** an independent model tester of the tools.
- **Symptom:** One of several prunes failed with "backup ID does not exist, or was deleted". No data was lost.
- **Cause:** Only absent values were checked against the work of another prune, and not absent records, catalogs or tables.
- **Fix:** After any absent object, a prune lists the backups and packs again, and reports a change as "the repository is in use".
- **Cost:** One more listing before a failure.
- **Test:** `TestOverlappingPruneSucceedsOrReportsABusyRepository` runs a prune before each request of another.
