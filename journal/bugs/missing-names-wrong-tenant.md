# `missing` named the wrong tenant

`missing_names_wrong_tenant` was found by an independent model tester (area: operations).

- **Symptom.** A deleted tenant's lost key was listed under the name that a new tenant had taken, and the documented remedy would delete the new tenant's value.
- **Cause.** The list used the name, whatever the tenant's state.
- **Fix.** A tenant that is not active is listed by its id.
- **Rejected.** An additional field, which existing scripts would ignore.
- **Cost.** None.
- **Test.** `TestOnlyAnActiveTenantsMissingKeysHaveItsName`.
