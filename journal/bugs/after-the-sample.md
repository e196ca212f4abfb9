# A value after the sample was changed by its column's type

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `MisreadTextTest.aValueAfterTheSampleIsNotChangedByItsType`, `textAfterTheSampleIsNotRoundedToAFloat`, `aNaturalJoinIgnoresNoColumnThatTheSampleMissed`

## How it showed

A timestamp lost its date in a TIME, `01.02.2026` took the order of `3/14/2026`, numbers of 17 digits merged, 16777217 was rounded to a FLOAT, and a NATURAL join ignored a column.

## Cause

The scan's quick tests accepted more than the sample's own.

## Fix

The quick tests accept less, and the rest goes to the sample's test. The plan now has the separator for which an order of dates was found, as an optional field. A NATURAL join reads its tables as strictly as `SELECT *`.

**Cost:** a number of 16 or 17 digits in an inferred DOUBLE column takes the slow test. A tester found a CSV file of such numbers 2.2 times as slow to read, on a busy machine. Declared columns are as before.
