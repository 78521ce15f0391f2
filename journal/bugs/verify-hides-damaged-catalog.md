# A verification was silent about a damaged catalog

- **Found by:** an independent model tester of the tools. [An earlier fix](damaged-catalog-blocks-restore.md) caused it.
- **Symptom:** With a flipped bit in one copy of the catalog, `backup verify` printed nothing about it.
- **Cause:** It read the catalog as a restore does, which uses the first intact copy.
- **Fix:** It reads both copies, and names a damaged one. It still passes, because the backup can be restored in full.
- **Cost:** Two more reads.
- **Test:** `TestVerificationNamesADamagedCopyOfTheCatalog`.
