# A floating value gained digits in a cast to a decimal

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), reading the binder and the kernels
- **Test:** `ExpectedRowsTest.edgeValuesAreRight`

## How it showed

`999999::FLOAT::DECIMAL(12, 2)` was 999999.04, and `123457::DOUBLE::DECIMAL(38, 18)` was 123456.999999999993446400. DuckDB gives the same.

## Cause

The value was multiplied by a power of ten in its own type, which cannot hold the product.

## Fix

Beyond 2^22 units of the decimal (2^50 for a `DOUBLE`), a whole number is taken as it is, and any other by its shortest digits. Those rows are cast one by one.
The exact binary value was rejected, since 0.1 would then become 0.100000000000000006.
