# `short_boundary_usage_panic`: a short range boundary ends index leaders

**Found by** an independent model tester of the index.

**Symptom.** `range move --end 19e51200000001` made successive leaders panic at a usage request of tenant `19e51200000000ff`. With another start, that tenant's usage got 503 for good.

**Cause.** A tenant's span ends at its id plus 1, so it also contains the proper prefixes of that number. `getOwnedUsage` and `ListTenantGroups` assumed that each boundary inside the span starts with the tenant's id.

**Fix.** Such a boundary follows all of the tenant's keys, so `getOwnedUsage` counts all of them or none. `ListTenantGroups` compares with the span instead of the prefix.
The report suggested padding the boundary in the admin API. That was not built, because it would not help a route table that already has one.

**Cost.** None measured; neither function is on the path of a get or put.

**Test.** `TestUsageDuringAMoveWhoseBoundaryIsShorterThanATenantID` panics without the fix, and `TestTenantGroupsIncludeARouteThatStartsWithAShortBoundary` fails.
