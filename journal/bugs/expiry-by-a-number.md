# A time in milliseconds expired all history

- **Harm:** lost data
- **Found by:** an independent tester (a model), of the specifications
- **Test:** `AcceptedClausesTest.aNumberIsNoTimeToExpireBy`

## How it showed
`older_than`, given in epoch milliseconds, expired that day's snapshots.

## Cause
The argument was cast explicitly, which takes a number for seconds.

## Fix
A number is refused there, as in Spark.
