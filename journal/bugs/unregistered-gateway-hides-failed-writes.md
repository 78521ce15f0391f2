# An unregistered gateway hid its failed writes

`unregistered_gateway_hides_failed_writes` was found by an independent model tester who reviewed the fixes of the status and the scheduler.

- **Symptom.** A gateway process that never reached the root leader left 200 values with 2 copies under a healthy status.
- **Cause.** The leader knew only of the previous process, which had ended with a final heartbeat.
- **Fix.** Such a process names its incarnation in each store, and storage nodes report it. That is a problem in the status until it registers. If it is replaced, or idle for a minute, every placement group is reconciled.
- **Rejected.** Waiting for the registration, which would stop puts without the root group.
- **Cost.** One map lookup per store request.
- **Test.** `TestUnregisteredWriterCausesAPassUnlessItRegisters`.
