# `result_table_blocks_other_tenants`

- **Found by:** an independent model tester of recovery.
- **Symptom:** After 10.5 million deletes by one tenant, another tenant's puts took 6 s or got 504.
- **Cause:** A full result table refused every write of the group.
- **Fix:** Results are counted per tenant, and a tenant may hold 4 times the free capacity. So the largest holders are refused first, and room remains for the others.
- **Rejected:** A fixed share, which a few tenants together would still exhaust.
- **Cost:** The limit rose by a quarter, to about 1 GiB, so that one tenant keeps its 10.5 million. Each write updates two maps.
- **Tests:** `TestFullShareOfResultsRefusesOnlyItsTenant`.
