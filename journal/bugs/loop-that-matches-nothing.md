# A loop that can match nothing ended a match early

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), lineage
- **Test:** `ExpectedRowsTest.edgeValuesAreRight`

## How it showed

`regexp_extract('12,34 x', '(\d*|,)*')` gave `12`, and `(\d*,?)+` an empty group.

## Cause

The library ends a loop after an empty round, as Java does. RE2 drops that round.

## Fix

`EmptyLoops` finds the loops for which that can change the match or a group, and asking for one of those is refused. No rewriting gives RE2's result, which depends on the states of its automaton. Tests of whether a text matches are unaffected.
