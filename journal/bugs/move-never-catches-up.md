# A move of a heavily written range never finished

`move_never_catches_up`. Found by an independent model tester of the index.

## Symptom

At 36,000 to 46,000 writes/s to a range, its move had changed no route after 60 s.

## Cause

The source freezes only once the target has the whole change log, which grew faster than it was copied.

## Fix

While the export of the change log is behind, the source admits one write to the span for two exported changes. A request waits at most 400 ms for that. The script's move then took 17 s, at 32,000 writes/s (one run on a busy machine).

## Rejected

Canceling such a move would leave the busiest ranges immovable. Freezing earlier would exceed the second for which writes may wait.

## Cost

In that phase, a gateway's request that has a write to the span can wait up to 400 ms, with its other writes. Writers with enough requests in flight to exceed the copy despite that delay still keep the move from finishing.

## Tests

`TestMoveCatchesUpWithAWriterThatIsFasterThanTheCopy`.

## That was no fix

The script failed at 6ededdb6, which looked like a regression. Three alternating runs on a separate machine of 32 cores showed that the fix above never sufficed:

| commit | result | writes/s |
|---|---|---|
| 33871786 | 45 s, and twice no route after 60 s | 24,000, 26,000 and 32,000 |
| 14e89ae5 | three times no route after 60 s | 30,000, 37,000 and 43,000 |

The host withheld about a core in the first three runs. The newer commit takes more writes, which may be why it does worse. The likely cause, not traced, is the limit under "Cost":
a delay of at most 400 ms does not hold back writers with 20,000 puts in flight. The throttle should refuse such writes, or the copy should send only each key's last change.

## The second fix

A request that had waited 400 ms was admitted, so 20,000 puts in flight passed the throttle at 50,000 a second. Its writes to the span are now answered as if the span were frozen, and the gateway repeats them; its other writes commit.
A longer wait was rejected, because the other tenants in the request would share it. The throttle also lasts from the first backlog until the freeze. It used to end at the last chunk, and release all waiting writes just before the freeze.
The copy is [faster](../range-moves.md#rounds) too. `TestThrottleRefusesOnlyTheSpansWritesThatHaveWaitedTooLong` covers the refusal.
