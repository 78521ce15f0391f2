# `reconcile` hung on a paused gateway

`reconcile_hangs` was found by an independent model tester of the clients and the command line.

- **Symptom.** A command that chose the paused one of two gateways never ended.
- **Cause.** Long requests had no stall timeout, and a paused process's kernel answers TCP keepalives.
- **Fix.** During such a request, the client probes the gateway's `/healthz`, and each answer restarts the stall timeout. The retry timeout starts after the first attempt. `range move` is not idempotent, so it ends with an unknown outcome.
- **Cost.** A probe every 3 s. Behind a load balancer, a probe can reach another gateway, so there the balancer must end the connection.
- **Test.** `TestLongRequestEndsOnlyOnASilentGateway`.
