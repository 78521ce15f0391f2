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
