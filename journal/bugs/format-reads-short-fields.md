# `strptime` took 26 for a year, and 130 for 13:00

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), reading the binder and the kernels
- **Test:** `ExpectedRowsTest.textIsReadByItsOwnDialect`

## How it showed

`strptime('31/01/26', '%d/%m/%Y')` was in the year 26, so a `coalesce` of several formats never reached `%y`. `'130'` in `%H%M` was 13:00, and
`'1022026'` in `%m%d%Y` was 22 October 26. Such texts come from integers that have lost their first zero.

## Cause

Each field took as many digits as it could, and was content with one.

## Fix

`%Y` takes no year of two digits. A padded field that touches the digits of the one before it needs all its own, unless that one is a leading year, as in `%Y%m`.
