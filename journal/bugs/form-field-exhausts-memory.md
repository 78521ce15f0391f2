# `form_field_exhausts_memory`

- **Found by:** An independent model tester of the gateway.
- **Symptom:** 17 MiB of multipart input took a gateway to 3 GiB.
- **Cause:** Each component of a field's name allocated a map before any limit applied. The fields of a request's header grew similarly.
- **Fix:** A lower bound of the encoded size is checked before each allocation. A request has at most 128 header fields, and a large header is freed after its handler.
- **Failed attempts:** None.
- **Cost** (not benchmarked): More fields get 400. The first version of that limit applied only after parsing, and is the likely cause of `refused_headers_delay_tenants`.
- **Test:** `TestDeepFieldNameIsRefusedBeforeItTakesMemory`, `TestHeaderFieldsAreLimited`. The script peaked at 390 MiB.
