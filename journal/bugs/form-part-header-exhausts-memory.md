# `form_part_header_exhausts_memory`

- **Found by:** An independent model tester of the gateway.
- **Symptom:** 4,925 puts with an unfinished part header took a gateway to 3 GiB.
- **Cause:** The multipart reader holds up to 10,000 parsed fields while it waits.
- **Fix:** Its source fails after 128 lines of a part's header.
- **Failed attempts:** Freeing the header once it was complete missed this case.
- **Cost** (not benchmarked): Longer part headers get 400.
- **Test:** `TestOnlyTheLinesOfAPartsHeaderAreLimited`. The script peaked at 382 MiB.
