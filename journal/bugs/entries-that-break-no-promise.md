# Known entries that break no promise

Each came from the project's own audits or notes. None was changed.

| entry | why it breaks no promise |
|---|---|
| KB8: the last copy is lost through wrong domain labels, `node remove --force` or disk loss in two domains | The requirements acknowledge a put at 2 domains and promise to survive the loss of one. No process can observe which machines fail together, and `--force` exists to give up copies. |
| KB9: `declare-lost`, `accept-rollback`, `--accept-loss` and salvage lose data | Each follows a loss beyond one domain, shows what it gives up, and needs consent. The alternative is a permanent outage. A loss beyond what the command shows is a bug of its own. |
| KB36: a control node exits on a failed fsync, a full disk at its start, a removed directory or a later release's command | The documents promise this exit, and a crash is in the fault model. Continuing could acknowledge entries that are not durable, or compute another state. |
| KB45: revoked tokens return after `accept-rollback`, `declare-lost` or a restore with `--tokens` | The record of the revocation is what was lost, or the operator asks for the older tokens. The manual says so at each command. |
| KB48: nodes are trusted, and stored data is not encrypted | Neither the requirements nor the documents promise otherwise. |
| KB56: one tenant's flood raises the others' p99 about fivefold | It misses a performance target. The promises are that others get no 429 and are not blocked, and the measured p99 was 19.5 ms. It stays in the README's limits. |
| KB70: what the simulation omits | A gap in the evidence, not an observed fault. The fault tests and `test/reproductions` cover RPC, HTTP, tokens, quotas, full disks and `accept-rollback` on real processes. |
| KB71: what no soak has covered | Likewise. No soak of hours has run since. |
| KB72: the required size was never run | The promise of 2 billion keys and 180 TB is extrapolated from 102 million keys, as `docs/capacity.md` says. It is unproven, not shown to be broken. |

KB42, a clock beyond the end of the certificates, does break the promise that a wrong clock never blocks writes.
