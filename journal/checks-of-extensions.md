# Checking streams, feeds, counters, atomic writes and the past

## Problem

The checkers knew one register per key. Streams and feeds were outside the simulation, and the new operations have promises that no register states.
Each was reduced to a check that exists, because a second search for linearizations would be slow and unproven.

## Options

| subject | chosen | rejected |
|---|---|---|
| a feed, simulated | A client mirrors a prefix, and each page without `has_more` counts as a read of its keys. | Rules on each write's visibility, as in `test/history`, which need a special case for deletes and expiries. |
| a stream, simulated | Both production ends. The client's goroutines only move bytes, and `synctest.Wait` follows each input, so 16 of 16 seeds replayed. | A model of the server. Real sockets, which a stepped loop cannot poll. |
| increments | Each adds its own bit, so a value names the increments in it, and a repetition shows as a carry. | Random amounts, which need a subset sum over the unknown outcomes. |
| atomic writes | Three keys get one value, and a get of any counts as a get of the first. | Transfers with a constant sum, which only a snapshot can read. |
| `as_of` | A read at the time that it names, within 100 ms. | A comparison with `/v1/versions`, which has the same source. |

The simulation does not run the HTTP layers, so a streamed request carries a synthetic body and names its operation.

## Wrong guesses

- **The past is not linearizable together with gets.** Under random faults, `as_of` showed a put at a time after which a get had still missed it.
  A write has the time of its proposal, and gets see it from its commit on, here over 100 ms later. So the named time bounds only which writes may have been sent, and the read's true return bounds the rest.
- An edge process's cache showed one mirror behind another, 10 times in 6,469 checks. Its promise is per key, so only writes order the mirrors.
- The upgrade test first waited for the migration while ranges moved without a pause, on a saturated machine. After 90 s no progress showed. It now ends the moves first.

## Evidence that the checks work

The simulation catches a feed that omits deletes, a cursor that survives a move, a lost connection that ends a response, and a canceled upload that counts as whole, each within 3 seeds (`test/planted`).
The recorded checks have only synthetic violations (`test/history/extensions_test.go`); no defect was planted in the product for them.
