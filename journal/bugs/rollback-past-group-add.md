# A rollback of 3 of 5 voters past a `group add` leaves that group without a leader

A lead from a model's review of the recovery commands, and then shown on real processes, with and without a restart of the other two voters.

**Symptom.** The older groups recovered from the two intact voters. The added group had no leader, and its keys got 503. No answer was wrong.

**The wait is necessary.** The three disks have no replica of that group, so to it they are three lost disks, which is beyond the fault model. They alone may have committed an acknowledged write,
and the other two look the same whether they did or not. Continuing is therefore an operator's decision. `accept-rollback` does not apply, because no witness contradicts any group.

**Remedy.** The three nodes log it. After they were stopped, `declare-lost` gave every group a leader, and all 100 keys were correct in both runs.
