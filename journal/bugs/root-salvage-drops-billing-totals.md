# A root salvage reset request totals and reported no loss

`root_salvage_drops_billing_totals`. Found by an independent model tester of the salvage.

**Symptom.** With one block of totals damaged on every voter, `salvage` printed "Nothing is lost.", and about 97 of 1,500 tenants restarted at 0.

**Cause.** The root group's salvage checked only the map and the tenants for unknown keys.

**Fix.** Unknown totals, last reports and admin results are reported, so the result needs `--accept-loss`.

**Cost.** None.

**Test.** `TestSalvageReportsUnreadableTotalsAndResults`.
