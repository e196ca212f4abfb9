# `text IN (number, text)` was true though neither equality was

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), from the journal of 0.4.0
- **Test:** `ExpectedRowsTest`

## How it showed

`'12345678901234567.1' IN (n, '12345678901234567.2')` was true beside a sum `n`.

## Cause

The fractions of two texts were compared as doubles.

## Fix

They are compared as decimals, or as text if they are too long for that.
