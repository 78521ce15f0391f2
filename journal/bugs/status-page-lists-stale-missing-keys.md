# `status_page_lists_stale_missing_keys`

- **Found by:** An independent model tester of the clients and the operator's tools.
- **Symptom:** Two keys shared a lost body, and one was overwritten. The page kept naming it as lost.
- **Cause:** The list was read again only when the number of missing bodies changed.
- **Fix:** The list also expires after 60 s, or 10 times the duration of its scan if that is longer.
- **Failed attempts:** None.
- **Cost:** While bodies are missing, an open page repeats the scan, for at most a tenth of the time. The list can be that old.
- **Test:** "the missing keys are listed again while the number of bodies stays the same" in `statuspage.test.js`.
