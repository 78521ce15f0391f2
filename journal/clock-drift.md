# Slow errors of the control clocks

## Problem

A group follows its voters' clocks by 1 ms per second, and by small steps, even while every gateway is right. One known issue covered four cases. They were separated by reasoning, and the last two were fixed.

| case | is there a case with equal inputs that needs the opposite answer? |
|---|---|
| Most voters run fast or slow. | Yes. An oscillator drives the monotonic clock too, so the readings equal those of right voters, with every other node drifting the other way. |
| They step once by up to 2 s. | Yes. It equals the correction of an error that the other nodes keep. |
| They start behind after an outage of all nodes. | Yes. It equals a shorter outage after which the others are ahead ([that bug](bugs/one-gateway-clock-prolongs-ttl.md)). |
| They start behind, and only storage nodes ran through. | No: those nodes' uptimes have measured the outage. |
| Small steps add up over several elections, faster than any drift. | No. |

The three opposite answers rest on one promise: clocks of gateways and storage nodes that drift or start wrong make no key unavailable. Without it, 503 would be a right answer to both cases of each pair.
I first listed them as outside certkv's reach. An independent check rejected that, because the requirements do not demand this promise. So they are listed as accepted: preventing them costs availability.

## Options

| option | verdict |
|---|---|
| Treat the time between the voters and steadily drifting gateways as uncertain | It gives up that promise. A cluster without time synchronization would refuse a growing share of its keys and lists, where it now errs by seconds per day. |
| Storage nodes as a third opinion | It decides the fourth case, and drift of the control nodes alone. But they would vote in every rule of [clock-outages.md](clock-outages.md), and drift that they share stays undecidable. |
| Keep the anchor of the accepted clock across terms | It stops the steps between elections. Those at an election still add up, once the gateways have been logged as wrong. |
| Also log the gateways' median offset, and charge its change at each election to the anchor | Close to the fix below. But a gateway with a constant error would put the anchor over 1.5 s from the voters, and so cause a pending step. |

## Small steps

The steps added up because the leader logged right gateways as wrong once the sum passed 2 s, and then subtracted that error from their votes.
It now measures their errors from a reference that omits the group's own steps. The reference is not logged: each new leader recovers it from the median of the gateways that agree with it.
A gateway whose clock has stepped in this term is measured as before.

- Reading the code showed a second way, without any election. A step counted as contradicted only if the gateways were within half of it from the accepted clock.
  Once the group was 1.4 s from them, no small step was, and each was accepted after 30 s. Gateways that confirm the reference now contradict it too.
- The first drift test failed: at 500 ppm with an election every 50 s, the gateway disputed the 82nd. Each leader takes the whole unlogged error for a step, and needs 1,000 s to reclassify a second of it.
  Errors are logged from 1 s on, so one term of 1,100 s per second of drift suffices, and the test now has such terms. A logged median would lift that limit, for a log entry per few milliseconds of drift.

`TestSmallStepsAgainstRightGatewaysDoNotAddUp` makes 16 steps of each of 6 sizes, at elections, after them and in one term.

The reference opened a gap, which 1 of 3,000 seeds of the clock model found. A right gateway can now be 3.5 s behind the group without a logged error, but a new leader dropped times over 2 s before its own start.
After an outage of under 1.5 s nobody then disputed control clocks that had jumped by 40 s, and keys expired early. The limit is now 3.5 s, so such an election is disputed like a slower one.
6,000 of those seeds passed, and 1,500 of each kind of run. A review then limited the wider bound to a gateway's corrected reading, because its raw one could hide an outage; that case has no test. It also suspects that the samples' lag leaves the gap open for elections under 1 s. The same change had also left the pinned seeds of `TestGatewaysThatSeemWrongAfterADriftStillDissent` without their trigger, which a planted defect showed.

## An outage that only storage nodes ran through

| option | verdict |
|---|---|
| Storage nodes' wall clocks vote | One that was always ahead would dispute every outage, unless its error is logged too. |
| Leaders send their time to the witnesses, which advance it | A new call, and a count of accepted corrections to void old values. |
| The leader logs when each witness started, and a witness's uptime disputes an outage by itself | After a correction of all clocks, the old relation would block keys. |
| **The same, but the uptime only gives a restarted gateway its vote** | No new call: control nodes poll their witnesses every second. An old or wrong relation has no effect unless most gateways show the same time. |

If the restarted gateways are behind too, the outage stays hidden, as in `all_clocks_wrong_count_as_downtime`. So it does if all witnesses restart, although other storage nodes ran through.
