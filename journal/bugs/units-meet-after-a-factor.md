# Durations of two units were compared after the same factor

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), from the journal of 0.4.0
- **Test:** `DeclaredUnitsTest`

## How it showed

`seconds / 1000 > nanos / 1000` gave an answer, which was wrong.

## Cause

Any factor of 1,000 or more was taken for a conversion, and ended the check.

## Fix

The factor is kept, and two units may meet only if their factors bring them together.
