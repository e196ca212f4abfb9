# Two drops of one schema both succeeded

- **Harm:** a false statement
- **Found by:** an independent tester (a model), of the part "promise-check"
- **Test:** `CreationsTest.ofTwoDropsOfASchemaOneFails`

## How it showed
Neither had `IF EXISTS`.

## Cause
An edit that changed nothing counted as done.

## Fix
A drop that finds no schema, and has sent nothing that could have worked, is bound again.
In a REST catalog the loser failed as `ACCESS_DENIED`, even with `IF EXISTS`, as a tester of the fix found. A namespace that has gone is now a lost race.
