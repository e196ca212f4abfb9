# Integers beyond their Parquet type were taken as they were stored

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `DoubtfulFootersTest.anUnsignedValueMayBeStoredWithItsSignExtended`, `aValueBeyondItsTypeIsAnError`

## How it showed

An unsigned byte of 200 that was stored as -56 was read as -56. A TINYINT of 300 was read as 300, which other readers of the output take for 44.

## Cause

All of them were read as plain 32-bit integers.

## Fix

An unsigned value whose sign was extended is masked. Any other value beyond its type fails the job, and so does a decimal in 32 or 64 bits that is
beyond its precision. A bound that is out of range voids both bounds, so that no filter passes over it. It costs two comparisons for each such value.
