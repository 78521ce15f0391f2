# `late_registration_stops_storage_node`

- **Found by:** An independent model tester of the consensus layer.
- **Symptom:** The kernel retransmitted a dead process's registration, and its successor exited with status 6.
- **Cause:** The root group ordered registrations by arrival. A gateway that missed its heartbeats for 1.75 s had the same fault.
- **Fix:** A request names the epoch of the registration that it replaces. If there is a later one, the leader returns its epoch, and only a running process can repeat the request.
  From feature level 2 on, the state machine repeats the check, which covers two requests in one entry.
- **Rejected:** Probing the address first, since the successor can register between the probe and the commit.
- **Cost:** One more round trip per start.
- **Test:** `TestDelayedRegistrationDoesNotReplaceSuccessor`, `TestOutdatedRegistrationInTheSameEntryIsRefused`.
