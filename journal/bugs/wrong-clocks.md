# Wrong control clocks expire keys early (KB1, KB2, KB18, KB37)

`kb1_wrong_clocks_count_as_downtime`, `kb2_clock_step_expires_keys_early`, `kb18_wrong_expires_at` and `kb37_corrected_clock_delays_expiry`.
Found by audits and the simulation, and shown on real processes by independent model testers. [clock-steps.md](../clock-steps.md) has the design.

| symptom | cause | fix |
|---|---|---|
| Control nodes started 2 hours ahead, and keys were removed after 30 s. Any other step counted after 10 minutes. | The voters' clocks were the only evidence. | Gateways send their wall clock to each leader every 5 s, and at once after a step. A step does not count while half of them show less than half of it. |
| Three steps of 4 s ended a TTL 12 s early. | Each step of up to 5 s counted at once. | A leader follows the median only within 1.5 s of an anchor, which drifts by 1 ms per second. A larger step is pending, also across an election. |
| A TTL of 60 s reported an expiry a day later, and an overwrite with `expires_at` got 503 (against G30). | The leader could not tell which time was true. | If most gateways are within 1 s of the time that its monotonic clock continues, it uses that time alone. |
| After downtime, expired keys got 503 for 10 minutes. | Any local step above 5 s, such as a correction at boot, made the downtime a jump. | That takes a step above 60 s, which a new leader would not accept at once anyway. |

A gateway's clock never advances a group's time. It settles a dispute only for a leader whose accepted clock has missed no outage.

## Faults of the first version

An independent model tester of the change found these.

| script | cause | fix |
|---|---|---|
| `gateway_clock_settles_split_clocks` (a regression: a TTL ended 30 s early) | After an outage, two samples that disagree record no step, so one machine's wrong clock and its gateway settled the time. | Only a synchronized leader consults the gateways for that. |
| `small_clock_step_prolongs_outage` (a regression), `election_ends_clock_refutation` | An outage was added to a pending jump, so the accepted clock fell behind. | A new leader takes what its voters show beyond the jump, up to 60 s, as the outage. A jump of up to 5 s counts after 30 s, and does not delay a longer outage. |
| `leader_restart_accepts_refuted_step` | Two samples that disagree cleared the pending step, and the new leader later took it for its outage. | If the jump explains their difference, it stays pending, and its delay restarts. |
| `absent_gateway_lets_clock_step_count` | A contradiction ended with its samples. | It is logged with the step, and lasts until gateways withdraw it. |

## Rejected by reasoning

- Measuring downtime with the gateways' monotonic clocks. It needs a baseline per group, has no evidence after a gateway's restart, and would contradict the correction of clocks that were always wrong.
- Reporting the earlier of a head's two expiries. The value would differ between reads, and the key would still get 503.
- Removing no key until the step has lasted longer. A key that was reported absent must not return (G7), so reads would get 503 after every outage.

## What remains

`all_clocks_wrong_count_as_downtime` has no fix. If every node starts with the same wrong clock, all inputs equal those after real downtime, which must expire the keys without an operator (G43).
Likewise, a step of all running nodes' clocks equals the correction of clocks that were behind. Until it counts, a TTL reports a late `expires_at`, and a write that could replace a live value with an expired one gets 503.
[clock-outages.md](../clock-outages.md) has the rule for a new leader, which replaced the assumption that no gateway means consent.
The simulation's gateways send no clocks, so its check that no expiry precedes `expires_at` keeps its exception (KB66).

## Cost

One empty request per gateway and index group every 5 s, also under load, from feature level 2 on.
After a real step of 1.5 to 5 s on all machines, keys get 503 for that long before their expiry, for 30 s.
If half of the gateways' clocks are behind by about a real downtime, keys that expired in it get 503 until those clocks are corrected or the time is confirmed.

## Tests

`internal/control/index/wrong_clocks_test.go` has a test per row that fails without the fix. `TestMostClocksJumpAndReturn` and `TestConfirmedClockStepAndItsCorrection` now expect the live key, instead of 503, while only control clocks are ahead.
