# `trunc`, `round_even` and `printf` changed digits that were written exactly

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), reading the binder and the kernels
- **Test:** `ExpectedRowsTest.edgeValuesAreRight`

## How it showed

`trunc(19.99::DOUBLE, 2)` was 19.98, and `round_even(0.545, 2)` was 0.55. `printf('%.2f', 2.675)` was 2.67, and `format('{:.2f}', 1234567890123456.78)` ended in 75.
DuckDB has most of these too.

## Cause

`trunc` cut the product 1998.9999999999998. The others converted a decimal to a double first.

## Fix

`trunc` keeps a value that is the nearest to a number of that many digits. The others work on the exact value, and `%f` rounds it as `round` does.
`{}` still writes a decimal as a double, if that reads back as it.
