# A view was read under the wrong session

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of the manual, and one of Spark
- **Test:** `ViewMeaningsTest.sparksOwnViewIsReadInItsUsersZone`, `SparkChangesTest.aViewKeepsItsMeaning`

## How it showed
Spark's view put a payment on another day. `current_database()` in a view gave the schema of its definition.

## Cause
A view with no recorded settings got UTC, and all functions took the definition's session.

## Fix
Spark's own views take their user's settings, and so do `current_database` and `current_timezone`.
