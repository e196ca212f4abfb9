# TRIM with FROM left other spaces

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `ExpectedRowsTest.edgeValuesAreRight`

## How it showed

`trim(BOTH FROM s)` kept a no-break space that `trim(s)` removes.

## Cause

Calcite fills in `' '` for the characters.

## Fix

That argument is dropped unless it was written.
