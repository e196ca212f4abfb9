# A job from 0.1.0 failed on nanoseconds that it used to drop

- **Harm:** misleads
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `NanosecondsTest.aJobOfTheFirstVersionRoundsThemDownAsItDidThen`, `UpgradeTest.onlyAQueryOfTheFirstVersionHasItsTablesMarked`

## How it showed
A job on a Parquet column of nanoseconds failed as `BAD_DATA` after the upgrade, though both versions run the same submission.

## Cause
Its query says `TIMESTAMP`, and later scans refuse to lose nanoseconds to that type.

## Fix
As the leader takes up a query that 0.1.0 logged, it marks its tables, and scans of those round down. The mark is a new optional
field of `TableSchema`. A `TIME` of nanoseconds is still refused.
