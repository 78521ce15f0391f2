# The health was critical for a moment after a control node was declared dead

- **Symptom.** 0.3 s after the node became dead, the status said for 0.7 s: "too few storage nodes have confirmed the history of the root group's leader; start the storage nodes".
- **Wrong guess.** That the replacement briefly left a group with voters in too few domains. Polling every 20 ms showed the real reason.
- **Cause.** The replacement of the voter starts a new term of the root group. Each term's history is unconfirmed until the storage nodes' next heartbeats, and every cluster-wide problem counted as critical.
- **Fix.** In the first 5 s of a term that problem has its own text and is degraded. It stays critical later, without a leader, and after a restart of all control nodes, when tenants get 503.
- **Rejected.** A rule from the nodes' states alone has no bound on how long it hides a history that is never confirmed.
- **Test.** `TestUnconfirmedHistoryIsNotCriticalForANewLeader`.
