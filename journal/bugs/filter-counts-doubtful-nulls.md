# A FILTER or CASE counted N/A as a value

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), clients and connectors
- **Test:** `MisreadTextTest.aChoiceOnAnotherColumnCountsNoStandIn`

## How it showed

Over `2.5, N/A, N/A`, `count(kg)` was refused, but `count(kg) FILTER (WHERE hub = 'Oslo')` gave 3.

## Cause

Any text made of a doubtful column kept only the doubt about its order. A `FILTER` is bound as a `CASE`, which passes the value on unchanged.

## Fix

A `CASE` keeps the whole doubt, unless one of its conditions looks at doubtful text, as `NULLIF(kg, 'N/A')` does.
