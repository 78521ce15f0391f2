# One rule for the time without a leader

[docs/design/clocks.md](../docs/design/clocks.md) describes the current mechanism, and [clock-package.md](clock-package.md) its later changes.

## Problem

Elapsed time stands still without a leader, so a new leader's accepted clock is only a lower bound. It took the voters' lead over that clock for the outage,
and three rounds of fixes ([1](bugs/wrong-clocks.md), [2](bugs/clocks-behind-serve-expired-key.md), [3](bugs/corrected-clocks-continue-jump.md)) added cases in which it should not.
Each left a leader that called itself synchronized after a guess, and from then on trusted its wrong time against the gateways.

## Rule

The voters and the gateways each measure the outage. A new leader follows the earlier result, doubts every expiry up to the later one, and is synchronized only once they agree within 2 s.
So if either side is right, the true time is in the range. The gateways' result is the median of those that disagree with the voters, if they outnumber those that agree.

| detail | reason |
|---|---|
| A group that has ever heard a gateway accepts nothing without one. Until then, requests for keys with an expiry wait. | Silence was taken for consent. The wait has no timeout, because every such request comes from a gateway. |
| Gateways report to followers too, also while they are not ready, and again after any retry. | A new leader then has samples at once, and not only that of the fastest gateway. |
| A synchronized leader logs which clocks are wrong, and each such gateway's error. That gateway disputes the next outage only if its sample disagrees both with and without the error. A time behind the lower bound disputes nothing. | Otherwise any election would let a cluster's only gateway, with a wrong clock, block keys. Ignoring such gateways [lost keys](bugs/small-steps-discredit-right-gateways.md). |
| A node that has just started waits up to 6 s for a gateway that was not wrong, and a wrong one that agrees with the voters outvotes none that was right. | [known_wrong_gateway_confirms_clock_step](bugs/known-wrong-gateway-confirms-clock-step.md) |
| A gateway that is ahead has a vote only if it ran through the outage without a step. | [one_gateway_clock_prolongs_ttl](bugs/one-gateway-clock-prolongs-ttl.md) |
| Only a jump that a synchronized leader measured is continued. | Any other step contains an outage. The model found this in the first version of the rule. |
| A move is refused if most gateways are nearer to the source's time and the target is over 2 s away, or if they contradict the source's outage. | A group without a range takes the voters' time. A plain limit of 2 s would refuse delayed chunks. |

## Tests

`TestExpiryFollowsTrueTime` draws outages, restarts, absent nodes and steps of each clock, sends gets, puts and renewals through the real service, and checks them against the true time.
It covers any errors of the voters with a majority of right gateways, and any errors of the gateways with a majority of right voters. Refusals must end after the correction,
and a minority of wrong gateways must cause none. Further runs start with small steps of the voters, or with gateways that are corrected during an outage.
It has no delays of samples and no moves. `-clock-seed-count 1500` passes, which is 10,500 runs; the default is 8.
The code before this rule failed 5 of the 32 runs that the test then had. `clock_outage_test.go` has a test for each bug, and for moves.

## What remains

- With wrong clocks on most voters and on half or more of the gateways that a leader hears, the inputs can equal those of right clocks after a longer or shorter outage (`all_clocks_wrong_count_as_downtime`).
- A gateway that was wrong before an outage, and is corrected in it, cannot object to voters that go wrong by the amount of that correction in the same outage. Nor can one that stays wrong object to voters that take on its error.
- A synchronized leader follows drift and steps of up to 1.5 s without asking the gateways.
- If the gateways restart too, control clocks that start behind hide the outage.
- A TTL that starts while the time is in doubt counts from the later time. Elapsed time ends it punctually, or [after another outage](bugs/disputed-ttl-outlasts-outage.md) its earliest expiry does.
- A move while no gateway runs still tolerates 5 s.

## Cost

- One empty request per gateway and control node every 5 s, or every 250 ms while requests are retried. It was one per gateway and index group.
- A leader that restarts before any gateway notices delays requests for keys with an expiry by up to 250 ms.
- While no gateway runs after an election, keys are removed late by the outage, and a move is refused if its groups' outages differ by over 5 s.
- If most gateways' clocks go back during an outage, or the only gateway first appears then with a clock that is behind, keys within that error get 503 until a correction or `confirm-time`.
