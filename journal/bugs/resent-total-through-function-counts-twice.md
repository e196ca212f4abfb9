# A keyed overwrite that read its table through a function counted twice after a restore

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of the part "core"
- **Test:** `restart-or-restore`, on real processes

## How it showed

A running total was sent again under its key after a restore, and added its night a second time.

## Cause

An overwrite leaves its key in the table only if it reads a table. That was judged from the submission, which lacks the tables behind a function.

## Fix

The plan's tables count too.
