# A group in another cell received only an empty range

`added_group_gets_no_keys`. Found by an independent model tester of the index.

## Symptom

With two cells and one large tenant, `group add` moved no key, and no further move started.

## Cause

A move between cells drops partial tenants from its span. That left only the empty range before the tenant, after which the new group no longer counted as unused.

## Fix

From feature level 2, the planner asks the source for a key in the trimmed span, and otherwise moves the whole suggestion.

## Cost

One short scan per move between cells.

## Tests

`TestUnusedGroupInAnotherCellGetsKeysOfTheOnlyTenant`.
