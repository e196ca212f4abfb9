# try_divide of a sum had only six places

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `ExpectedRowsTest.textIsReadByItsOwnDialect`

## How it showed

A small share of a sum was 0.

## Cause

Spark's rule for the scale was given a sum's 38 digits. In Spark a sum has 10 more than its values.

## Fix

A dividend of 38 digits that is no cast or literal leaves room for 18 places. Such a quotient overflows from 10^20, and its last places may differ from Spark's, whose precision is not carried through the query. The kernel `QUOTIENT` divides, since scaling the dividend first would overflow.
