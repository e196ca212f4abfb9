# A CSV file of only empty rows made a group for its partition

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of the fixes to SQL and files
- **Test:** `EmptyRowsTest.aFileOfOnlyPaddingMakesNoGroupUnasked`

## How it showed

`max(day)` and `GROUP BY day` counted a day whose file was a header and `,` rows, with no request for `empty_rows`.

## Cause

`EmptyRows` assumed that each padded file has a real row.

## Fix

It also follows the row without that assumption. If the row then reaches the answer, the first piece of each file refuses a file that has only such rows.

**Cost:** one more stored flag, `refusesOnlyEmpty`, which is left out where it is false.
