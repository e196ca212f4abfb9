# A null hid a key that came twice

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), in the first review of 0.2.0; the CSV case by the tester of connectors
- **Test:** `MisreadTextTest.aNullHidesNoTwinOfItsName`

## How it showed

`{"a":1,"a":null}` gave 1, and `{"e":null,"E":5}` gave 5 for `e`. With the CSV header `id,amount,amount` and the first twin empty, the second was read as null.

## Cause

A null did not count as given. The sample saw only the first CSV twin, so the column seemed to have no values, and the scan that refuses twins was never made.

## Fix

A null counts, and a CSV column with a twin is never taken for empty.
