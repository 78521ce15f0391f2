# Previous members collected no garbage

`kb34_previous_member_keeps_garbage` is the last case of `KB34`, which the list of known bugs recorded.

- **Symptom.** During a slow drain, the leaving node kept 1,000 deleted bodies that the members had collected.
- **Cause.** Only members got reconciliation orders, so a previous member freed nothing before the move ended.
- **Fix.** A node's audit, and `certkv reconcile`, also order a collection of the groups of which it is a previous member. That pass has the same fence, pins and two lists, but pulls nothing.
- **Rejected.** Reporting that pass, because the node may be a member again when the report arrives, and would count as holding every body.
- **Cost.** Two more lists per audit and previous member. `certkv reconcile` does not wait for these passes.
- **Test.** `TestPreviousMemberIsOrderedToCollect`, `TestPreviousMemberCollectsWithoutPullingOrReporting`.
