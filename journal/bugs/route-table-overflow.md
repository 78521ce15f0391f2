# Longer boundaries bypassed the limit on routes

`route_table_overflow`. Found by an independent model tester of the index.

## Symptom

Moves that only lengthened boundaries took the routes to 8 MiB. The next one released its range, and could never save its route.

## Cause

The limit applied only to moves that added a route, and a boundary could have any length.

## Fix

Above the limit, a move is refused if it adds bytes. A boundary may be one byte longer than the longest key.

## Cost

Longer boundaries get 400. None of them separates keys that a shorter one cannot.

## Tests

`TestFullRouteTableRefusesALongerBoundary` and `TestBoundaryThatExceedsAnyKeyIsRefused`.
