# A refused restore blocked `tenant restore`

This bug was found by an independent model tester.

- **Symptom.** `restore --tenant X --tokens` failed while the deleted X awaited its purge, and left a new X that held the name.
- **Cause.** The tokens are imported last, and still belonged to the deleted tenant.
- **Fix.** The restore checks that before it creates a tenant, and names both remedies.
- **Cost.** One listing of the tenants.
- **Test.** `TestRefusedRestoreOfTokensLeavesADeletionReversible`.
